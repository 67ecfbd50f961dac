package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.backup.GroupCopy;
import io.beacon.snapshot.CheckpointFiles;
import io.beacon.snapshot.CheckpointId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Checks on the disks that a takeover's replay does not grow with the log, whichever replica of the group is lost. */
final class CheckpointCheck {
    /** An owner leaves the store to its standby for this many intervals. */
    private static final int MAX_INTERVAL_COUNT = 4;

    private final Simulation simulation;
    private final SimulatedCluster cluster;

    CheckpointCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
    }

    /** Requires that all faults have stopped. */
    void verifyReplayBound() {
        simulation.waitUntil("two copies of a recent checkpoint", this::findLongReplay);
    }

    /** Empties the group's disks in turn, each as soon as the status is ready. A ready group must have two copies of what it had. */
    void replaceDisks(int group) {
        simulation.waitUntilReady();
        Map<PairDefinition, Long> sequencesByPair = findIntactSequences(group);
        for (Member replica : cluster.getCurrentCatalog().getJournalGroup(group)) {
            cluster.getProcess(replica).kill();
            cluster.getDisk(replica).wipe();
            simulation.waitUntil(
                    "the failure of " + replica.getName(),
                    Choices.MILLISECOND,
                    () -> simulation.findClusterProblem() == null ? "the status is ready" : null);
            cluster.startMember(replica);
            simulation.waitUntil("a ready cluster", Choices.MILLISECOND, simulation::findClusterProblem);
            sequencesByPair.forEach((pair, expectedSequence) -> {
                if (findReplicatedSequence(pair) < expectedSequence) {
                    throw new Violation("the status is ready after the replacement of " + replica.getName()
                            + ", but a checkpoint lacks its second copy: pairId=" + pair.pairId() + ", sequence="
                            + findReplicatedSequence(pair) + ", expectedSequence=" + expectedSequence);
                }
            });
        }
    }

    /** Takes two backups. Each must restore what the group had, and the first one's logs must refuse the second one's later checkpoints. */
    void verifyBackups(int group) {
        simulation.waitUntilReady();
        if (!isEnabled()) {
            return;
        }
        SimulatedBackup backup = new SimulatedBackup(simulation, group);
        try {
            Map<PairDefinition, Long> firstSequences = findIntactSequences(group);
            GroupCopy firstLogs = backup.updateBackup();
            verifyRestore(backup, firstLogs, firstSequences);
            simulation.world.runFor(Choices.SECOND);
            simulation.waitUntilReady();
            Map<PairDefinition, Long> secondSequences = findIntactSequences(group);
            verifyRestore(backup, backup.updateBackup(), secondSequences);
            verifyRestore(backup, firstLogs, firstSequences);
        } catch (IOException e) {
            throw new Violation("the backup of a ready group has failed: " + e);
        }
    }

    private void verifyRestore(SimulatedBackup backup, GroupCopy logs, Map<PairDefinition, Long> sequencesByPair)
            throws IOException {
        Map<Integer, List<CheckpointId>> restored = backup.restoreCheckpoints(logs);
        for (Map.Entry<PairDefinition, Long> expected : sequencesByPair.entrySet()) {
            int pairId = expected.getKey().pairId();
            long sequence = findNewestSequence(restored.getOrDefault(pairId, List.of()));
            MutableLong entryCount = new MutableLong();
            logs.readLog(pairId, (firstSequence, entries, offset, count) -> entryCount.addAndGet(count));
            if (sequence < expected.getValue() || sequence > entryCount.get()) {
                throw new Violation("a restore has the wrong checkpoint: pairId=" + pairId + ", sequence=" + sequence
                        + ", minSequence=" + expected.getValue() + ", maxSequence=" + entryCount.get());
            }
            simulation.coverage.countEvents("checkpoint restored from a backup", Long.signum(sequence));
        }
    }

    private Map<PairDefinition, Long> findIntactSequences(int group) {
        Map<PairDefinition, Long> sequencesByPair = new LinkedHashMap<>();
        for (PairDefinition pair : cluster.catalog.pairs()) {
            if (pair.journalGroup() == group && isEnabled() && hasOnlyIntactCheckpoints(pair)) {
                sequencesByPair.put(pair, findReplicatedSequence(pair));
            }
        }
        return sequencesByPair;
    }

    private static long findNewestSequence(List<CheckpointId> checkpoints) {
        return checkpoints.isEmpty()
                ? 0
                : checkpoints.get(checkpoints.size() - 1).appliedSequence();
    }

    /** Returns the highest sequence such that two disks have a checkpoint at or after it, or 0. */
    long findReplicatedSequence(PairDefinition pair) {
        return listReplicas(pair).stream()
                .mapToLong(replica -> findNewestSequence(listCheckpoints(replica, pair)))
                .sorted()
                .toArray()[1];
    }

    List<CheckpointId> listCheckpoints(Member replica, PairDefinition pair) {
        try {
            return openFiles(replica).listCheckpointsByPairId().getOrDefault(pair.pairId(), List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isEnabled() {
        Catalog catalog = cluster.callAdmin(AdminService::getCatalog);
        return catalog != null && catalog.isEnabled(Feature.CHECKPOINT_COPIES);
    }

    private @Nullable String findLongReplay() {
        ClusterStatus status = cluster.callAdmin(AdminService::getStatus);
        if (status == null) {
            return "there is no leader";
        }
        for (PairDefinition pair : isEnabled() ? cluster.catalog.getTradingPairs() : List.<PairDefinition>of()) {
            ClusterStatus.PairStatus pairStatus = Objects.requireNonNull(status.findPair(pair.pairId()));
            long sequence = findReplicatedSequence(pair);
            long maxEntryCount = MAX_INTERVAL_COUNT
                    * Math.max(cluster.plan.partition().checkpointEntryCount(), 2 * pairStatus.restingOrderCount());
            if (pairStatus.appliedSequence() - sequence > maxEntryCount) {
                return "pairId=" + pair.pairId() + " has appliedSequence=" + pairStatus.appliedSequence()
                        + ", checkpointSequence=" + sequence + ", maxEntryCount=" + maxEntryCount;
            }
        }
        return null;
    }

    /** A flipped bit stays undetected until the next read of the file. */
    private boolean hasOnlyIntactCheckpoints(PairDefinition pair) {
        try {
            for (Member replica : listReplicas(pair)) {
                for (CheckpointId id : listCheckpoints(replica, pair)) {
                    var unused = openFiles(replica).verifyFile(id);
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private List<Member> listReplicas(PairDefinition pair) {
        return cluster.getCurrentCatalog().getJournalGroup(pair.journalGroup());
    }

    private CheckpointFiles openFiles(Member replica) {
        return new CheckpointFiles(cluster.getDisk(replica).openDisk());
    }
}
