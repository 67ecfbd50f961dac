package io.beacon.protocol;

import io.beacon.protocol.codec.EntryDecoder;

/**
 * The layout of a SESSION_USE entry and of a USED_PAIRS outcome. Each has one block of a session's pairs as a bitmap, and the block's
 * index as the counter of its requestSequence.
 */
public final class PairBitmaps {
    public static final int BITMAP_OFFSET = EntryDecoder.clientOrderIdEncodingOffset();
    public static final int WORD_COUNT = 4;
    public static final int BLOCK_PAIR_COUNT = WORD_COUNT * Long.SIZE;

    /** A SESSION_USE with this counter has no bitmap. It marks the set as complete for the historyId in its clientOrderId. */
    public static final long COMPLETION_COUNTER = RequestSequences.MAX_COUNTER;

    /** The historyId of a set that may lack pairs. */
    public static final int NO_HISTORY_ID = 0;

    private PairBitmaps() {}
}
