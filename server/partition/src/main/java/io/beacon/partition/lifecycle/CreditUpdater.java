package io.beacon.partition.lifecycle;

import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.FeedLimits;
import io.beacon.partition.memory.GrowthLimit;

/** Feeds an owned pair's commit latency and size to its admission controller, which derives the gateways' credits. */
final class CreditUpdater {

    private final PairReplica replica;
    private final PairAdmission admission;
    private final FeedLimits feedLimits;
    private final GrowthLimit growthLimit;

    private long sizeLimitBytes = Long.MAX_VALUE;

    CreditUpdater(PairAdmission admission, PairReplica replica, FeedLimits feedLimits) {
        this.admission = admission;
        this.replica = replica;
        this.feedLimits = feedLimits;

        growthLimit = new GrowthLimit(replica.getPairId());
    }

    void setSizeLimitBytes(long limitBytes, long reserveLimitBytes) {
        growthLimit.setReserveLimitBytes(reserveLimitBytes);
        sizeLimitBytes = limitBytes;
    }

    boolean isOutOfMemory() {
        return growthLimit.isReached() || admission.getOrderCreditLimit() == 0;
    }

    /** Call in each round. Returns true if the gateways must be sent their credits without waiting for an outcome. */
    boolean updateCredits(long commitLatencyNanos) {
        admission.setCommitLatencyNanos(commitLatencyNanos);
        growthLimit.recordSize(
                replica.getSizeBytes(),
                replica.getUnusedOrderBytes(),
                replica.getUnusedLevelBytes(),
                Math.min(sizeLimitBytes, feedLimits.getLimitBytes(replica.getPairId())));
        boolean changed = admission.takeMaxOrderCreditsChanged();
        return admission.setRefusingOrders(growthLimit.isReached()) || changed;
    }
}
