package io.beacon.history;

/**
 * A summary of the outcomes in (startCursor, lastSequence] that one client received from its chain on one pair. Comparing
 * a digest per segment with the stream needs no memory per outcome.
 */
final class ChainSegment {
    /** Bounds what {@link SegmentDiagnosis} loads. */
    static final int MAX_OUTCOME_COUNT = 4096;

    final Client client;
    final int pairId;
    final long startCursor;
    /** The generation of the login that returned startCursor, or 0 if the client did not skip to it. */
    final int loginGeneration;
    // The range of the writer's client blocks that has the outcomes.
    final int firstBlockIndex;
    int lastBlockIndex;

    long lastSequence;
    int outcomeCount;
    /** The entrySequence of the newest order report on the pair, in this segment or an earlier one. */
    long highestReportEntrySequence;
    /** The sum of the hashes of the delivered outcomes. {@link ChainChecker} subtracts those of the stream. */
    long digest;

    ChainSegment(Client client, int pairId, long startCursor, int loginGeneration, int blockIndex) {
        this.client = client;
        this.pairId = pairId;
        this.startCursor = startCursor;
        this.loginGeneration = loginGeneration;
        firstBlockIndex = blockIndex;
        lastBlockIndex = blockIndex;
        lastSequence = startCursor;
    }
}
