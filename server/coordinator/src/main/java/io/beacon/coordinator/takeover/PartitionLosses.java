package io.beacon.coordinator.takeover;

import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Records the loss of each partition process in the {@link PairQuarantine} of the pairs that it held. */
public final class PartitionLosses {
    /** The pairs with failures take turns, because a lost partition leaves thousands of them for up to a minute. */
    private static final int MAX_UPDATED_PAIR_COUNT = 64;

    private PartitionLosses() {}

    /** Call before each round of decisions. */
    public static void updateLosses(ClusterView view, FailureDetector failures) {
        List<PartitionView> lostPartitions = new ArrayList<>();
        for (PartitionView partition : view.partitions) {
            if (failures.isRunning(partition)) {
                partition.lossRecorded = false;
            } else if (partition.hasProcessFailed() && !partition.lossRecorded) {
                lostPartitions.add(partition);
            }
        }

        // A follower may detect in one round the losses that the leader detected in several. Both must attribute them
        // equally, so the loss of a successor is recorded after the losses that caused its takeover.
        lostPartitions.sort(Comparator.comparingLong(PartitionLosses::findLatestTakeoverNanos));
        for (PartitionView partition : lostPartitions) {
            recordLoss(view, partition, partition.verdict == Verdict.CRASHED ? Verdict.CRASHED : Verdict.SILENT);
        }
        for (PairView pair :
                view.failedPairs.stream().limit(MAX_UPDATED_PAIR_COUNT).toList()) {
            pair.quarantine.updateFailures(pair, view.partitions, failures);
            view.failedPairs.remove(pair);
            if (pair.quarantine.hasFailures()) {
                view.failedPairs.add(pair);
            }
        }
    }

    /** Call when a partition has restarted. No pair has caused a restart after a network cut or a power loss. */
    public static void recordLoss(ClusterView view, PartitionView partition) {
        if (partition.verdict != Verdict.CUT_OFF) {
            recordLoss(view, partition, Verdict.CRASHED);
        }
    }

    /** Returns Long.MIN_VALUE if the partition has no takeover in progress. */
    private static long findLatestTakeoverNanos(PartitionView partition) {
        return partition.copies.stream()
                .filter(copy -> copy.role == PairRole.TAKING_OVER)
                .mapToLong(copy -> copy.roleNanos)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** The loss is attributed to the only suspect in a takeover, or else the only one that was not serving, or the only one. */
    private static void recordLoss(ClusterView view, PartitionView partition, Verdict verdict) {
        if (partition.lossRecorded) {
            return;
        }
        partition.lossRecorded = true;
        List<PairCopy> suspects = partition.copies.stream()
                .filter(copy -> copy.pair.quarantine.isSuspect())
                .toList();
        List<PairCopy> loadingSuspects =
                suspects.stream().filter(copy -> copy.role != PairRole.OWNER).toList();
        List<PairCopy> recoveringSuspects = suspects.stream()
                .filter(copy -> copy.role == PairRole.TAKING_OVER)
                .toList();
        List<PairCopy> candidates = Stream.of(recoveringSuspects, loadingSuspects)
                .filter(copies -> !copies.isEmpty())
                .findFirst()
                .orElse(suspects);
        for (PairCopy copy : partition.copies) {
            copy.pair.quarantine.recordLoss(copy, verdict, candidates.equals(List.of(copy)));
            view.failedPairs.add(copy.pair);
        }
    }
}
