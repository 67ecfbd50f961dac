package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.partition.PartitionSettings;
import io.beacon.protocol.codec.PairRole;
import io.beacon.simulation.ReportedLoads.Copy;
import java.util.HashMap;
import java.util.Map;

/** Computes a lower bound of a slow member's utilization: its load since {@link #startInterval}, divided by its capacity in the plan. */
final class CapacityMonitor {

    private final Simulation simulation;
    private final ReportedLoads loads;
    private final Map<Integer, Long> initialWorkCountsByPartitionId = new HashMap<>();
    private final Map<Integer, Long> initialSequencesByPairId = new HashMap<>();
    private final Map<Integer, Long> initialCommandCountsByPairId = new HashMap<>();
    private long startNanos;

    CapacityMonitor(Simulation simulation) {
        this.simulation = simulation;
        loads = simulation.loads;
    }

    void startInterval() {
        startNanos = simulation.world.getMonotonicNanos();
        initialWorkCountsByPartitionId.putAll(loads.workUnitCountsByPartitionId);
        initialSequencesByPairId.putAll(loads.lastSequencesByPairId);
        for (int pairId : simulation.workload.getPairIds()) {
            initialCommandCountsByPairId.put(pairId, simulation.workload.getSentCommandCount(pairId));
        }
    }

    /** Returns whether partition last reported a copy of the pair that is not a standby. */
    boolean isServingPair(Member partition, int pairId) {
        Copy copy = loads.copiesByPartitionId
                .getOrDefault(partition.index(), Map.of())
                .get(pairId);
        return copy != null && copy.role() != PairRole.STANDBY;
    }

    /**
     * The work is what the partition has done, plus one unit for each entry and sent command that it has not applied, except on
     * standbys. A backlogged matcher does roundWorkUnits per delayNanos, and a backlogged publisher encodes one chunk of outcomes.
     */
    double computePartitionUtilization(Member partition, long delayNanos) {
        long requiredUnits = loads.workUnitCountsByPartitionId.getOrDefault(partition.index(), 0L)
                - initialWorkCountsByPartitionId.getOrDefault(partition.index(), 0L);
        long minOutcomeCount = 0;
        double commitUtilization = 0;
        for (Map.Entry<Integer, Copy> entry : loads.copiesByPartitionId
                .getOrDefault(partition.index(), Map.of())
                .entrySet()) {
            if (entry.getValue().role() != PairRole.STANDBY) {
                minOutcomeCount += countSentCommands(entry.getKey());
                requiredUnits += countUnappliedCommands(entry.getKey(), entry.getValue());
                commitUtilization = Math.max(commitUtilization, computeCommitUtilization(entry.getKey(), delayNanos));
            }
        }
        PartitionSettings settings = simulation.cluster.plan.partition();
        double matcherUtilization = computeUtilization(requiredUnits, settings.roundWorkUnits(), delayNanos);
        double publisherUtilization = computeUtilization(minOutcomeCount, 1 << settings.queueChunkShift(), delayNanos);
        return Math.max(commitUtilization, Math.max(matcherUtilization, publisherUtilization));
    }

    /**
     * A pair takes at most maxUnappliedEntryCount commands in two rounds of a member. An owner applies an entry in a later round
     * than its append, after that round's appends. A replica writes it in one round, and sends the ack in a later one.
     */
    double computeCommitUtilization(int pairId, long delayNanos) {
        return computeUtilization(
                countSentCommands(pairId),
                simulation.cluster.plan.partition().maxUnappliedEntryCount(),
                2 * delayNanos);
    }

    private double computeUtilization(long requiredCount, int countPerStep, long stepNanos) {
        long stepCount = (simulation.world.getMonotonicNanos() - startNanos) / stepNanos + 1;
        return (double) requiredCount / (stepCount * countPerStep);
    }

    private long countSentCommands(int pairId) {
        return simulation.workload.getSentCommandCount(pairId) - initialCommandCountsByPairId.getOrDefault(pairId, 0L);
    }

    private long countUnappliedCommands(int pairId, Copy copy) {
        long offeredSequence = initialSequencesByPairId.getOrDefault(pairId, 0L) + countSentCommands(pairId);
        long coveredSequence =
                Math.max(copy.appliedSequence(), loads.checkpointSequencesByPairId.getOrDefault(pairId, 0L));
        return Math.max(0, offeredSequence - coveredSequence);
    }
}
