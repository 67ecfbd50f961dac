package io.beacon.partition.lifecycle;

import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.FeedLimits;
import io.beacon.partition.memory.GrowthLimit;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.RefusedGrowth;

/** Feeds an owned pair's commit latency and size to its admission controller, which derives the gateways' credits. */
final class CreditUpdater {

    private final PairReplica replica;
    private final PairAdmission admission;
    private final FeedLimits feedLimits;
    private final GrowthLimit growthLimit;

    private final MemoryBudget budget;
    private final PairSizes sizes;

    CreditUpdater(PairAdmission admission, PairReplica replica, PartitionContext context, PairSizes sizes) {
        this.admission = admission;
        this.replica = replica;
        this.sizes = sizes;
        feedLimits = context.getFeedLimits();
        budget = context.getBudget();

        growthLimit = new GrowthLimit(replica.getPairId());
    }

    boolean isOutOfMemory() {
        return growthLimit.isReached()
                || admission.getOrderCreditLimit() == 0
                || admission.getRefusedGrowth() == RefusedGrowth.ALL
                || admission.getRefusedGrowth() == RefusedGrowth.GRANTS_AND_SESSIONS;
    }

    /** No event of this pair reports that memory has become free. */
    boolean needsTick() {
        return isOutOfMemory() || admission.getRefusedGrowth() != RefusedGrowth.NONE;
    }

    /** Call in each round. Returns true if the gateways must be sent their credits without waiting for an outcome. */
    boolean updateCredits(long commitLatencyNanos) {
        admission.setCommitLatencyNanos(commitLatencyNanos);
        long servingBytes = sizes.getExpectedServingBytes();
        long sizeLimitBytes = MemoryBudget.computeConsumerLimit(
                budget.pageBytes(), sizes.getLoadedServingBytes(), replica.getSizeBytes());
        long feedLimitBytes = feedLimits.getLimitBytes(replica.getPairId());
        long limitBytes = Math.min(sizeLimitBytes, feedLimitBytes);
        growthLimit.setReserveLimitBytes(budget.computeReserveLimitBytes(servingBytes, replica.getSizeBytes()));
        growthLimit.recordSize(
                replica.getSizeBytes(),
                replica.getLevelPageBytes(),
                replica.getUnusedOrderBytes(),
                replica.getUnusedLevelBytes(),
                limitBytes);
        admission.setRefusingOrders(growthLimit.isReached());
        boolean growthChanged = admission.updateRefusedGrowth(computeRefusedGrowth(limitBytes, feedLimitBytes));
        return admission.takeCreditChange() || growthChanged;
    }

    /** The session registry has no command to refuse. One issuer's transfer records are exempt from the pair's own limit. */
    private RefusedGrowth computeRefusedGrowth(long limitBytes, long feedLimitBytes) {
        // Other books lower limitBytes, but do not change what an idle partition or a feed can load.
        long maxLimitBytes = Math.min(MemoryBudget.computeConsumerLimit(budget.pageBytes(), 0, 0), feedLimitBytes);
        long tableBytes = replica.getSessionBytes() + replica.getTransferBytes();
        if (replica.getPairId() != Records.SESSION_REGISTRY_PAIR_ID
                && GrowthLimit.exceedsTableLimit(replica.getSizeBytes(), tableBytes, maxLimitBytes)) {
            return replica.getTransferBytes() > MemoryBudget.ISSUER_BYTES
                    ? RefusedGrowth.ALL
                    : RefusedGrowth.GRANTS_AND_SESSIONS;
        }
        return replica.hasFundsCheck() && checkGrantLimits(limitBytes, feedLimitBytes)
                ? RefusedGrowth.GRANTS
                : RefusedGrowth.NONE;
    }

    /** Returns true if grants must be refused. Without free pages, the order credits stand for records that a grant cannot reuse. */
    private boolean checkGrantLimits(long limitBytes, long feedLimitBytes) {
        growthLimit.recordFundsSize(replica.getSizeBytes(), replica.getFundsBytes(), limitBytes, feedLimitBytes);
        return growthLimit.isFundsLimitReached() || budget.computeMaxOrderCredits(sizes.getCreditedServingBytes()) == 0;
    }
}
