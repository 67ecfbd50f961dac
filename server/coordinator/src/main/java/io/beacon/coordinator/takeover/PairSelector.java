package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects the pairs that a round of takeovers visits: the pending ones, and those that a change of a partition affects. */
final class PairSelector {
    private record PartitionState(boolean running, boolean cutOffFromGateways) {}

    private final CoordinatorContext context;
    private final ClusterView view;
    private final Map<Integer, PartitionState> statesByPartitionId = new HashMap<>();

    /** -1 makes a leader's first round visit every pair. */
    private int lossEvidenceCount = -1;

    PairSelector(CoordinatorContext context) {
        this.context = context;
        view = context.view;
    }

    /** Returns the busiest pair first. */
    List<PairView> selectPairs(OptionalTakeovers optionalTakeovers) {
        if (lossEvidenceCount != context.losses.getEvidenceCount()) {
            lossEvidenceCount = context.losses.getEvidenceCount();
            view.pairs.forEach(view.pendingPairs::addPair);
        }
        boolean hasDoubtfulVerdict = false;
        for (PartitionView partition : view.partitions) {
            PartitionState state = new PartitionState(
                    context.failures.isRunning(partition), partition.verdict == Verdict.CUT_OFF_FROM_GATEWAYS);
            if (!state.equals(statesByPartitionId.put(partition.getId(), state))) {
                partition.copies.forEach(copy -> view.pendingPairs.addPair(copy.pair));
            }
            if (partition.isPausedOrStarved() && optionalTakeovers.hasMove(partition)) {
                hasDoubtfulVerdict = true;
                partition
                        .index
                        .streamTradingOwners(context.clock.getNanos())
                        .forEach(owner -> view.pendingPairs.addPair(owner.pair));
            }
        }

        if (hasDoubtfulVerdict) {
            view.nodes.forEach(this::addWaitingPairs);
        }
        return view.pendingPairs.takeBusiestFirst();
    }

    private void addWaitingPairs(NodeView node) {
        node.waitingPairIds.forEachInt(pairId -> {
            PairView pair = view.findPair(pairId);
            if (pair != null) {
                view.pendingPairs.addPair(pair);
            }
        });
    }
}
