package io.beacon.coordinator;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.protocol.codec.PairRole;
import java.util.List;

/** Records the loss of each partition process in the {@link PairQuarantine} of the pairs that it held. */
final class PartitionLosses {
    private PartitionLosses() {}

    /** Call before each round of decisions. */
    static void updateLosses(ClusterView view, FailureDetector failures) {
        for (PartitionView partition : view.partitions) {
            if (failures.isRunning(partition)) {
                partition.lossRecorded = false;
            } else {
                recordLoss(partition, isSilenceShared(view, partition), false);
            }
        }
        view.pairs.forEach(pair -> pair.quarantine.updateFailures(pair.copies, failures));
    }

    static void recordLoss(PartitionView partition) {
        recordLoss(partition, false, true);
    }

    /** The loss is attributed to the only suspect that was not serving yet, or else to the only suspect. */
    private static void recordLoss(PartitionView partition, boolean sharedSilence, boolean restarted) {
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
        partition.copies.forEach(copy ->
                copy.pair.quarantine.recordLoss(copy, !sharedSilence && candidates.equals(List.of(copy)), restarted));
    }

    /** Returns whether another partition fell silent at the same time, which points to the network. */
    private static boolean isSilenceShared(ClusterView view, PartitionView partition) {
        return partition.connection != null
                && view.partitions.stream()
                        .anyMatch(other -> other != partition
                                && Math.abs(other.heartbeatNanos - partition.heartbeatNanos)
                                        < 2 * CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS);
    }
}
