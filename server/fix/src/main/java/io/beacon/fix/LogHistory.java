package io.beacon.fix;

/**
 * The history of journal group 0 in which the client last agreed with the session's log. Every transaction ends with it, before
 * the sequence numbers. Releases up to 0.4.0 neither write nor read it.
 *
 * @param generation the group's history generation, which is only compared for equality
 * @param restoreCount the losses that the catalog has recorded since the creation of the session's key. Old disks that only a
 *     copy of the catalog reveals keep their generation.
 * @param rolledBack whether the log may have lost requests at any time
 * @param restatementDue whether the client has not been sent its open orders since then
 * @param restatedPairCount the {@link ImportedPairs#countPairs} that the restatements since then have covered
 * @param gracePeriodPossible whether a logon has had a grace period, and no later one without it has been accepted
 */
record LogHistory(
        long generation,
        int restoreCount,
        boolean rolledBack,
        boolean restatementDue,
        int restatedPairCount,
        boolean gracePeriodPossible) {
    static final int ENCODED_LENGTH = Long.BYTES + Integer.BYTES;

    /** The restatedPairCount of a log that an earlier release wrote last. It exceeds the number of pairs of any catalog. */
    static final int UNKNOWN_PAIR_COUNT = (1 << 14) - 1;

    /** Distinguishes the flags from the record length that precedes the sequence numbers of an earlier release. */
    private static final int PRESENT_FLAG = 1 << 30;

    private static final int ROLLED_BACK_FLAG = 1;
    private static final int RESTATEMENT_DUE_FLAG = 2;
    private static final int RESTORE_COUNT_SHIFT = 2;
    private static final int GRACE_PERIOD_FLAG = 1 << 15;
    private static final int PAIR_COUNT_SHIFT = 16;

    static LogHistory createIntact(long generation, int restoreCount) {
        return new LogHistory(generation, restoreCount, false, false, 0, false);
    }

    /** flags is the int32 before the sequence numbers. */
    static boolean isPresent(int flags) {
        return (flags & PRESENT_FLAG) != 0;
    }

    static LogHistory decodeHistory(long generation, int flags) {
        return new LogHistory(
                generation,
                (flags & (GRACE_PERIOD_FLAG - 1)) >>> RESTORE_COUNT_SHIFT,
                (flags & ROLLED_BACK_FLAG) != 0,
                (flags & RESTATEMENT_DUE_FLAG) != 0,
                (flags & ~PRESENT_FLAG) >>> PAIR_COUNT_SHIFT,
                (flags & GRACE_PERIOD_FLAG) != 0);
    }

    void encodeHistory(RecordBuffer record) {
        record.writeLong(generation)
                .writeInt(PRESENT_FLAG
                        | restatedPairCount << PAIR_COUNT_SHIFT
                        | restoreCount << RESTORE_COUNT_SHIFT
                        | (gracePeriodPossible ? GRACE_PERIOD_FLAG : 0)
                        | (rolledBack ? ROLLED_BACK_FLAG : 0)
                        | (restatementDue ? RESTATEMENT_DUE_FLAG : 0));
    }

    /** The lost entries may include a logon with a grace period. */
    LogHistory withRollback() {
        return new LogHistory(generation, restoreCount, true, true, 0, true);
    }

    LogHistory withRestatementDue() {
        return new LogHistory(generation, restoreCount, rolledBack, true, restatedPairCount, gracePeriodPossible);
    }

    LogHistory withGracePeriodPossible(boolean possible) {
        return new LogHistory(generation, restoreCount, rolledBack, restatementDue, restatedPairCount, possible);
    }

    /** pairCount may be from an older catalog than that of the last logon. */
    LogHistory withRestatementSent(int pairCount) {
        return new LogHistory(
                generation,
                restoreCount,
                rolledBack,
                false,
                restatedPairCount == UNKNOWN_PAIR_COUNT ? pairCount : Math.max(restatedPairCount, pairCount),
                gracePeriodPossible);
    }
}
