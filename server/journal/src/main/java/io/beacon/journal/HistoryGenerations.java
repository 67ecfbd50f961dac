package io.beacon.journal;

import java.util.random.RandomGenerator;

/**
 * Creates the identities of a journal group's histories (docs/journal.md, "Discarded histories"). A generation exceeds that of
 * the history which it continues, whatever the clock says, and its random bits distinguish two continuations of one history.
 */
public final class HistoryGenerations {
    private static final long RANDOM_RANGE = 1L << 24;

    /** A restore by release 0.4.0 whose clock is behind adds 1 on each replica at most, so its result is not a multiple of this. */
    private static final long DERIVATION_STEP = 16;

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
                : acceptanceGeneration + diskGeneration % (RANDOM_RANGE / DERIVATION_STEP) * DERIVATION_STEP;
    }

    /** Returns whether disks with diskGeneration have applied the acceptance, and have had no restore since. */
    public static boolean isDerivedGeneration(long diskGeneration, long acceptanceGeneration) {
        long offset = diskGeneration - acceptanceGeneration;
        return offset >= 0 && offset < RANDOM_RANGE && offset % DERIVATION_STEP == 0;
    }
}
