package io.beacon.coordinator.migration;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.detection.Verdict;
import io.beacon.coordinator.policy.PairLoad;
import io.beacon.coordinator.policy.PairLoad.CopyState;
import io.beacon.coordinator.policy.PartitionLoad;
import io.beacon.coordinator.policy.PlacementPlan;
import io.beacon.coordinator.takeover.QuarantineDrain;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Converts the coordinator's view to a {@link PlacementPlan}. */
public final class PlacementInputs {

    final QuarantineDrain quarantineDrain;

    private final CoordinatorContext context;
    private final ControlState control;
    private final Placements placements;
    private final Predicate<PairView> isRecovering;
    private final Function<PairView, @Nullable PartitionView> findSuccessor;

    /** findSuccessor returns the partition that was ordered to take a pair over. */
    public PlacementInputs(
            CoordinatorContext context,
            ControlState control,
            Placements placements,
            Predicate<PairView> isRecovering,
            Function<PairView, @Nullable PartitionView> findSuccessor) {
        this.context = context;
        this.control = control;
        this.placements = placements;
        this.isRecovering = isRecovering;
        this.findSuccessor = findSuccessor;
        quarantineDrain = new QuarantineDrain(context, control);
    }

    /** A takeover's order is repeated, so its partition need not know the pair yet. */
    public PlacementPlan createTakeoverPlan() {
        return createPlan(context.failures::isReady);
    }

    public PlacementPlan createLastResortPlan() {
        return createPlan(context.failures::isLastResort);
    }

    PlacementPlan createPlan() {
        return createPlan(partition -> context.failures.isReady(partition)
                && partition.verdict == Verdict.HEALTHY
                && partition.catalogVersion >= context.view.getCatalog().version());
    }

    private PlacementPlan createPlan(Predicate<PartitionView> isCandidate) {
        return new PlacementPlan(
                context.settings.policy(),
                context.view.partitions.stream()
                        .filter(context.failures::isRunning)
                        .map(partition -> createPartitionLoad(partition, isCandidate.test(partition)))
                        .toList(),
                context.view.pairs.stream().map(this::createPairLoad).toList());
    }

    private PartitionLoad createPartitionLoad(PartitionView partition, boolean ready) {
        long nowNanos = context.clock.getNanos();
        long unloadedBytes = computeUnloadedBytes(partition);
        return new PartitionLoad(
                partition.getId(),
                partition.member.host(),
                partition.member.spare(),
                control.drainingPartitionIds.contains(partition.getId()) || quarantineDrain.isDraining(partition),
                ready ? nowNanos - partition.readyNanos : -1,
                partition.getRemainingSuspicionNanos(nowNanos),
                partition.pingResponses.getMeanResponseTimeNanos(),
                partition.availableBytes - unloadedBytes,
                partition.ownerAvailableBytes - unloadedBytes,
                partition.overload.getThroughput());
    }

    /** A partition's report charges a takeover only for what it has loaded so far. */
    private static long computeUnloadedBytes(PartitionView partition) {
        return partition.copies.stream()
                .filter(copy -> copy.role == PairRole.TAKING_OVER)
                .mapToLong(copy -> Math.max(0, copy.pair.getRequiredBytes() - copy.requiredBytes))
                .sum();
    }

    private PairLoad createPairLoad(PairView pair) {
        PairCopy owner = isRecovering.test(pair) ? null : context.failures.findOwner(pair);
        // An idle pair has a minimal demand, so that a hot pair prefers an empty partition to one with idle pairs.
        long minDemand = pair.definition.isTradingPair() ? 1 : 0;
        return new PairLoad(
                pair.getId(),
                owner == null ? -1 : owner.partition.getId(),
                placements.getHomePartitionId(pair),
                findTargetPartitionId(pair, owner),
                getCopyStates(pair, owner),
                pair.quarantine::isPartitionAllowed,
                owner != null && placements.isPinned(owner),
                pair.surge.getState(),
                Math.max(pair.surge.getDemand(), minDemand),
                Math.max(pair.surge.getExpectedDemand(), minDemand),
                pair.surge.getThresholdRate(),
                pair.getRequiredBytes(),
                pair.getSizeBytes(),
                owner != null && owner.outOfMemory,
                pair.lastOwner == null ? 0 : StandbyPlanner.estimateLoadMillis(pair.lastOwner, context),
                pair.surge.getCoolNanos());
    }

    /** A pair between two owners counts as arriving at the next one, so that a spare stays reserved for it. */
    private int findTargetPartitionId(PairView pair, @Nullable PairCopy owner) {
        PartitionView successor = findSuccessor.apply(pair);
        if (successor != null) {
            return successor.getId();
        }
        MigrationRecord migration = context.migrations.findActiveRecord(pair.getId());
        if (migration != null) {
            return migration.targetPartitionId();
        }
        return owner != null
                ? -1
                : pair.copies.stream()
                        .filter(copy -> !copy.isStandby() && context.failures.isRunning(copy.partition))
                        .max(Comparator.comparing(copy -> copy != pair.lastOwner))
                        .map(copy -> copy.partition.getId())
                        .orElse(-1);
    }

    private Map<Integer, CopyState> getCopyStates(PairView pair, @Nullable PairCopy owner) {
        if (owner != null && pair.copies.size() == 1) {
            return Map.of();
        }
        Map<Integer, CopyState> states = new TreeMap<>();
        for (PairCopy copy : pair.copies) {
            if (copy != owner) {
                states.put(copy.partition.getId(), getCopyState(copy));
            }
        }
        return states;
    }

    private static CopyState getCopyState(PairCopy copy) {
        return switch (copy.role) {
            case SEALED, TAKING_OVER -> CopyState.HANDOFF;
            case TARGET -> copy.appliedSequence > 0 ? CopyState.HANDOFF : CopyState.LOADING_TARGET;
            case STANDBY -> CopyState.STANDBY;
            default -> CopyState.LOADING_STANDBY;
        };
    }
}
