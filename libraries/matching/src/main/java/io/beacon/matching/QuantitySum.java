package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putLong;

/**
 * An exact sum of remaining quantities, which can exceed 64 bits. A stored sum takes 16 bytes: a 96-bit quantity, and
 * then the number of its orders. An instance is an accumulator.
 */
final class QuantitySum {
    private static final int HIGH_BITS = 8;
    private static final int ORDER_COUNT = 12;

    private long lowBits;
    private long highBits;

    /** Adds quantity and orderCount, which may be negative, to the stored sum at the address sum. */
    static void addToStored(long sum, long quantity, int orderCount) {
        addWords(sum, quantity, ((long) orderCount << Integer.SIZE) + (quantity >> 63));
    }

    static void mergeStored(long sum, long addedSum) {
        addWords(sum, getLong(addedSum), getLong(addedSum + HIGH_BITS));
    }

    static void clearStored(long sum) {
        putLong(sum, 0);
        putLong(sum + HIGH_BITS, 0);
    }

    static int getOrderCount(long sum) {
        return getInt(sum + ORDER_COUNT);
    }

    void clear() {
        lowBits = 0;
        highBits = 0;
    }

    void addQuantity(long quantity) {
        addBits(quantity, quantity >> 63);
    }

    void addStored(long sum) {
        addBits(getLong(sum), getInt(sum + HIGH_BITS));
    }

    boolean isBelow(QuantitySum other) {
        return highBits != other.highBits
                ? highBits < other.highBits
                : Long.compareUnsigned(lowBits, other.lowBits) < 0;
    }

    private void addBits(long addedLowBits, long addedHighBits) {
        highBits += addedHighBits + computeCarry(lowBits, addedLowBits);
        lowBits += addedLowBits;
    }

    private static void addWords(long sum, long lowWord, long highWord) {
        long previous = getLong(sum);
        putLong(sum, previous + lowWord);
        putLong(sum + HIGH_BITS, getLong(sum + HIGH_BITS) + highWord + computeCarry(previous, lowWord));
    }

    private static long computeCarry(long left, long right) {
        return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
    }
}
