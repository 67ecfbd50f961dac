package io.beacon.reference;

/** 256 bits of the bitmap in which the registry records a session's pairs. */
final class UsedPairBlock {
    final long blockIndex;
    final long[] words = new long[4];

    UsedPairBlock(long blockIndex) {
        this.blockIndex = blockIndex;
    }
}
