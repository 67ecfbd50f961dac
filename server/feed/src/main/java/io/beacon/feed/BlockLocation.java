package io.beacon.feed;

/** Where a block is stored: length bytes at position in a segment file. */
record BlockLocation(int pairId, long firstSequence, int outcomeCount, long segmentNumber, int position, int length) {
    long getEndSequence() {
        return firstSequence + outcomeCount;
    }
}
