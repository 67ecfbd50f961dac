package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import java.math.BigInteger;

/**
 * An exact sum of remaining quantities, which can exceed 64 bits. A stored sum takes 12 bytes: the lowest 63 bits in a long,
 * and the others in an int. An instance is an accumulator.
 */
final class QuantitySum {
    private static final int HIGH_BITS = 8;

    private long lowBits;
    private int highBits;

    /** Adds quantity, which may be negative, to the stored sum at the address sum. */
    static void addToStored(long sum, long quantity) {
        long lowWord = getLong(sum) + quantity;
        if (lowWord < 0) {
            putInt(sum + HIGH_BITS, getInt(sum + HIGH_BITS) + ((int) (quantity >> 63) | 1));
            lowWord &= Long.MAX_VALUE;
        }
        putLong(sum, lowWord);
    }

    static BigInteger readStored(long sum) {
        return BigInteger.valueOf(getInt(sum + HIGH_BITS)).shiftLeft(63).add(BigInteger.valueOf(getLong(sum)));
    }

    static void clearStored(long sum) {
        putLong(sum, 0);
        putInt(sum + HIGH_BITS, 0);
    }

    void clear() {
        lowBits = 0;
        highBits = 0;
    }

    /** quantity is not negative. */
    void addQuantity(long quantity) {
        highBits += (int) ((lowBits + quantity) >>> 63);
        lowBits = (lowBits + quantity) & Long.MAX_VALUE;
    }

    void addStored(long sum) {
        addQuantity(getLong(sum));
        highBits += getInt(sum + HIGH_BITS);
    }

    void storeAt(long sum) {
        putLong(sum, lowBits);
        putInt(sum + HIGH_BITS, highBits);
    }

    boolean isBelow(QuantitySum other) {
        return highBits != other.highBits ? highBits < other.highBits : lowBits < other.lowBits;
    }
}
