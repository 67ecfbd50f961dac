package io.beacon.partition.memory;

import org.agrona.collections.IntHashSet;

/**
 * Divides the memory for entries among the journal reads of followed pairs. A pair has one read per round trip, so with an
 * equal share among hundreds of pairs, a hot pair's standby would fall behind. A few pairs with a backlog therefore get more.
 * Two reads of every pair fill at most three quarters of the memory.
 */
public final class ReadShares {
    private static final int MAX_LARGE_SHARE_COUNT = 8;

    private final IntHashSet largeSharePairIds = new IntHashSet();
    private final long totalEntryCount;

    public ReadShares(long totalEntryCount) {
        this.totalEntryCount = totalEntryCount;
    }

    /** Returns the most entries of the pair's next read. backlogCount is the number of its unread committed entries. */
    public long assignShare(int pairId, long backlogCount, int pairCount) {
        long equalCount = Math.max(1, totalEntryCount / 4 / Math.max(1, pairCount));
        releaseShare(pairId);
        if (backlogCount <= equalCount || largeSharePairIds.size() == MAX_LARGE_SHARE_COUNT) {
            return equalCount;
        }
        largeSharePairIds.add(pairId);
        return Math.max(equalCount, totalEntryCount / 8 / MAX_LARGE_SHARE_COUNT);
    }

    public void releaseShare(int pairId) {
        largeSharePairIds.remove(pairId);
    }
}
