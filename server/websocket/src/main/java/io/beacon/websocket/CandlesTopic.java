package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.feed.statistics.Candle;
import io.beacon.feed.statistics.TradeStatistics;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The recent candles of one pair and interval. */
final class CandlesTopic extends Topic {
    static final List<String> INTERVALS = List.of("1m", "5m", "15m", "30m", "1h", "4h", "1d");

    private final MarketDataServer server;
    private final DecimalPair candlePair;
    private final String interval;
    private final long intervalNanos;
    private final int discardCount;
    private @Nullable TradeStatistics publishedStatistics;

    /** interval is one of INTERVALS. */
    CandlesTopic(Key key, MarketDataServer server, DecimalPair pair, String interval) {
        super(key, pair);
        this.server = server;
        this.interval = interval;
        candlePair = pair;
        discardCount = server.getDiscardCount(pair);
        TimeUnit unit =
                switch (interval.charAt(interval.length() - 1)) {
                    case 'm' -> TimeUnit.MINUTES;
                    case 'h' -> TimeUnit.HOURS;
                    default -> TimeUnit.DAYS;
                };
        intervalNanos = unit.toNanos(Long.parseLong(interval.substring(0, interval.length() - 1)));
    }

    @Override
    boolean sampleState() {
        TradeStatistics statistics = server.requestStatistics(candlePair);
        if (server.getDiscardCount(candlePair) != discardCount) {
            return false; // No message removes a candle, so the subscriptions must end.
        }
        if (statistics != null && !statistics.equals(publishedStatistics)) {
            TradeStatistics previous = publishedStatistics == null ? TradeStatistics.EMPTY : publishedStatistics;
            publishedStatistics = statistics;
            pages.get(0)
                    .publishChange(
                            () -> encodeChanges(TradeStatistics.EMPTY, statistics),
                            () -> encodeChanges(previous, statistics));
        }
        return statistics != null;
    }

    private byte[] encodeChanges(TradeStatistics previous, TradeStatistics statistics) {
        Set<Candle> previousCandles = Set.copyOf(previous.listCandles(intervalNanos));
        JsonOutput output = server.output
                .beginMessage("candles")
                .writeString(Field.SYMBOL, candlePair.getSymbol())
                .writeString(Field.INTERVAL, interval)
                .beginArray(Field.CANDLES);
        for (Candle candle : statistics.listCandles(intervalNanos)) {
            if (!previousCandles.contains(candle)) {
                TradeMessages.writeCandle(output.beginObject(), candlePair, candle.startNanos(), candle)
                        .endObject();
            }
        }
        return output.endArray().copyMessage();
    }
}
