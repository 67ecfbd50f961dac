package io.beacon.feed;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import org.agrona.DirectBuffer;

/**
 * The selected outcomes in (previousCursor, cursor] of a pair, which are at offset in outcomes.
 *
 * @param entry the entry that caused outcome cursor, or a later one
 * @param entryIncomplete whether entry may have outcomes after cursor
 * @param firstAmbiguousSequence see {@link Cursors}
 */
record StreamBatch(
        int pairId,
        int partitionId,
        long epoch,
        long previousCursor,
        long cursor,
        EntryMark entry,
        DirectBuffer outcomes,
        int offset,
        int outcomeCount,
        boolean entryIncomplete,
        long firstAmbiguousSequence) {}
