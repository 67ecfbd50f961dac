package io.beacon.journal;

import java.util.random.RandomGenerator;

/**
 * Creates the identities of a journal group's histories (docs/journal.md, "Discarded histories"). A generation exceeds that of
 * the history which it continues, whatever the clock says, and its random bits distinguish two continuations of one history.
 */
public final class HistoryGenerations {
    private static final long RANDOM_RANGE = 1L << 24;

    private HistoryGenerations() {}

    /**
     * The result also exceeds every result of {@link #deriveGeneration} for previousGeneration. The clock only decides which
     * of two continuations is refused if their disks meet.
     */
    public static long createGeneration(long previousGeneration, long epochNanos, RandomGenerator random) {
        return Math.max(previousGeneration + RANDOM_RANGE, epochNanos) + random.nextLong(RANDOM_RANGE);
    }

    /**
     * Returns the generation of disks that apply an acceptance. It is the same on each replica, and differs if the disks are
     * restored from an earlier backup and then receive that acceptance again.
     */
    public static long deriveGeneration(long acceptanceGeneration, long diskGeneration) {
        return diskGeneration >= acceptanceGeneration
                ? diskGeneration
                : acceptanceGeneration + diskGeneration % RANDOM_RANGE;
    }
}
