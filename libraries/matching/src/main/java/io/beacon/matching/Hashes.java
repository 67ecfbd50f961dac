package io.beacon.matching;

/** The mixing functions of the indexes and of the state hash. */
final class Hashes {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Hashes() {}

    /** Returns the exclusive or of the two halves of the 128-bit product. */
    static long multiplyAndFold(long left, long right) {
        return (left * right) ^ Math.multiplyHigh(left, right);
    }

    static long mixBits(long value) {
        return multiplyAndFold(value, MULTIPLIER);
    }

    /** Returns a hash that depends on both arguments and on their order. */
    static long appendValue(long hash, long value) {
        return mixBits(mixBits(hash + MULTIPLIER) + value);
    }
}
