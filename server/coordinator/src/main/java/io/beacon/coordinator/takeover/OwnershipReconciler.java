package io.beacon.coordinator.takeover;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.DutyCycle;
import io.beacon.coordinator.Instructions;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.detection.CommitStalls;
import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.detection.OwnerFaults;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.migration.PlacementInputs;
import io.beacon.coordinator.migration.Placements;
import io.beacon.coordinator.migration.StandbyPlanner;
import io.beacon.coordinator.policy.PlacementPlan;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives every pair one working owner: it orders takeovers, reassigns those that make no progress, and releases stale
 * owners. Safety never depends on it; a wrong decision costs one takeover.
 */
public final class OwnershipReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipReconciler.class);
    /** Reports of different partitions arrive in any order, so a new owner's may follow the old one's. */
    private static final long REPORT_SKEW_MILLIS = 100;

    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 5;

    /** The recovery of one pair, from the loss of a working owner until there is one again. */
    private static final class Recovery {
        final long startNanos;

        /** The partitions whose takeover of the pair has made no progress. */
        final Set<PartitionView> failedTargets = new HashSet<>();

        @Nullable
        PartitionView target;

        long observedEpoch;
        long orderedNanos;
        long sentNanos;
        long sentMaxGeneration;
        int reassignmentCount;

        Recovery(long startNanos) {
            this.startNanos = startNanos;
        }

        int getDoublingCount() {
            return Math.min(reassignmentCount, MAX_TIMEOUT_DOUBLING_COUNT);
        }
    }

    public final PlacementInputs placementInputs;

    private final CoordinatorContext context;
    private final ControlState control;
    private final Placements placements;
    private final FailureDetector failures;
    private final RunClock clock;

    private final CommitStalls stalls;
    private final OwnerFaults faults;
    private final ClusterStart clusterStart;
    private final DutyCycle dutyCycle;
    private final Map<PairView, Recovery> recoveries = new LinkedHashMap<>();
    private final PairSelector selector;
    private final OptionalTakeovers optionalTakeovers;

    private final SuspectBatches suspectBatches;

    private final Set<PartitionView> roundSuspectedPartitions = new HashSet<>();
    private final Map<PartitionView, Boolean> roundUnconfirmedByOwner = new HashMap<>();
    /** Created for the first takeover of a round. */
    private @Nullable PlacementPlan plan;

    private @Nullable PlacementPlan lastResortPlan;
    private @Nullable MemoryReservations roundReservations;
    private List<PairView> roundPairs = List.of();
    private int roundOrderCount;
    private IntToLongFunction maxGenerationByGroup = group -> 0;

    public OwnershipReconciler(CoordinatorContext context, ControlState control, Placements placements) {
        this.context = context;

        this.control = control;
        this.placements = placements;
        failures = context.failures;
        clock = context.clock;
        dutyCycle = new DutyCycle(context.elapsedClock);
        stalls = context.stalls;
        suspectBatches = new SuspectBatches(clock);
        selector = new PairSelector(context);
        optionalTakeovers = new OptionalTakeovers(context);
        clusterStart = new ClusterStart(context, placements);
        faults = new OwnerFaults(context, control, stalls);
        placementInputs = new PlacementInputs(context, control, placements, recoveries.keySet(), this::findSuccessor);
    }

    public boolean isRecovering(PairView pair) {
        return recoveries.containsKey(pair);
    }

    /** No ordered takeover appends to journal disks whose generation exceeds their value of maxGenerationByGroup. */
    public void reconcileOwners(Predicate<PairView> filter, IntToLongFunction maxGenerationByGroup) {
        this.maxGenerationByGroup = maxGenerationByGroup;

        optionalTakeovers.endEvacuations();
        clusterStart.updateProgress();
        suspectBatches.expireOrders();
        roundOrderCount = 0;
        plan = null;
        lastResortPlan = null;
        roundReservations = null;
        roundSuspectedPartitions.clear();
        roundUnconfirmedByOwner.clear();
        if (failures.isViewReliable()) {
            dutyCycle.runIfDue(() -> {
                roundPairs = selector.selectPairs(optionalTakeovers);
                for (PairView pair : roundPairs) {
                    if (!filter.test(pair) || !reconcilePair(pair)) {
                        context.view.pendingPairs.addPair(pair);
                    }
                }
            });
        }
    }

    /** Chooses a successor for pair, and discards the result. It changes no state outside this object. */
    public void planTakeover(PairView pair) {
        chooseSuccessor(pair, null, Set.of(), new MemoryReservations(context, List.of(pair), this::findSuccessor));
    }

    /** Returns whether the pair needs no further action until one of its reports or verdicts changes. */
    private boolean reconcilePair(PairView pair) {
        if (context.losses.findStopReason(pair) != null) {
            pair.clearLastSize(); // It may describe a book with the lost orders.
            recoveries.remove(pair);
            pair.copies.forEach(copy -> context.instructions.sendRelease(copy, pair.highestEpoch + 1, clock));
            return false;
        }
        PairCopy owner = failures.findOwner(pair);
        Recovery recovery = recoveries.get(pair);
        OwnerFaults.Fault fault = owner == null ? null : faults.findFault(owner);
        boolean needsMove = fault != null && fault.optional();
        boolean working =
                owner != null && (fault == null || (needsMove && !optionalTakeovers.hasMove(owner.partition)));
        // An ordered takeover may already have fenced an owner that has reappeared, so it runs to its end.
        if (owner != null && working && (recovery == null || !isOrderOpen(pair, recovery, owner))) {
            if (recovery != null) {
                finishRecovery(owner, recovery);
            }
            releaseRivals(owner);
            return owner.partition.verdict != Verdict.CUT_OFF_FROM_GATEWAYS
                    && pair.copies.stream()
                            .allMatch(copy -> copy == owner || copy.isStandby() || !failures.isRunning(copy.partition));
        }
        if (recovery == null) {
            recovery = new Recovery(clock.getNanos());
            recoveries.put(pair, recovery);
        }
        if (isTakeoverProgressing(pair, recovery)
                || (owner == null && isOwnerExpected(pair, recovery))
                || (!working && pair.lastOwner != null && isFaultUnconfirmed(pair.lastOwner.partition))) {
            return false;
        }
        suspectBatches.removePair(pair);
        if (working) {
            recovery.target = null;
            return false;
        }
        // An owner that has only stalled becomes the standby, which must remain the first choice.
        if (owner != null && !owner.partition.isPausedOrStarved()) {
            suspectPartition(owner.partition);
        }
        orderTakeover(pair, recovery, owner);
        if (owner != null && needsMove && recovery.target != null) {
            optionalTakeovers.recordTakeover(owner, placements.getHomePartitionId(pair));
        }
        return false;
    }

    private boolean isFaultUnconfirmed(PartitionView owner) {
        return roundUnconfirmedByOwner.computeIfAbsent(owner, context.coordinatorReports::isFaultUnconfirmed);
    }

    private boolean isOrderOpen(PairView pair, Recovery recovery, PairCopy owner) {
        return recovery.target != null
                && recovery.target != owner.partition
                && pair.highestEpoch == recovery.observedEpoch;
    }

    /** Also repeats an order that the target has not confirmed, and cancels a takeover that is stuck. */
    private boolean isTakeoverProgressing(PairView pair, Recovery recovery) {
        int group = pair.definition.journalGroup();
        PairCopy stuck = null;
        for (PairCopy copy : pair.copies) {
            // An ordered takeover is not abandoned for a stall, because two successors would fence each other.
            if (copy.role == PairRole.TAKING_OVER
                    && failures.isRunning(copy.partition)
                    && (copy.partition == recovery.target || !faults.isReplaceable(copy.partition, pair))) {
                // A takeover may wait for the partition's other ones.
                boolean timedOut = hasTimedOut(pair, recovery, copy.partition.takeoverProgressNanos);
                if (!timedOut && !stalls.isSuccessorCutOff(copy.partition, pair, recovery.getDoublingCount())) {
                    if (copy.partition == recovery.target
                            && (!copy.partition.reachesJournal(group)
                                    || recovery.sentMaxGeneration != maxGenerationByGroup.applyAsLong(group))) {
                        repeatOrder(
                                pair,
                                recovery,
                                copy.partition); // It would otherwise expire, or ignore the new history.
                    }
                    return true;
                }
                stuck = stuck == null || copy.partition == recovery.target ? copy : stuck;
            }
        }
        PartitionView target = recovery.target;
        if (target != null
                && failures.isRunning(target)
                && !pair.quarantine.hasFailedOn(target.getId(), recovery.orderedNanos)) {
            if (!hasTimedOut(pair, recovery, recovery.orderedNanos)
                    && !stalls.isSuccessorCutOff(target, pair, recovery.getDoublingCount())) {
                repeatOrder(pair, recovery, target);
                return true;
            }
            LOG.warn("takeover made no progress: pairId={}, partitionId={}", pair.getId(), target.getId());
            suspectPartition(target);
            recovery.failedTargets.add(target);
            recovery.reassignmentCount++;
            if (stuck == null || stuck.partition != target) {
                // The target may have started without reporting it yet, and would fence the next successor.
                context.instructions.sendRelease(target, pair, pair.highestEpoch);
            }
        }
        recovery.target = null;
        if (stuck != null) {
            suspectPartition(stuck.partition);
            recovery.failedTargets.add(stuck.partition);
            context.instructions.sendRelease(stuck, clock);
        }
        return false;
    }

    /** No takeover can finish without a journal quorum, and release 0.4.0 loads a checkpoint without visible progress. */
    private boolean hasTimedOut(PairView pair, Recovery recovery, long progressNanos) {
        if (clusterStart.isFirstPlacement(pair)) {
            return false;
        }
        long timeoutMillis = context.settings.takeoverTimeoutMillis() << recovery.getDoublingCount();
        long loadMillis = pair.lastOwner == null ? 0 : StandbyPlanner.estimateRecoveryMillis(pair.lastOwner, context);
        return clock.hasElapsed(
                Math.max(progressNanos, stalls.getQuorumMissingNanos(pair)), timeoutMillis + loadMillis);
    }

    /** Returns whether an owner should appear without an order: after a handoff, or once the home partition starts. */
    private boolean isOwnerExpected(PairView pair, Recovery recovery) {
        PairCopy lastOwner = pair.lastOwner;
        if (lastOwner != null && !failures.isRunning(lastOwner.partition)) {
            return faults.isServingUnheard(lastOwner.partition);
        }
        MigrationRecord migration = context.migrations.findActiveRecord(pair.getId());
        if (migration != null) {
            PartitionView target = context.view.findPartition(migration.targetPartitionId());
            if (target == null || !failures.isRunning(target) || faults.isReplaceable(target, pair)) {
                return false;
            }
        }
        if (migration != null
                || failures.findRunningCopy(pair, PairRole.SEALED) != null
                || failures.findRunningCopy(pair, PairRole.TARGET) != null) {
            return !clock.hasElapsed(recovery.startNanos, context.settings.handoffTimeoutMillis());
        }
        return !clock.hasElapsed(recovery.startNanos, REPORT_SKEW_MILLIS)
                || (lastOwner == null && clusterStart.isHomeStarting(pair))
                || (pair.highestEpoch == Epochs.NONE && context.view.isUnknownToRegistry(pair));
    }

    private void orderTakeover(PairView pair, Recovery recovery, @Nullable PairCopy stalledOwner) {
        MemoryReservations reservations = Objects.requireNonNullElseGet(
                roundReservations, () -> new MemoryReservations(context, roundPairs, this::findSuccessor));
        roundReservations = reservations;
        PartitionView target = chooseSuccessor(pair, stalledOwner, recovery.failedTargets, reservations);
        if (target == null
                || (!clock.hasElapsed(recovery.startNanos, context.settings.takeoverTimeoutMillis())
                        && faults.hasBetterConnectedSuccessor(target, pair))) {
            return;
        }
        reservations.recordTakeover(pair, target);
        LOG.info(
                "ordering a takeover: pairId={}, epoch={}, partitionId={}, cause={}",
                pair.getId(),
                Epochs.formatEpoch(pair.highestEpoch),
                target.getId(),
                describeCause(pair, stalledOwner));
        recovery.target = target;
        suspectBatches.recordOrder(pair, target);
        recovery.observedEpoch = pair.highestEpoch;
        recovery.orderedNanos = clock.getNanos();
        sendOrder(pair, recovery, target);
        // Batches that double let the partitions start on the busiest pairs while the others are still being placed.
        if (Integer.bitCount(++roundOrderCount) == 1) {
            context.view.partitions.forEach(PartitionView::flushConnection);
        }
    }

    private PlacementPlan selectPlan(boolean lastResort) {
        if (lastResort) {
            lastResortPlan = Objects.requireNonNullElseGet(lastResortPlan, placementInputs::createLastResortPlan);
            return lastResortPlan;
        }
        plan = Objects.requireNonNullElseGet(plan, placementInputs::createTakeoverPlan);
        return plan;
    }

    private @Nullable PartitionView chooseSuccessor(
            PairView pair,
            @Nullable PairCopy stalledOwner,
            Set<PartitionView> failedTargets,
            MemoryReservations reservations) {
        PartitionView reserved = reservations.findReservedPartition(pair);
        boolean reservedIsReady = reserved != null && failures.isReady(reserved);
        boolean lastResort = !reservedIsReady && !faults.hasReadyHost(pair) && failures.hasLastResortOwner(pair);
        PlacementPlan selectedPlan = selectPlan(lastResort);
        boolean suspect = pair.quarantine.isSuspect();
        IntPredicate filter = partitionId -> {
            PartitionView successor = Objects.requireNonNull(context.view.findPartition(partitionId));
            return faults.canTakeOver(successor, pair)
                    && reservations.allowsTakeover(pair, successor)
                    && clusterStart.allowsOwner(successor, pair)
                    && (stalledOwner == null || faults.canSucceed(successor, stalledOwner.partition, pair))
                    && suspectBatches.hasRoom(successor, pair);
        };
        IntPredicate withoutException = filter.and(partitionId -> !pair.quarantine.hasThrownOn(partitionId));
        IntPredicate untried =
                withoutException.and(partitionId -> !failedTargets.contains(context.view.findPartition(partitionId)));
        // An operator may stop a drained partition once it has no copy, so even a suspected one precedes it.
        IntPredicate inService = untried.and(partitionId -> {
            PartitionView successor = Objects.requireNonNull(context.view.findPartition(partitionId));
            return !control.isDraining(successor.member) || pair.findCopy(successor) != null;
        });
        IntPredicate unimpaired = inService.and(partitionId ->
                !stalls.hasImpairedLinks(Objects.requireNonNull(context.view.findPartition(partitionId)), pair));
        int successorId = -1;
        for (IntPredicate candidates : List.of(unimpaired, inService, untried, withoutException, filter)) {
            if (successorId < 0) {
                successorId = selectedPlan.assignSuccessor(pair.getId(), suspect, candidates);
            }
        }
        return successorId < 0 && reserved != null && (reservedIsReady || lastResort) && filter.test(reserved.getId())
                ? reserved
                : context.view.findPartition(successorId);
    }

    /** Makes a partition that runs but cannot commit or load the last choice for a while. */
    private void suspectPartition(PartitionView partition) {
        if (roundSuspectedPartitions.add(partition)) {
            partition.recordSuspicion(clock.getNanos());
            plan = null;
            lastResortPlan = null;
        }
    }

    private void repeatOrder(PairView pair, Recovery recovery, PartitionView target) {
        // A target that has completed no round since the order has not read it yet.
        if (clock.hasElapsed(recovery.sentNanos, Instructions.REPEAT_INTERVAL_MILLIS)
                && target.heartbeats.getSilenceNanos() < clock.getNanos() - recovery.sentNanos) {
            sendOrder(pair, recovery, target);
        }
    }

    private void sendOrder(PairView pair, Recovery recovery, PartitionView target) {
        recovery.sentNanos = clock.getNanos();
        PairCopy copy = pair.findCopy(target);
        if (copy != null && copy.role == PairRole.OWNER) {
            context.instructions.sendRelease(copy, clock);
        }
        // The validity counts from the target's last report, which may be one timeout old.
        long maxDelayNanos = context.failures.getTimeoutNanos() + target.pingResponses.getMeanResponseTimeNanos();
        recovery.sentMaxGeneration = maxGenerationByGroup.applyAsLong(pair.definition.journalGroup());
        context.instructions.sendTakeOver(target, pair, context.losses, recovery.sentMaxGeneration, 2 * maxDelayNanos);
    }

    private String describeCause(PairView pair, @Nullable PairCopy stalledOwner) {
        OwnerFaults.Fault fault = stalledOwner == null ? null : faults.findFault(stalledOwner);
        if (stalledOwner != null && fault != null) {
            return stalledOwner.partition.member.getName() + ": " + fault.description();
        }
        PairCopy lastOwner = pair.lastOwner;
        if (lastOwner == null) {
            return "no partition owns the pair";
        }
        String reason = failures.getUnavailableReason(lastOwner.partition);
        return lastOwner.partition.member.getName() + ": " + (reason == null ? "no longer owns the pair" : reason);
    }

    private @Nullable PartitionView findSuccessor(PairView pair) {
        Recovery recovery = recoveries.get(pair);
        return recovery == null ? null : recovery.target;
    }

    private void finishRecovery(PairCopy owner, Recovery recovery) {
        recoveries.remove(owner.pair);
        suspectBatches.removePair(owner.pair);
        if (recovery.target != null) {
            LOG.info(
                    "pair has an owner: pairId={}, epoch={}, partitionId={}, recoveryMillis={}",
                    owner.pair.getId(),
                    Epochs.formatEpoch(owner.epoch),
                    owner.partition.getId(),
                    (clock.getNanos() - recovery.startNanos) / 1_000_000);
        }
    }

    /** Releases stale owners, and takeovers that the owner has overtaken or that are stuck. */
    private void releaseRivals(PairCopy owner) {
        for (int index = 0; index < owner.pair.copies.size(); index++) {
            PairCopy copy = owner.pair.copies.get(index);
            // After a stall, a former owner finds that it is fenced, and keeps its book as a standby.
            if (copy == owner || !failures.isRunning(copy.partition) || copy.partition.verdict == Verdict.PAUSED) {
                continue;
            }
            // The delay spares a migration's source whose SEALED report is still on its way.
            boolean stale = copy.role == PairRole.OWNER && clock.hasElapsed(owner.roleNanos, REPORT_SKEW_MILLIS);
            boolean superseded = copy.role == PairRole.TAKING_OVER
                    && (copy.roleNanos < owner.roleNanos
                            || clock.hasElapsed(copy.progressNanos, context.settings.takeoverTimeoutMillis()));
            if ((stale || superseded) && context.instructions.sendRelease(copy, clock)) {
                LOG.info(
                        "releasing a stale copy: pairId={}, epoch={}, role={}, partitionId={}",
                        copy.pair.getId(),
                        Epochs.formatEpoch(copy.epoch),
                        copy.role,
                        copy.partition.getId());
            }
        }
    }
}
