package io.beacon.coordinator.migration;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.health.MemberHealth;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.policy.PairLoad;
import io.beacon.coordinator.policy.PairLoad.CopyState;
import io.beacon.coordinator.policy.PartitionLoad;
import io.beacon.coordinator.policy.PlacementPlan;
import io.beacon.coordinator.policy.StandbyPlan;
import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.coordinator.takeover.QuarantineDrain;
import io.beacon.coordinator.view.CopyIndex;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.PairRole;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the coordinator's view to a {@link PlacementPlan}. */
public final class PlacementInputs {

    /** A round starts few migrations, so it considers only the smallest idle pairs of a partition. */
    private static final int MAX_IDLE_CANDIDATE_COUNT = 64;

    /** Standbys leave memory for the largest of this many pairs of each partition that lacks a copy there. */
    private static final int MAX_LARGEST_PAIR_COUNT = 16;

    final QuarantineDrain quarantineDrain;

    private final CoordinatorContext context;
    private final ControlState control;
    private final Placements placements;
    private final Collection<PairView> recoveringPairs;
    private final Function<PairView, @Nullable PartitionView> findSuccessor;

    /** recoveringPairs is a live set. findSuccessor returns the partition that was ordered to take a pair over. */
    public PlacementInputs(
            CoordinatorContext context,
            ControlState control,
            Placements placements,
            Collection<PairView> recoveringPairs,
            Function<PairView, @Nullable PartitionView> findSuccessor) {
        this.context = context;
        this.control = control;
        this.placements = placements;
        this.recoveringPairs = recoveringPairs;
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
        PlacementPlan plan = new PlacementPlan(
                context.settings.policy(),
                context.view.partitions.stream()
                        .filter(context.failures::isRunning)
                        .map(partition -> createPartitionLoad(partition, isCandidate.test(partition)))
                        .toList(),
                pairId -> createPairLoad(Objects.requireNonNull(context.view.findPair(pairId))));
        Stream.concat(
                        recoveringPairs.stream().map(PairView::getId),
                        context.migrations.getActiveRecords().stream().map(MigrationRecord::pairId))
                .filter(pairId -> context.view.findPair(pairId) != null)
                .distinct()
                .forEach(plan::addActiveMove);
        return plan;
    }

    StandbyPlan createStandbyPlan() {
        PlacementPlan plan = createPlan();
        return new StandbyPlan(
                plan,
                listPairs(plan, partition -> partition.index.loadingStandbys.stream()),
                listPairs(plan, partition -> partition.index.ownersBySize.descendingSet().stream()
                        .limit(MAX_LARGEST_PAIR_COUNT)),
                this::countStandbys,
                context.settings.maxStandbyCountPerPartition(),
                TimeUnit.MILLISECONDS.toNanos(context.settings.policy().coolDownMillis()));
    }

    private StandbyPlan.StandbyCounts countStandbys(int partitionId) {
        StandbyPlan.StandbyCounts counts = new StandbyPlan.StandbyCounts();
        for (PairCopy standby : Objects.requireNonNull(context.view.findPartition(partitionId)).index.standbys) {
            PairCopy owner = standby.pair.lastOwner;
            if (owner != null) {
                counts.addStandby(owner.partition.getId(), StandbyPlanner.isLarge(owner, context));
            }
        }
        return counts;
    }

    /** Returns the pairs that may have a trigger. An idle pair has one only on a draining partition or on a spare. */
    List<PairLoad> listMigrationCandidates(PlacementPlan plan) {
        return listPairs(plan, partition -> {
            boolean draining = isDraining(partition);
            if (!draining && partition.health.getState() == MemberHealth.State.DELAYING) {
                return partition.index.streamTradingOwners(context.clock.getNanos());
            }
            boolean overloaded = partition.overload.getThroughput().overloaded();
            return Stream.concat(
                    partition.index.active.stream()
                            .filter(copy -> copy.isLatestOwner() && (draining || overloaded || hasOwnTrigger(copy))),
                    partition.index.ownersBySize.stream()
                            .limit(draining || partition.member.spare() ? MAX_IDLE_CANDIDATE_COUNT : 0));
        });
    }

    private boolean hasOwnTrigger(PairCopy owner) {
        return owner.outOfMemory
                || owner.pair.surge.getState().isHot()
                || ((owner.pair.surge.hasMeasuredBaseline() || context.evacuations.isReturning(owner.pair.getId()))
                        && owner.partition.getId() != placements.getHomePartitionId(owner.pair));
    }

