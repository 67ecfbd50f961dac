package io.beacon.coordinator;

import io.beacon.protocol.codec.PairRole;
import java.util.List;

/** Records the loss of each partition process in the {@link PairQuarantine} of the pairs that it held. A network cut is none. */
final class PartitionLosses {
    private PartitionLosses() {}

    /** Call before each round of decisions. */
    static void updateLosses(ClusterView view, FailureDetector failures) {
        for (PartitionView partition : view.partitions) {
            if (failures.isRunning(partition)) {
                partition.lossRecorded = false;
            } else if (partition.verdict.isProcessFailure()) {
                recordLoss(partition, partition.verdict);
            }
        }
        view.pairs.forEach(pair -> pair.quarantine.updateFailures(pair, view.partitions, failures));
    }

    /** Call when a partition has restarted. */
    static void recordLoss(PartitionView partition) {
        recordLoss(partition, Verdict.CRASHED);
    }

    /** The loss is attributed to the only suspect that was not serving yet, or else to the only suspect. */
    private static void recordLoss(PartitionView partition, Verdict verdict) {
        if (partition.lossRecorded) {
            return;
        }
        partition.lossRecorded = true;
        List<PairCopy> suspects = partition.copies.stream()
                .filter(copy -> copy.pair.quarantine.isSuspect())
                .toList();
        List<PairCopy> loadingSuspects =
                suspects.stream().filter(copy -> copy.role != PairRole.OWNER).toList();
        List<PairCopy> candidates = loadingSuspects.isEmpty() ? suspects : loadingSuspects;
        partition.copies.forEach(
                copy -> copy.pair.quarantine.recordLoss(copy, verdict, candidates.equals(List.of(copy))));
    }
}
