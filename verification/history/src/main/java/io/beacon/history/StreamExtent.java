package io.beacon.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says what the end of a pair's recorded stream proves.
 *
 * @param complete whether the stream must have every outcome that a client received
 * @param lastOwedSequence the last outcome that an active client must have received
 * @param lastJournalSequence the last outcome of the journal's copy, or Long.MAX_VALUE if its end is unknown
 */
record StreamExtent(boolean complete, long lastOwedSequence, long lastJournalSequence) {
    /** The recording ended after all reports and streams had drained. */
    static final StreamExtent DRAINED = new StreamExtent(true, Long.MAX_VALUE, Long.MAX_VALUE);

    /**
     * Returns the extent for a recording that ended at a timeout.
     *
     * @param lastOwedSequence the sequence of the pair's JOURNAL_END, or null if the journal could not be read to its end
     * @param commandsResolved false if a command had no result at the timeout, in which case any report may be waiting too
     */
    static StreamExtent computeAfterTimeout(
            List<StoredBlock> blocks, @Nullable Long lastOwedSequence, boolean commandsResolved) {
        if (lastOwedSequence == null) {
            return new StreamExtent(false, 0, Long.MAX_VALUE);
        }
        return new StreamExtent(
                true,
                commandsResolved ? Math.max(lastOwedSequence, findLastSequence(blocks, false)) : 0,
                findLastSequence(blocks, true));
    }

    /** Returns the last sequence of the journal's copy if fromJournal, and otherwise that of the subscribers' copies. */
    static long findLastSequence(List<StoredBlock> blocks, boolean fromJournal) {
        return blocks.stream()
                .filter(block -> block.isFromJournal() == fromJournal)
                .mapToLong(block -> block.header().getLastSequence())
                .max()
                .orElse(0);
    }
}
