package io.beacon.feed.statistics;

import static io.beacon.feed.statistics.CandleSeries.truncateTime;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A summary of one pair's trades up to some outcome. Immutable, so that any thread can read it. */
public final class TradeStatistics {
    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long QUARTER_HOUR_NANOS = 15 * MINUTE_NANOS;
    private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final int MAX_MINUTE_COUNT = 60;

    /** 24 hours, and one for the difference between the clocks of the owner and the feed. */
    private static final int MAX_QUARTER_HOUR_COUNT = 101;

    public static final TradeStatistics EMPTY = createEmpty(0);

    private final @Nullable Trade lastTrade;
    private final CandleSeries minutes;
    private final CandleSeries quarterHours;

    private TradeStatistics(@Nullable Trade lastTrade, CandleSeries minutes, CandleSeries quarterHours) {
        this.lastTrade = lastTrade;
        this.minutes = minutes;
        this.quarterHours = quarterHours;
    }

    /** Returns statistics that ignore the trades before startNanos, which is 0 or a result of {@link #computeWindowStart}. */
    public static TradeStatistics createEmpty(long startNanos) {
        return new TradeStatistics(
                null,
                CandleSeries.createEmpty(MINUTE_NANOS, MAX_MINUTE_COUNT, startNanos),
                CandleSeries.createEmpty(QUARTER_HOUR_NANOS, MAX_QUARTER_HOUR_COUNT, startNanos));
    }

    /** Returns the start of the quarter hour that contains the time 24 hours before nowNanos. */
    public static long computeWindowStart(long nowNanos) {
        return truncateTime(nowNanos - DAY_NANOS, QUARTER_HOUR_NANOS);
    }

    /** trades are in sequence order, and follow the earlier ones. */
    public TradeStatistics addTrades(List<Trade> trades) {
        if (trades.isEmpty()) {
            return this;
        }
        Map<Long, Candle> candles = new TreeMap<>();
        for (Trade trade : trades) {
            long startNanos = truncateTime(trade.timestampNanos(), MINUTE_NANOS);
            candles.merge(startNanos, Candle.createForTrade(startNanos, trade), Candle::mergeCandle);
        }
        return new TradeStatistics(
                trades.get(trades.size() - 1),
                minutes.addCandles(candles.values()),
                quarterHours.addCandles(candles.values()));
    }

    public @Nullable Trade getLastTrade() {
        return lastTrade;
    }

    /** Returns the retained candles, oldest first. intervalNanos is a multiple of a minute. */
    public List<Candle> listCandles(long intervalNanos) {
        return (intervalNanos % QUARTER_HOUR_NANOS == 0 ? quarterHours : minutes).listCandles(intervalNanos);
    }

    /** Returns {@link #computeWindowStart}, or a later time if the earlier trades are not retained. */
    public long getWindowStart(long nowNanos) {
        return Math.max(computeWindowStart(nowNanos), quarterHours.getStartNanos());
    }

    /** Returns the candle of all trades from a result of {@link #getWindowStart} on, or null if there are none. */
    public @Nullable Candle summarizeWindow(long startNanos) {
        return quarterHours.decodeCandles().stream()
                .filter(candle -> candle.startNanos() >= startNanos)
                .reduce(Candle::mergeCandle)
                .map(candle -> candle.withStart(startNanos))
                .orElse(null);
    }

    void writeStatistics(DataOutput output) throws IOException {
        output.writeBoolean(lastTrade != null);
        if (lastTrade != null) {
            output.writeLong(lastTrade.sequence());
            output.writeLong(lastTrade.timestampNanos());
            output.writeBoolean(lastTrade.takerBuys());
            output.writeLong(lastTrade.price());
            output.writeLong(lastTrade.quantity());
        }
        minutes.writeSeries(output);
        quarterHours.writeSeries(output);
    }

    static TradeStatistics readStatistics(DataInput input) throws IOException {
        Trade lastTrade = input.readBoolean()
                ? new Trade(input.readLong(), input.readLong(), input.readBoolean(), input.readLong(), input.readLong())
                : null;
        return new TradeStatistics(lastTrade, EMPTY.minutes.readSeries(input), EMPTY.quarterHours.readSeries(input));
    }
}
