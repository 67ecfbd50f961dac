package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.codec.PairRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one standby for each pair that would recover too slowly from its checkpoint, and releases all others. */
final class StandbyPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPlanner.class);
    /** The estimate drops at each checkpoint, so a standby stays until it has been low for this long. */
    private static final long RETENTION_MILLIS = 60_000;
    /** A former owner or target becomes a standby. It stays this long, in case its peer has just failed. */
    private static final long MIN_AGE_MILLIS = 1_000;

    private static final long ORDER_TIMEOUT_MILLIS = 1_000;
    private static final long YIELD_MILLIS = 10_000;
    private static final long YIELD_OVERLOAD_NANOS = MILLISECONDS.toNanos(500);

    private record Order(PartitionView host, long orderedNanos) {}

    private final CoordinatorContext context;
    private final ControlState control;
    private final OwnershipReconciler ownership;
    private final RunClock clock;
    private final Map<Integer, Long> neededNanos = new HashMap<>();
    private final Map<Integer, Order> orders = new HashMap<>();
    private final Map<Integer, Long> yieldedNanos = new HashMap<>();

    StandbyPlanner(CoordinatorContext context, ControlState control, OwnershipReconciler ownership) {
        this.context = context;
        this.control = control;
        this.ownership = ownership;
        clock = context.clock;
    }

    /** Returns the time to load the owner's checkpoint and replay the journal after it. */
    static long estimateRecoveryMillis(PairCopy owner, CoordinatorContext context) {
        return owner.sizeBytes * 1_000 / context.settings.checkpointLoadBytesPerSecond()
                + Math.max(0, owner.appliedSequence - owner.checkpointSequence)
                        * 1_000
                        / context.settings.replayEntriesPerSecond();
    }

    void reconcileStandbys() {
        if (!context.failures.isViewReliable()) {
            return;
        }
        orders.values().removeIf(order -> clock.hasElapsed(order.orderedNanos(), ORDER_TIMEOUT_MILLIS));
        List<PairCopy> unprotected = new ArrayList<>();
        for (PairView pair : context.view.pairs) {
            PairCopy owner = context.failures.findOwner(pair);
            if (owner == null
                    || ownership.isRecovering(pair)
                    || context.migrations.findActiveRecord(pair.getId()) != null) {
                continue;
            }
            long recoveryMillis = estimateRecoveryMillis(owner, context);
            if (recoveryMillis > context.settings.recoveryTargetMillis() / 2) {
                neededNanos.put(pair.getId(), clock.getNanos());
            }
            if (!keepOneStandby(pair, owner)
                    && recoveryMillis > context.settings.recoveryTargetMillis()
                    && !orders.containsKey(pair.getId())) {
                unprotected.add(owner);
            }
        }
        unprotected.sort(Comparator.comparingLong(owner -> -estimateRecoveryMillis(owner, context)));
        unprotected.forEach(this::orderStandby);
    }

    /**
     * Makes the source of a starting migration the pair's standby, if it needs one and has no other. A new standby would
     * take seconds to load the checkpoint and replay the journal.
     */
    void retainSourceIfNeeded(PairCopy owner, int targetPartitionId) {
        PartitionView source = owner.partition;
        boolean hasStandby = owner.pair.copies.stream()
                .anyMatch(copy -> copy.role == PairRole.STANDBY
                        && copy.partition.getId() != targetPartitionId
                        && !copy.partition.member.spare()
                        && context.failures.isRunning(copy.partition));
        long recoveryMillis = estimateRecoveryMillis(owner, context);
        if (!hasStandby
                && recoveryMillis > context.settings.recoveryTargetMillis()
                && canHostStandby(source, owner.pair)) {
            LOG.info(
                    "retaining a migration's source as a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                    owner.pair.getId(),
                    source.getId(),
                    recoveryMillis);
            context.instructions.sendFollow(source, owner.pair);
        }
    }

    /** Returns whether the pair keeps a standby. Once it has caught up, that standby stores the checkpoints. */
    private boolean keepOneStandby(PairView pair, PairCopy owner) {
        boolean needed = !clock.hasElapsed(neededNanos.getOrDefault(pair.getId(), RunClock.NEVER), RETENTION_MILLIS);
        boolean kept = false;
        List<PairCopy> standbys = pair.copies.stream()
                .filter(copy -> copy.isStandby() && context.failures.isRunning(copy.partition))
                .sorted(Comparator.comparing(copy -> copy.role != PairRole.STANDBY))
                .toList();
        for (PairCopy standby : standbys) {
            String cause = !needed ? "recovery is fast without it" : kept ? "duplicate" : getYieldCause(standby);
            if (cause == null) {
                kept = true;
                orders.remove(pair.getId());
                if (standby.role == PairRole.STANDBY) {
                    context.instructions.sendCheckpointDelegation(owner, standby);
                }
            } else if (clock.hasElapsed(standby.roleNanos, MIN_AGE_MILLIS)
                    && context.instructions.sendRelease(standby, clock)) {
                LOG.info(
                        "releasing a standby: pairId={}, partitionId={}, cause={}",
                        pair.getId(),
                        standby.partition.getId(),
                        cause);
            }
        }
        return kept;
    }

    private @Nullable String getYieldCause(PairCopy standby) {
        PartitionView host = standby.partition;
        if (host.member.spare()) {
            return "the partition is a spare";
        }
        if (control.drainingPartitionIds.contains(host.getId())) {
            return "the partition is draining";
        }
        if (host.overload.getOverloadNanos() >= YIELD_OVERLOAD_NANOS) {
            yieldedNanos.put(host.getId(), clock.getNanos());
            return "the partition is overloaded";
        }
        return null;
    }

    private void orderStandby(PairCopy owner) {
        PartitionView host = context.view.partitions.stream()
                .filter(partition -> owner.pair.findCopy(partition) == null && canHostStandby(partition, owner.pair))
                .min(Comparator.comparing((PartitionView partition) ->
                                partition.member.host().equals(owner.partition.member.host()))
                        .thenComparingLong(this::countStandbys)
                        .thenComparingDouble(partition -> partition.overload.getUtilization()))
                .orElse(null);
        if (host != null) {
            LOG.info(
                    "ordering a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                    owner.pair.getId(),
                    host.getId(),
                    estimateRecoveryMillis(owner, context));
            orders.put(owner.pair.getId(), new Order(host, clock.getNanos()));
            context.instructions.sendFollow(host, owner.pair);
        }
    }

    private boolean canHostStandby(PartitionView partition, PairView pair) {
        return context.failures.isReady(partition)
                && !partition.member.spare()
                && !control.drainingPartitionIds.contains(partition.getId())
                && partition.overload.getOverloadNanos() == 0
                && partition.overload.getUtilization()
                        < context.settings.policy().targetUtilization()
                && clock.hasElapsed(yieldedNanos.getOrDefault(partition.getId(), RunClock.NEVER), YIELD_MILLIS)
                && countStandbys(partition) < context.settings.maxStandbyCountPerPartition()
                && partition.getPairs(PairRole.OWNER).stream()
                        .noneMatch(
                                other -> other != pair && other.surge.getState().isHot());
    }

    private long countStandbys(PartitionView partition) {
        return partition.copies.stream().filter(PairCopy::isStandby).count()
                + orders.values().stream()
                        .filter(order -> order.host() == partition)
                        .count();
    }
}
