package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putLong;

/**
 * An exact sum of remaining quantities, which can exceed 64 bits. A stored sum takes 16 bytes: a 96-bit quantity, the
 * number of its orders in 31 bits, and a flag that is set from its inclusion in a total until its next change.
 * An instance is an accumulator.
 */
final class QuantitySum {
    private static final int HIGH_BITS = 8;
    private static final int ORDER_COUNT = 12;

    private long lowBits;
    private long highBits;

    /** Adds quantity and orderCount, which may be negative, to the stored sum at the address sum. Returns its previous flag. */
    static boolean addToStored(long sum, long quantity, int orderCount) {
        long previous = getLong(sum);
        long highWord = ((long) orderCount << Integer.SIZE) + (quantity >> 63) + computeCarry(previous, quantity);
        putLong(sum, previous + quantity);
        long previousHighWord = getLong(sum + HIGH_BITS);
        putLong(sum + HIGH_BITS, (previousHighWord & Long.MAX_VALUE) + highWord);
        return previousHighWord < 0;
    }

    /** Stores at sum the total of sumCount writable sums, which start at firstSum and are stride bytes apart. */
    static void storeTotal(long sum, long firstSum, int sumCount, int stride) {
        long lowWord = 0;
        long highWord = 0;
        for (long added = firstSum; added < firstSum + (long) sumCount * stride; added += stride) {
            highWord += getLong(added + HIGH_BITS) + computeCarry(lowWord, getLong(added));
            lowWord += getLong(added);
            markIncluded(added);
        }
        putLong(sum, lowWord);
        putLong(sum + HIGH_BITS, highWord & Long.MAX_VALUE);
    }

    /** An empty sum counts as included in every total. */
    static void clearStored(long sum) {
        putLong(sum, 0);
        putLong(sum + HIGH_BITS, Long.MIN_VALUE);
    }

    static void markIncluded(long sum) {
        putLong(sum + HIGH_BITS, getLong(sum + HIGH_BITS) | Long.MIN_VALUE);
    }

    static int getOrderCount(long sum) {
        return getInt(sum + ORDER_COUNT) & Integer.MAX_VALUE;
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

    private static long computeCarry(long left, long right) {
        return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
    }
}
