package io.beacon.runtime.network;

/**
 * The reads beyond their limit that the connections of one thread share in an iteration. Without them, the rate of a
 * busy connection would fall as many light ones lengthen the iterations. Only short reads earn them: if extra reads
 * earned more, a few busy connections would lengthen the iterations themselves. See journal/overload.md.
 */
public final class ExtraReadBudget {
    /** So many short reads, with their answers, cost about as much as one full read. */
    static final int SHORT_READS_PER_EXTRA_READ = 32;

    private int shortReadCount;
    private int extraReadCount;

    void recordShortRead() {
        shortReadCount++;
    }

    boolean tryAcquireExtraRead() {
        if (extraReadCount == 0) {
            return false;
        }
        extraReadCount--;
        return true;
    }

    /** Sets the budget of the next iteration from the reads of this one. */
    public void finishIteration() {
        extraReadCount = shortReadCount / SHORT_READS_PER_EXTRA_READ;
        shortReadCount = 0;
    }
}
