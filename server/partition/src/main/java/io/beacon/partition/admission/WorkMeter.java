package io.beacon.partition.admission;

/** Measures one pair's work on this partition, as an owner or a follower. */
final class WorkMeter {
    /** An ordinary command is one step of the matcher and one outcome. */
    static final int ORDINARY_ENTRY_WORK = 2;

    private static final long PERIOD_NANOS = 4_000_000;
    private static final double THROUGHPUT_AVERAGE_NANOS = 50_000_000;
    private static final double PEAK_DECAY_NANOS = 2_000_000_000;

    private boolean started;
    private long appliedSequence;
    private long committedSequence;
    private long totalWork;
    private boolean backlogged;

    private long periodStartNanos;
    private long periodEntryCount;
    private long periodWork;
    private boolean periodHasScans;

    /** The work of the rounds since appliedSequence last advanced, all of which belongs to the next entry. */
    private long currentEntryWork;

    private double workPerEntry = ORDINARY_ENTRY_WORK;

    /** The entries of about the last THROUGHPUT_AVERAGE_NANOS. */
    private double recentEntryCount;

    private double peakEntryCount;

    /** Returns the work since the last call. See {@link PairAdmission#recordRound}. */
    long recordRound(long newAppliedSequence, long newCommittedSequence, long newTotalWork, boolean scanning) {
        long roundWork = started ? newTotalWork - totalWork : 0;
        if (started) {
            // The matcher's thread has had no time yet for the entries that committed in this round.
            backlogged = newAppliedSequence < committedSequence;
            periodWork += roundWork;
            currentEntryWork = backlogged && newAppliedSequence == appliedSequence ? currentEntryWork + roundWork : 0;
            periodEntryCount += newAppliedSequence - appliedSequence;
            recentEntryCount += (double) (newAppliedSequence - appliedSequence);
            peakEntryCount = Math.max(peakEntryCount, recentEntryCount);
            periodHasScans |= scanning;
        }
        started = true;
        appliedSequence = newAppliedSequence;
        committedSequence = newCommittedSequence;
        totalWork = newTotalWork;
        return roundWork;
    }

    /** The next copy has other counters. */
    void recordMissingCopy() {
        started = false;
        backlogged = false;
        currentEntryWork = 0;
    }

    void advanceTime(long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < PERIOD_NANOS) {
            return;
        }
        periodStartNanos = nowNanos;
        if (periodEntryCount > 0 && !periodHasScans) {
            // The geometric mean follows a change of the command mix, and forgets one long command, in a few periods.
            workPerEntry = Math.sqrt(workPerEntry * Math.max(1, (double) periodWork / periodEntryCount));
        }
        recentEntryCount *= StrictMath.exp(-periodNanos / THROUGHPUT_AVERAGE_NANOS);
        peakEntryCount *= StrictMath.exp(-periodNanos / PEAK_DECAY_NANOS);
        periodEntryCount = 0;
        periodWork = 0;
        periodHasScans = false;
    }

    boolean isBacklogged() {
        return backlogged;
    }

    long getCurrentEntryWork() {
        return currentEntryWork;
    }

    double getWorkPerEntry() {
        return workPerEntry;
    }

    double getEntriesPerSecond() {
        return recentEntryCount * 1e9 / THROUGHPUT_AVERAGE_NANOS;
    }

    /** Returns the most entries that were applied in about 50 ms of the last seconds. */
    double getPeakEntryCount() {
        return peakEntryCount;
    }
}
