package io.beacon.partition.lifecycle;

import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.GrowthLimit;

/** Feeds an owned pair's progress and size to its admission controller, which derives the gateways' credits. */
final class CreditUpdater {
    private final PartitionContext context;
    private final PairReplica replica;
    private final PairAdmission admission;
    private final GrowthLimit growthLimit;
    private long previousCommittedSequence;
    private long sizeLimitBytes = Long.MAX_VALUE;

    CreditUpdater(PartitionContext context, PairReplica replica) {
        this.context = context;
        this.replica = replica;
        admission = new PairAdmission(
                context.getNanos(),
                replica.getAppliedSequence(),
                context.getEnvironment().getBusyNanos());
        growthLimit = new GrowthLimit(replica.getPairId(), replica.getSizeBytes());
    }

    PairAdmission getAdmission() {
        return admission;
    }

    void setSizeLimitBytes(long limitBytes) {
        sizeLimitBytes = limitBytes;
    }

    /** Call in each round. Returns true if the gateways must be sent their credits without waiting for an outcome. */
    boolean updateCredits(long commitLatencyNanos) {
        // The matcher's thread has had no time yet for the entries that committed in this round.
        boolean matcherIdle = replica.getAppliedSequence() >= previousCommittedSequence;
        previousCommittedSequence = replica.getCommittedSequence();
        admission.recordRound(
                context.getNanos(),
                replica.getAppliedSequence(),
                matcherIdle,
                context.getEnvironment().getBusyNanos(),
                commitLatencyNanos);
        growthLimit.recordSize(replica.getSizeBytes(), replica.getRestingOrderCount(), sizeLimitBytes);
        return admission.setRefusingOrders(growthLimit.isReached());
    }
}
