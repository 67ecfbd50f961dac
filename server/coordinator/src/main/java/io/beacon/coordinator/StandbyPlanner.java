package io.beacon.coordinator;

import io.beacon.coordinator.policy.PlacementPlan;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one standby for each pair that would recover too slowly from its checkpoint, and releases all others. A standby
 * moves by loading a second copy, and then releasing the first.
 */
final class StandbyPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPlanner.class);
    /** The estimate drops at each checkpoint, so a standby stays until it has been low for this long. */
    private static final long RETENTION_MILLIS = 60_000;
    /** A former owner or target becomes a standby. It stays this long, in case its peer has just failed. */
    private static final long MIN_AGE_MILLIS = 1_000;

    private static final long ORDER_TIMEOUT_MILLIS = 1_000;
    /** How long a partition that had to drop a standby receives no other. */
    private static final long YIELD_MILLIS = 10_000;

    private final CoordinatorContext context;
    private final ControlState control;
    private final OwnershipReconciler ownership;
    private final RunClock clock;
    private final Map<Integer, Long> neededNanosByPairId = new HashMap<>();
    private final Map<Integer, Long> orderedNanosByPairId = new HashMap<>();
    private final Map<Integer, Long> yieldedNanosByPartitionId = new HashMap<>();

    StandbyPlanner(CoordinatorContext context, ControlState control, OwnershipReconciler ownership) {
        this.context = context;
        this.control = control;
        this.ownership = ownership;
        clock = context.clock;
    }

    static long estimateLoadMillis(PairCopy owner, CoordinatorContext context) {
        return owner.sizeBytes * 1_000 / context.settings.checkpointLoadBytesPerSecond();
    }

    /** Returns the time to load the owner's checkpoint and replay the journal after it. */
    static long estimateRecoveryMillis(PairCopy owner, CoordinatorContext context) {
        return estimateLoadMillis(owner, context)
                + Math.max(0, owner.appliedSequence - owner.checkpointSequence)
                        * 1_000
                        / context.settings.replayEntriesPerSecond();
    }

    void reconcileStandbys() {
        if (!context.failures.isViewReliable()) {
            return;
        }
        PlacementPlan plan = ownership.placementInputs.createPlan();
        context.view.pairs.stream()
                .filter(pair ->
                        !ownership.isRecovering(pair) && context.migrations.findActiveRecord(pair.getId()) == null)
                .map(context.failures::findOwner)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(owner -> -estimateRecoveryMillis(owner, context)))
                .forEachOrdered(owner -> reconcilePair(owner, plan));
    }

    /**
     * Makes the source of a starting migration the pair's standby, if it needs one and has no other. A new standby would
     * take seconds to load the checkpoint and replay the journal. An overloaded or delayed source needs the relief instead.
     */
    void retainSourceIfNeeded(PairCopy owner, int targetPartitionId) {
        PartitionView source = owner.partition;
        boolean hasStandby = owner.pair.copies.stream()
                .anyMatch(copy -> copy.role == PairRole.STANDBY
                        && copy.partition.getId() != targetPartitionId
                        && context.failures.isRunning(copy.partition));
        long recoveryMillis = estimateRecoveryMillis(owner, context);
        if (!hasStandby
                && recoveryMillis > context.settings.recoveryTargetMillis()
                && !control.drainingPartitionIds.contains(source.getId())
                && !source.overload.getThroughput().overloaded()
                && !source.overload.isDelayed()
                && source.copies.stream().filter(PairCopy::isStandby).count()
                        < context.settings.maxStandbyCountPerPartition()) {
            LOG.info(
                    "retaining a migration's source as a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                    owner.pair.getId(),
                    source.getId(),
                    recoveryMillis);
            context.instructions.sendFollow(source, owner.pair);
        }
    }

    private void reconcilePair(PairCopy owner, PlacementPlan plan) {
        PairView pair = owner.pair;
        long recoveryMillis = estimateRecoveryMillis(owner, context);
        if (recoveryMillis > context.settings.recoveryTargetMillis() / 2
                && context.settings.maxStandbyCountPerPartition() > 0) {
            neededNanosByPairId.put(pair.getId(), clock.getNanos());
        }
        PairCopy best = keepBestStandbys(owner, plan);
        if (recoveryMillis > context.settings.recoveryTargetMillis()
                && (best == null || best.role == PairRole.STANDBY)
                && hasElapsed(orderedNanosByPairId, pair.getId(), ORDER_TIMEOUT_MILLIS)) {
            orderStandby(owner, best, plan);
        }
    }

    /**
     * Keeps the standby with the lowest cost and returns it. While that one loads, the best loaded one stays too. The loaded
     * standby stores the checkpoints.
     */
    private @Nullable PairCopy keepBestStandbys(PairCopy owner, PlacementPlan plan) {
        int pairId = owner.pair.getId();
        boolean needed = !hasElapsed(neededNanosByPairId, pairId, RETENTION_MILLIS);
        List<PairCopy> standbys = owner.pair.copies.stream()
                .filter(copy -> copy.isStandby() && context.failures.isRunning(copy.partition))
                .sorted(Comparator.comparingDouble(
                                (PairCopy copy) -> plan.computeStandbyCost(pairId, copy.partition.getId()))
                        .thenComparing(copy -> copy.role != PairRole.STANDBY))
                .toList();
        PairCopy best = null;
        boolean loadedKept = false;
        for (PairCopy standby : standbys) {
            if (!needed) {
                releaseStandby(standby, "recovery is fast without it, or standbys are disabled");
            } else if (loadedKept || (best != null && standby.role != PairRole.STANDBY)) {
                releaseStandby(standby, "duplicate");
            } else if (Double.isInfinite(plan.computeStandbyCost(pairId, standby.partition.getId()))) {
                yieldedNanosByPartitionId.put(standby.partition.getId(), clock.getNanos());
                releaseStandby(standby, "the partition is draining, or its owners need the time or the memory");
            } else {
                best = best == null ? standby : best;
                loadedKept = standby.role == PairRole.STANDBY;
                if (loadedKept) {
                    context.instructions.sendCheckpointDelegation(owner, standby);
                }
            }
        }
        return best;
    }

    private void releaseStandby(PairCopy standby, String cause) {
        if (clock.hasElapsed(standby.roleNanos, MIN_AGE_MILLIS) && context.instructions.sendRelease(standby, clock)) {
            LOG.info(
                    "releasing a standby: pairId={}, partitionId={}, cause={}",
                    standby.pair.getId(),
                    standby.partition.getId(),
                    cause);
        }
    }

    private void orderStandby(PairCopy owner, @Nullable PairCopy current, PlacementPlan plan) {
        PairView pair = owner.pair;
        PartitionView host = context.view.findPartition(plan.assignStandby(
                pair.getId(),
                current == null ? -1 : current.partition.getId(),
                context.settings.maxStandbyCountPerPartition(),
                partitionId -> hasElapsed(yieldedNanosByPartitionId, partitionId, YIELD_MILLIS)
                        && !pair.quarantine.hasThrownOn(partitionId)));
        if (host != null) {
            LOG.info(
                    "ordering a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                    pair.getId(),
                    host.getId(),
                    estimateRecoveryMillis(owner, context));
            orderedNanosByPairId.put(pair.getId(), clock.getNanos());
            context.instructions.sendFollow(host, pair);
        }
    }

    private boolean hasElapsed(Map<Integer, Long> startNanosByKey, int key, long durationMillis) {
        return clock.hasElapsed(startNanosByKey.getOrDefault(key, RunClock.NEVER), durationMillis);
    }
}