    private List<PairLoad> listPairs(PlacementPlan plan, Function<PartitionView, Stream<PairCopy>> selectCopies) {
        return context.view.partitions.stream()
                .flatMap(selectCopies)
                .map(copy -> copy.pair)
                .distinct()
                .map(pair -> plan.getPair(pair.getId()))
                .toList();
    }

    boolean isDraining(PartitionView partition) {
        return control.isDraining(partition.member) || quarantineDrain.isDraining(partition);
    }

    private PartitionLoad createPartitionLoad(PartitionView partition, boolean ready) {
        long nowNanos = context.clock.getNanos();
        long unloadedBytes = computeUnloadedBytes(partition);
        return new PartitionLoad(
                partition.getId(),
                partition.member.host(),
                partition.zone,
                partition.member.spare(),
                isDraining(partition),
                partition.health.getState(),
                ready ? nowNanos - partition.readyNanos : -1,
                partition.getRemainingSuspicionNanos(nowNanos),
                partition.pingResponses.getMeanResponseTimeNanos(),
                partition.availableBytes - unloadedBytes,
                partition.ownerAvailableBytes - unloadedBytes,
                computeOccupancy(partition),
                partition.overload.getThroughput());
    }

    private PartitionLoad.Occupancy computeOccupancy(PartitionView partition) {
        CopyIndex index = partition.index;
        PairView registry = context.view.findPair(Records.SESSION_REGISTRY_PAIR_ID);
        PairCopy registryCopy = registry == null ? null : registry.findCopy(partition);
        long demand = (long) index.ownersBySize.size()
                - (registryCopy != null && registryCopy.role == PairRole.OWNER ? 1 : 0);
        long expectedDemand = demand;
        long largestSurgeDemand = 0;
        int hotPairCount = 0;
        for (PairCopy copy : index.active) {
            if (copy.isLatestOwner()) {
                SurgeDetector surge = copy.pair.surge;
                demand += surge.getDemand();
                expectedDemand += surge.getExpectedDemand();
                hotPairCount += surge.getState().isHot() ? 1 : 0;
                if (surge.getState() == SurgeDetector.State.SURGING && !placements.isPinned(copy)) {
                    largestSurgeDemand = Math.max(largestSurgeDemand, surge.getDemand());
                }
            }
        }
        return new PartitionLoad.Occupancy(
                index.ownersBySize.size(),
                hotPairCount,
                index.standbys.size(),
                demand,
                expectedDemand,
                largestSurgeDemand,
                index.getLargestOwnedBytes(),
                index.getHeadroomBytes());
    }

    /** A partition's report charges a takeover only for what it has loaded so far. */
    private static long computeUnloadedBytes(PartitionView partition) {
        return partition.index.transitional.stream()
                .filter(copy -> copy.role == PairRole.TAKING_OVER)
                .mapToLong(copy -> Math.max(0, copy.pair.getRequiredBytes() - copy.requiredBytes))
                .sum();
    }

    private PairLoad createPairLoad(PairView pair) {
        PairCopy owner = recoveringPairs.contains(pair) ? null : context.failures.findOwner(pair);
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
                pair.surge.getDemand() + minDemand,
                pair.surge.getExpectedDemand() + minDemand,
                pair.surge.hasMeasuredBaseline()
                        ? Math.min(pair.surge.getBaselineRate(), (double) pair.surge.getDemand())
                        : 0,
                pair.surge.getThresholdRate(),
                owner == null && isRegistryWithoutMemory(pair) ? 0 : pair.getRequiredBytes(),
                pair.getSizeBytes(),
                owner != null && owner.outOfMemory,
                pair.lastOwner == null ? 0 : StandbyPlanner.estimateLoadMillis(pair.lastOwner, context),
                pair.surge.getStateNanos(context.clock.getNanos()));
    }

    /** A partition with a full heap reports no memory, but accepts the session registry, which every login needs. */
    private boolean isRegistryWithoutMemory(PairView pair) {
        return pair.getId() == Records.SESSION_REGISTRY_PAIR_ID
                && context.view.partitions.stream()
                        .filter(context.failures::isReady)
                        .allMatch(partition -> pair.describeMissingMemory(partition) != null);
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
        if (owner != null) {
            return -1;
        }
        // A source may report a handoff before the target has reported any change of its standby.
        for (MigrationRecord recent :
                context.migrations.getNewestRecords(context.settings.policy().maxConcurrentMigrationCount())) {
            if (recent.pairId() == pair.getId()
                    && recent.isCompleted()
                    && pair.highestEpoch <= Epochs.getNextHandoffEpoch(recent.sourceEpoch())) {
                return recent.targetPartitionId();
            }
        }
        return pair.copies.stream()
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
