package io.beacon.history;

/**
 * Describes one block of a writer's records. A client block has the records of any clients in the order of events, and
 * the pairId {@link #NO_PAIR_ID}. A stream block has consecutive outcomes of one pair from firstSequence on, as one
 * subscriber received them. length is the uncompressed size in bytes.
 */
record BlockHeader(int writerIndex, int pairId, int subscriberId, long firstSequence, int recordCount, int length) {
    static final int NO_PAIR_ID = -1;
    static final int MAX_STREAM_RECORD_COUNT = 512;
    static final int MAX_LENGTH = 256 * 1024;

    boolean isValid() {
        boolean hasValidSize = recordCount > 0 && recordCount < length && length <= MAX_LENGTH;
        return hasValidSize && (isClientBlock() || (long) recordCount * RecordType.STREAM_OUTCOME.length == length);
    }

    long getLastSequence() {
        return firstSequence + recordCount - 1;
    }

    boolean isClientBlock() {
        return pairId == NO_PAIR_ID;
    }
}
