package io.beacon.feed.statistics;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest candles of one interval. It is immutable, and encoded because a feed holds over 100 candles of thousands of pairs. */
final class CandleSeries {
    private final long intervalNanos;
    private final int maxCandleCount;

    /** The series has every trade from this multiple of intervalNanos on, and no earlier one. */
    private final long startNanos;

    /** The candles before lastCandle, which is separate because nearly every trade changes only it. */
    private final byte[] encodedCandles;

    private final @Nullable Candle lastCandle;

    private CandleSeries(
            long intervalNanos,
            int maxCandleCount,
            long startNanos,
            byte[] encodedCandles,
            @Nullable Candle lastCandle) {
        this.lastCandle = lastCandle;
        this.intervalNanos = intervalNanos;
        this.maxCandleCount = maxCandleCount;
        this.startNanos = startNanos;
        this.encodedCandles = encodedCandles;
    }

    static CandleSeries createEmpty(long intervalNanos, int maxCandleCount, long startNanos) {
        return new CandleSeries(intervalNanos, maxCandleCount, startNanos, new byte[0], null);
    }

    static long truncateTime(long nanos, long intervalNanos) {
        return nanos - Math.floorMod(nanos, intervalNanos);
    }

    long getStartNanos() {
        return startNanos;
    }

    /** Each of addedCandles must lie within one interval of this series. */
    CandleSeries addCandles(Collection<Candle> addedCandles) {
        if (lastCandle != null && addedCandles.size() == 1) {
            Candle added = addedCandles.iterator().next();
            if (truncateTime(added.startNanos(), intervalNanos) == lastCandle.startNanos()) {
                return new CandleSeries(
                        intervalNanos, maxCandleCount, startNanos, encodedCandles, lastCandle.mergeCandle(added));
            }
        }
        List<Candle> candles = decodeCandles();
        candles.addAll(addedCandles);
        NavigableMap<Long, Candle> merged = mergeCandles(candles, intervalNanos);
        long newStartNanos = startNanos;
        while (merged.size() > maxCandleCount) {
            newStartNanos = merged.pollFirstEntry().getKey() + intervalNanos;
        }
        Candle newest = merged.isEmpty() ? null : merged.pollLastEntry().getValue();
        return new CandleSeries(intervalNanos, maxCandleCount, newStartNanos, encodeCandles(merged.values()), newest);
    }

    /** Returns the complete candles of a multiple of the series' interval, oldest first. */
    List<Candle> listCandles(long resultIntervalNanos) {
        return List.copyOf(mergeCandles(decodeCandles(), resultIntervalNanos).values());
    }

    List<Candle> decodeCandles() {
        List<Candle> candles = new ArrayList<>();
        for (ByteBuffer buffer = ByteBuffer.wrap(encodedCandles); buffer.hasRemaining(); ) {
            candles.add(Candle.decodeCandle(buffer));
        }
        if (lastCandle != null) {
            candles.add(lastCandle);
        }
        return candles;
    }

    void writeSeries(DataOutput output) throws IOException {
        output.writeLong(startNanos);
        byte[] bytes = encodeCandles(lastCandle == null ? List.of() : List.of(lastCandle));
        output.writeShort(encodedCandles.length + bytes.length);
        output.write(encodedCandles);
        output.write(bytes);
    }

    /** Reads a series with this one's interval and limit. */
    CandleSeries readSeries(DataInput input) throws IOException {
        long storedStartNanos = input.readLong();
        byte[] storedCandles = new byte[input.readUnsignedShort()];
        input.readFully(storedCandles);
        return new CandleSeries(intervalNanos, maxCandleCount, storedStartNanos, storedCandles, null);
    }

    private static byte[] encodeCandles(Collection<Candle> candles) {
        ByteBuffer buffer = ByteBuffer.allocate(candles.size() * Candle.MAX_ENCODED_LENGTH);
        candles.forEach(candle -> candle.encodeCandle(buffer));
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private NavigableMap<Long, Candle> mergeCandles(List<Candle> candles, long resultIntervalNanos) {
        TreeMap<Long, Candle> merged = new TreeMap<>();
        for (Candle candle : candles) {
            long candleStartNanos = truncateTime(candle.startNanos(), resultIntervalNanos);
            if (candleStartNanos >= startNanos) {
                merged.merge(candleStartNanos, candle.withStart(candleStartNanos), Candle::mergeCandle);
            }
        }
        return merged;
    }
}
