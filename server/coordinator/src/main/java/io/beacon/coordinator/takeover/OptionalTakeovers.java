package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.health.MemberHealth;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.policy.MoveBudget.Priority;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PartitionView;

/** Charges the move budget for takeovers from an owner that may still serve: once if it is paused or starved, otherwise for each pair. */
final class OptionalTakeovers {
    private final CoordinatorContext context;

    OptionalTakeovers(CoordinatorContext context) {
        this.context = context;
    }

    boolean hasMove(PartitionView owner) {
        return owner.isPausedOrStarved()
                ? context.evacuations.canMovePair(owner.getId(), getPriority(owner))
                : context.moveBudget.countAvailableMoves(Priority.RELIEF) > 0;
    }

    void recordTakeover(PairCopy owner, int homePartitionId) {
        PartitionView partition = owner.partition;
        if (partition.isPausedOrStarved()) {
            context.evacuations.recordMove(
                    partition.getId(),
                    getPriority(partition),
                    owner.pair.getId(),
                    partition.getId() == homePartitionId);
        } else {
            var unused = context.moveBudget.tryAcquireMove(Priority.RELIEF);
        }
    }

    void endEvacuations() {
        for (PartitionView partition : context.view.partitions) {
            boolean failed =
                    !context.failures.isRunning(partition) || partition.verdict == Verdict.CUT_OFF_FROM_GATEWAYS;
            if (failed
                    || (partition.verdict == Verdict.HEALTHY
                            && partition.health.getState() == MemberHealth.State.HEALTHY)) {
                context.evacuations.endEvacuation(partition.getId(), failed);
            }
        }
    }

    /** A pause may end at any moment, so its takeovers leave the last tokens to hot pairs. */
    private static Priority getPriority(PartitionView owner) {
        return owner.verdict == Verdict.PAUSED ? Priority.RELIEF : Priority.SURGE;
    }
}
