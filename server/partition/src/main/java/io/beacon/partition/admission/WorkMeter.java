package io.beacon.partition.admission;

/** Measures one pair's work on this partition, as an owner or a follower. */
public final class WorkMeter {
    /** An ordinary command is one step of the matcher and one outcome. */
    static final int ORDINARY_ENTRY_WORK = 2;

    private static final double THROUGHPUT_AVERAGE_NANOS = 50_000_000;

    private boolean started;
    private long appliedSequence;
    private long committedSequence;
    private long totalWork;
    private boolean backlogged;
    private long unpublishedOutcomeCount;

    /** The decrease of unpublishedOutcomeCount since the last round. The matcher may have had no work meanwhile. */
    private long drainedOutcomeCount;

    private long periodEntryCount;
    private long periodWork;
    private long roundWork;
    private boolean periodHasScans;

    /** The work of the rounds since appliedSequence last advanced, all of which belongs to the next entry. */
    private long currentEntryWork;

    private double workPerEntry = ORDINARY_ENTRY_WORK;
    private double entriesPerSecond;
    private double workPerSecond;

    WorkMeter() {}

    /**
     * Call once in each round in which the pair has a copy.
     *
     * @param newTotalWork the matcher's work units plus the outcomes, from any origin
     * @param scanning whether some of the work is pending reports, which further commands would not increase
     */
    public void recordRound(long newAppliedSequence, long newCommittedSequence, long newTotalWork, boolean scanning) {
        if (started) {
            // The matcher's thread has had no time yet for the entries that committed in this round.
            backlogged = newAppliedSequence < committedSequence;
            roundWork = newTotalWork - totalWork;
            periodWork += roundWork;
            currentEntryWork = backlogged && newAppliedSequence == appliedSequence ? currentEntryWork + roundWork : 0;
            roundWork = Math.max(roundWork, drainedOutcomeCount);
            periodEntryCount += newAppliedSequence - appliedSequence;
            periodHasScans |= scanning;
        }
        started = true;
        drainedOutcomeCount = 0;
        appliedSequence = newAppliedSequence;
        committedSequence = newCommittedSequence;
        totalWork = newTotalWork;
    }

    /** Call instead of {@link #recordRound} while the pair has no copy. The next copy has other counters. */
    public void recordMissingCopy() {
        started = false;
        backlogged = false;
        roundWork = 0;
        currentEntryWork = 0;
    }

    /** Sets how many of an owner's outcomes still waited for the publisher at the end of a round. */
    public void setUnpublishedOutcomeCount(long outcomeCount) {
        drainedOutcomeCount = Math.max(0, unpublishedOutcomeCount - outcomeCount);
        unpublishedOutcomeCount = outcomeCount;
    }

    void endPeriod(long periodNanos) {
        if (periodEntryCount > 0 && !periodHasScans) {
            // The geometric mean follows a change of the command mix, and forgets one long command, in a few periods.
            workPerEntry = Math.sqrt(workPerEntry * Math.max(1, (double) periodWork / periodEntryCount));
        }
        double weight = Math.min(1, periodNanos / THROUGHPUT_AVERAGE_NANOS);
        entriesPerSecond += (periodEntryCount * 1e9 / periodNanos - entriesPerSecond) * weight;
        workPerSecond += (periodWork * 1e9 / periodNanos - workPerSecond) * weight;
        periodEntryCount = 0;
        periodWork = 0;
        periodHasScans = false;
    }

    boolean hasUnappliedEntries() {
        return started && appliedSequence < committedSequence;
    }

    boolean isBacklogged() {
        return backlogged || unpublishedOutcomeCount > 0;
    }

    long getRoundWork() {
        return roundWork;
    }

    long getCurrentEntryWork() {
        return currentEntryWork;
    }

    double getWorkPerEntry() {
        return workPerEntry;
    }

    double getEntriesPerSecond() {
        return entriesPerSecond;
    }

    double getWorkPerSecond() {
        return workPerSecond;
    }
}
