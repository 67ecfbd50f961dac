package io.beacon.cluster;

import io.beacon.protocol.codec.TradingStatus;
import org.agrona.collections.Long2LongHashMap;

/** The ends of timed auctions that the pairs' owners have announced. Only a leader records them in the catalog. Used on one thread. */
public final class OpenedAuctions {
    private static final long NO_REVISION = 0;

    private final Long2LongHashMap openRevisionsByPairId = new Long2LongHashMap(NO_REVISION);
    private long changeCount;

    /** openRevision is that of the pair's status if this is OPEN, and otherwise below 1. */
    public void recordStatus(int pairId, long openRevision) {
        long revision = Math.max(NO_REVISION, openRevision);
        long previous = revision == NO_REVISION
                ? openRevisionsByPairId.remove(pairId)
                : openRevisionsByPairId.put(pairId, revision);
        changeCount += previous == revision ? 0 : 1;
    }

    /** Returns the catalog's status, unless that is an auction that has ended. Such an end keeps the auction's revision. */
    public TradingStatus getTradingStatus(Catalog catalog, int pairId) {
        TradingStatus status = catalog.getTradingStatus(pairId);
        return status == TradingStatus.AUCTION
                        && openRevisionsByPairId.containsKey(pairId)
                        && openRevisionsByPairId.get(pairId) == catalog.getStatusRevision(pairId)
                ? TradingStatus.OPEN
                : status;
    }

    long getChangeCount() {
        return changeCount;
    }
}
