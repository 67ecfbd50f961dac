package io.beacon.partition.context;

import io.beacon.journal.JournalClient;

/**
 * Measures how long a journal group has left this partition without an answer. An owner that reaches only the
 * coordinators gets no command whose commit could stall, so nothing else shows that it is cut off.
 */
final class JournalProbe {
    private static final int INTERVAL_TICK_COUNT = 4;

    private final JournalClient journal;

    /** Counts ticks instead of time, so that a pause of this process is not taken for the journal's silence. */
    private int unansweredTickCount;

    private int answeredTickCount;

    JournalProbe(JournalClient journal) {
        this.journal = journal;
    }

    void onTick() {
        if (!journal.isQuorumReachable()) {
            unansweredTickCount++;
            return;
        }
        unansweredTickCount = 0;
        if (++answeredTickCount >= INTERVAL_TICK_COUNT) {
            answeredTickCount = 0;
            journal.probeWriterLinks();
        }
    }

    long getSilenceNanos() {
        return unansweredTickCount * PartitionContext.TICK_NANOS;
    }
}
