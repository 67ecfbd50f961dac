package io.beacon.simulation;

import org.agrona.DirectBuffer;

/** A fast 64-bit hash for comparing records and traces. */
final class Fingerprints {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Fingerprints() {}

    static long hashLong(long hash, long value) {
        long product = (hash ^ value) * MULTIPLIER + 1;
        return product ^ (product >>> 29);
    }

    static long hashBytes(long initialHash, DirectBuffer buffer, int offset, int length) {
        long hash = initialHash;
        int index = offset;
        for (; index + Long.BYTES <= offset + length; index += Long.BYTES) {
            hash = hashLong(hash, buffer.getLong(index));
        }
        for (; index < offset + length; index++) {
            hash = hashLong(hash, buffer.getByte(index));
        }
        return hash;
    }
}
