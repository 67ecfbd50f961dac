package io.beacon.coordinator.migration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.health.Backoff;
import io.beacon.coordinator.policy.PairLoad;
import io.beacon.coordinator.policy.StandbyPlan;
import io.beacon.coordinator.takeover.OwnershipReconciler;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps one standby for each pair that needs one and fits, slowest recovery first, and releases all others. A standby
 * moves by loading a second copy, and then releasing the first.
 */
public final class StandbyPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPlanner.class);
    /** The estimate drops at each checkpoint, so a standby stays until it has been low for this long. */
    private static final long RETENTION_MILLIS = 60_000;
    /** A former owner or target becomes a standby. It stays this long, in case its peer has just failed. */
    private static final long MIN_AGE_MILLIS = 1_000;

    static final long ORDER_TIMEOUT_MILLIS = 1_000;
    /** How long a partition that had to drop a standby receives no other. */
    private static final long YIELD_MILLIS = 10_000;

    /** Surges come in groups, so an empty spare may receive a hot pair for this long after a surge's migration. */
    private static final long SURGE_GROUP_MILLIS = 2_000;

    private final CoordinatorContext context;

    private final OwnershipReconciler ownership;
    private final RunClock clock;
    private final Map<Integer, Long> neededNanosByPairId = new HashMap<>();
    private final Map<Integer, Long> orderedNanosByPairId = new HashMap<>();
    private final Map<Integer, Backoff> movesByPairId = new HashMap<>();
    private final Map<Integer, Long> yieldedNanosByPartitionId = new HashMap<>();

    private final Map<Integer, Long> tradedNanosByPairId = new HashMap<>();
    private final StandbyLoadBudget loadBudget;

    public StandbyPlanner(CoordinatorContext context, OwnershipReconciler ownership) {
        this.context = context;

        this.ownership = ownership;
        clock = context.clock;
        loadBudget = new StandbyLoadBudget(context);
    }

    static long estimateLoadMillis(PairCopy owner, CoordinatorContext context) {
        return owner.sizeBytes * 1_000 / context.settings.checkpointLoadBytesPerSecond();
    }

    /** Returns the time to load the owner's checkpoint and replay the journal after it. */
    public static long estimateRecoveryMillis(PairCopy owner, CoordinatorContext context) {
        return estimateLoadMillis(owner, context)
                + owner.replayWorkCount * 1_000 / context.settings.replayEntriesPerSecond();
    }

    static boolean isLarge(PairCopy owner, CoordinatorContext context) {
        return estimateLoadMillis(owner, context) > PairLoad.MAX_SMALL_LOAD_MILLIS;
    }

    /** Examines auditedPairs, the large pairs, and those of activePairs whose standby may be missing or unsafe. */
    public void reconcileStandbys(Collection<PairView> auditedPairs, List<PairView> activePairs) {
        if (!context.failures.isViewReliable()) {
            return;
        }
        Set<PairView> pairs = new LinkedHashSet<>(auditedPairs);
        for (PartitionView partition : context.view.partitions) {
            partition.index.ownersBySize.descendingSet().stream()
                    .takeWhile(owner -> isLarge(owner, context))
                    .forEach(owner -> pairs.add(owner.pair));
            if (ownership.placementInputs.isDraining(partition) && context.failures.isRunning(partition)) {
                partition.index.standbys.forEach(standby -> pairs.add(standby.pair));
            }
        }
        for (PairView pair : activePairs) {
            if (pair.surge.getRate(clock.getNanos()) > 0) {
                tradedNanosByPairId.put(pair.getId(), clock.getNanos());
            }
            if (!pairs.contains(pair) && !tryKeepSettledStandby(pair)) {
                pairs.add(pair);
            }
        }
        StandbyPlan plan = ownership.placementInputs.createStandbyPlan();
        loadBudget.startRound();
        pairs.stream()
                .filter(pair ->
                        !ownership.isRecovering(pair) && context.migrations.findActiveRecord(pair.getId()) == null)
                .map(context.failures::findOwner)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(owner -> -estimateRecoveryMillis(owner, context)))
                .forEachOrdered(owner -> reconcilePair(owner, plan));
    }

    /**
     * Makes the source of a starting migration the pair's standby, if it needs one and has none outside the target's zone.
     * A new standby would
     * take seconds to load the checkpoint and replay the journal. An overloaded or draining source keeps a large pair
     * until that standby has loaded.
     */
    void retainSourceIfNeeded(PairCopy owner, int targetPartitionId) {
        PartitionView source = owner.partition;
        PartitionView target = context.view.findPartition(targetPartitionId);
        boolean hasStandby = owner.pair.copies.stream()
                .anyMatch(copy -> copy.role == PairRole.STANDBY
                        && copy.partition != target
                        && !(target != null && copy.partition.sharesZoneWith(target))
                        && context.failures.isRunning(copy.partition));
        long recoveryMillis = estimateRecoveryMillis(owner, context);
        if (!hasStandby
                && recoveryMillis >= context.settings.recoveryTargetMillis()
                && context.settings.maxStandbyCountPerPartition() > 0) {
            LOG.info(
                    "retaining a migration's source as a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                    owner.pair.getId(),
                    source.getId(),
                    recoveryMillis);
            context.instructions.sendFollow(source, owner.pair);
        }
    }

    /** Returns true if the pair has one standby, whose placement can wait for the audit. */
    private boolean tryKeepSettledStandby(PairView pair) {
        PairCopy owner = context.failures.findOwner(pair);
        PairCopy standby = context.failures.findRunningCopy(pair, PairRole.STANDBY);
        if (owner == null || standby == null) {
            return context.settings.maxStandbyCountPerPartition() == 0;
        }
        boolean settled = pair.copies.size() == 2
                && !standby.partition.sharesZoneWith(owner.partition)
                && !standby.partition.overload.getThroughput().overloaded()
                && !pair.surge.getState().isHot();
        // The owner of a small pair with a few commands per second stores its rare checkpoints itself.
        if (settled && pair.surge.hasMeasuredBaseline()) {
            context.instructions.sendCheckpointDelegation(owner, standby);
        }
        return settled;
    }

    private void reconcilePair(PairCopy owner, StandbyPlan plan) {
        PairView pair = owner.pair;
        long recoveryMillis = estimateRecoveryMillis(owner, context);
        if (recoveryMillis >= context.settings.recoveryTargetMillis() / 2
                && context.settings.maxStandbyCountPerPartition() > 0) {
            neededNanosByPairId.put(pair.getId(), clock.getNanos());
        }
        PairCopy best = keepBestStandbys(owner, plan);
        if ((best != null && best.role != PairRole.STANDBY)
                || !hasElapsed(orderedNanosByPairId, pair.getId(), ORDER_TIMEOUT_MILLIS)
                || pair.copies.stream().anyMatch(copy -> isFormerOwner(copy, owner))) {
            return;
        }
        boolean yields = best != null && checkYield(best, plan);
        boolean ordered = recoveryMillis >= context.settings.recoveryTargetMillis()
                && (best == null || yields || best.partition.sharesZoneWith(owner.partition) || mayImproveStandby(pair))
                && tryOrderStandby(owner, best, plan);
        if (best != null && yields && !(ordered && plan.isLarge(pair.getId()))) {
            releaseStandby(best, "the partition is draining, or its owners need the time or the memory");
        }
    }

    /** Each move of a standby that could have stayed doubles the delay before the next. */
    private boolean mayImproveStandby(PairView pair) {
        Backoff moves = movesByPairId.get(pair.getId());
        return (moves == null
                        || hasElapsed(orderedNanosByPairId, pair.getId(), moves.getFactor() * ORDER_TIMEOUT_MILLIS))
                && !(pair.surge.getState().isHot() && hasOtherPairSurgedRecently(pair));
    }

    /** A standby's load would then compete with the next snapshot for a spare's network, and be released afterwards. */
    private boolean hasOtherPairSurgedRecently(PairView pair) {
        long startEpochNanos = clock.getEpochNanos() - MILLISECONDS.toNanos(SURGE_GROUP_MILLIS);
        return context.migrations.getNewestRecords(context.settings.policy().maxConcurrentMigrationCount()).stream()
                .anyMatch(migration -> migration.pairId() != pair.getId()
                        && migration.trigger() == MigrationRecord.Trigger.SURGE
                        && migration.requestEpochNanos() > startEpochNanos);
    }

    /** An owner that was replaced during a stall becomes a standby by itself. */
    private boolean isFormerOwner(PairCopy copy, PairCopy owner) {
        return copy != owner && copy.role == PairRole.OWNER && context.failures.isRunning(copy.partition);
    }

    private boolean checkYield(PairCopy standby, StandbyPlan plan) {
        boolean yields = plan.computeRank(standby.pair.getId(), standby.partition.getId()) == StandbyPlan.UNUSABLE_RANK;
        if (yields) {
            yieldedNanosByPartitionId.put(standby.partition.getId(), clock.getNanos());
        }
        return yields;
    }

    /**
     * Keeps the standby with the best rank and returns it. While that one loads, the best loaded one stays too. The loaded
     * standby stores the checkpoints.
     */
    private @Nullable PairCopy keepBestStandbys(PairCopy owner, StandbyPlan plan) {
        int pairId = owner.pair.getId();
        boolean needed = !hasElapsed(neededNanosByPairId, pairId, RETENTION_MILLIS);
        List<PairCopy> standbys = owner.pair.copies.stream()
                .filter(copy -> copy.isStandby() && context.failures.isRunning(copy.partition))
                .sorted(Comparator.comparingInt((PairCopy copy) -> plan.computeRank(pairId, copy.partition.getId()))
                        // The replay of a draining standby's successor can overload its partition, which makes their
                        // ranks equal.
                        .thenComparing(copy -> ownership.placementInputs.isDraining(copy.partition))
                        .thenComparing(copy -> copy.role != PairRole.STANDBY))
                .toList();
        PairCopy best = null;
        boolean loadedKept = false;
        for (PairCopy standby : standbys) {
            if (!needed) {
                releaseStandby(standby, "recovery is fast without it, or standbys are disabled");
            } else if (loadedKept || (best != null && standby.role != PairRole.STANDBY)) {
                releaseStandby(standby, "duplicate");
            } else if (plan.tryEvictStandby(pairId, standby.partition.getId())) {
                releaseStandby(standby, "the partition has too many standbys");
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
            LOG.atLevel(selectLogLevel(standby))
                    .log(
                            "releasing a standby: pairId={}, partitionId={}, cause={}",
                            standby.pair.getId(),
                            standby.partition.getId(),
                            cause);
        }
    }

    private boolean tryOrderStandby(PairCopy owner, @Nullable PairCopy current, StandbyPlan plan) {
        PairView pair = owner.pair;
        PartitionView host = context.view.findPartition(plan.chooseHost(
                pair.getId(),
                !pair.definition.isTradingPair() || !hasElapsed(tradedNanosByPairId, pair.getId(), RETENTION_MILLIS),
                current == null ? -1 : current.partition.getId(),
                partitionId -> hasElapsed(yieldedNanosByPartitionId, partitionId, YIELD_MILLIS)
                        && !pair.quarantine.hasThrownOn(partitionId)));
        if (host != null && loadBudget.tryStartLoad(host, plan.getArrivingCount(host.getId()), owner)) {
            plan.addStandby(pair.getId(), host.getId());
            LOG.atLevel(selectLogLevel(owner))
                    .log(
                            "ordering a standby: pairId={}, partitionId={}, estimatedRecoveryMillis={}",
                            pair.getId(),
                            host.getId(),
                            estimateRecoveryMillis(owner, context));
            orderedNanosByPairId.put(pair.getId(), clock.getNanos());
            if (current != null) {
                long coolDownNanos =
                        MILLISECONDS.toNanos(context.settings.policy().coolDownMillis());
                movesByPairId
                        .computeIfAbsent(pair.getId(), pairId -> new Backoff(coolDownNanos))
                        .recordEvent(clock.getNanos());
            }

            context.instructions.sendFollow(host, pair);
        }
        return host != null;
    }

    /** A zone's loss replaces the standbys of thousands of nearly idle pairs. */
    private Level selectLogLevel(PairCopy copy) {
        return isLarge(copy, context) || copy.pair.surge.hasMeasuredBaseline() ? Level.INFO : Level.DEBUG;
    }

    private boolean hasElapsed(Map<Integer, Long> startNanosByKey, int key, long durationMillis) {
        return clock.hasElapsed(startNanosByKey.getOrDefault(key, RunClock.NEVER), durationMillis);
    }
}
