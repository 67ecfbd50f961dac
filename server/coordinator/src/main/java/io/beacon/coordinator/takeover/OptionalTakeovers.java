package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.detection.Verdict;
import io.beacon.coordinator.policy.MoveBudget;
import io.beacon.coordinator.view.PartitionView;
import java.util.ArrayList;
import java.util.List;

/**
 * Charges each optional takeover to the move budget. A killed process looks paused until the kernel has closed its sockets,
 * so a move is refunded if its owner fails before it is healthy again.
 */
final class OptionalTakeovers {
    private final CoordinatorContext context;

    /** One element for each move that may still be refunded. */
    private final List<PartitionView> replacedOwners = new ArrayList<>();

    OptionalTakeovers(CoordinatorContext context) {
        this.context = context;
    }

    boolean hasMove() {
        return context.moveBudget.countAvailableMoves(MoveBudget.Priority.RELIEF) > 0;
    }

    void recordTakeover(PartitionView owner) {
        if (context.moveBudget.tryAcquireMove(MoveBudget.Priority.RELIEF)) {
            replacedOwners.add(owner);
        }
    }

    void refundMovesOfFailedOwners() {
        replacedOwners.removeIf(owner -> {
            boolean failed = !context.failures.isRunning(owner) || owner.verdict == Verdict.CUT_OFF_FROM_GATEWAYS;
            if (failed) {
                context.moveBudget.refundMove();
            }
            return failed || owner.verdict == Verdict.HEALTHY;
        });
    }
}
