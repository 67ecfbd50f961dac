package io.beacon.feed.statistics;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * The trades of one pair with a timestamp in an interval. Prices are ticks, volume is lots, and quoteVolume their product.
 * Timestamps can decrease, so open and close are the prices of the trades with the lowest and the highest sequence.
 */
public record Candle(
        long startNanos,
        long firstSequence,
        long lastSequence,
        long open,
        long high,
        long low,
        long close,
        long tradeCount,
        BigInteger volume,
        BigInteger quoteVolume) {
    /** Eight longs, and two sums of at most 24 bytes with their lengths. */
    static final int MAX_ENCODED_LENGTH = 8 * Long.BYTES + 2 * 25;

    static Candle createForTrade(long startNanos, Trade trade) {
        long price = trade.price();
        BigInteger volume = BigInteger.valueOf(trade.quantity());
        return new Candle(
                startNanos,
                trade.sequence(),
                trade.sequence(),
                price,
                price,
                price,
                price,
                1,
                volume,
                volume.multiply(BigInteger.valueOf(price)));
    }

    static Candle decodeCandle(ByteBuffer source) {
        return new Candle(
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                decodeSum(source),
                decodeSum(source));
    }

    void encodeCandle(ByteBuffer destination) {
        destination.putLong(startNanos).putLong(firstSequence).putLong(lastSequence);
        destination.putLong(open).putLong(high).putLong(low).putLong(close).putLong(tradeCount);
        encodeSum(volume, destination);
        encodeSum(quoteVolume, destination);
    }

    Candle withStart(long newStartNanos) {
        return new Candle(
                newStartNanos, firstSequence, lastSequence, open, high, low, close, tradeCount, volume, quoteVolume);
    }

    /** Returns the candle of the trades of both, with this one's start. */
    Candle mergeCandle(Candle other) {
        Candle first = firstSequence < other.firstSequence ? this : other;
        Candle last = lastSequence > other.lastSequence ? this : other;
        return new Candle(
                startNanos,
                first.firstSequence,
                last.lastSequence,
                first.open,
                Math.max(high, other.high),
                Math.min(low, other.low),
                last.close,
                tradeCount + other.tradeCount,
                volume.add(other.volume),
                quoteVolume.add(other.quoteVolume));
    }

    private static void encodeSum(BigInteger sum, ByteBuffer destination) {
        byte[] bytes = sum.toByteArray();
        destination.put((byte) bytes.length).put(bytes);
    }

    private static BigInteger decodeSum(ByteBuffer source) {
        byte[] bytes = new byte[source.get()];
        source.get(bytes);
        return new BigInteger(bytes);
    }
}
