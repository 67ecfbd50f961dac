package io.beacon.coordinator.migration;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.DutyCycle;
import io.beacon.coordinator.Instructions;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.MigrationPolicy;
import io.beacon.coordinator.policy.PlacementPlan;
import io.beacon.coordinator.takeover.OwnershipReconciler;
import io.beacon.coordinator.takeover.QuarantineDrain;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.RunClock;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the migrations that the policy or an operator asks for, and follows them to their end. The source and the
 * target run a migration by themselves; the driver only infers the result when the source cannot report it.
 */
public final class MigrationDriver {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationDriver.class);

    /** A running source reports each of its migrations with every heartbeat. */
    private static final long REPORT_TIMEOUT_MILLIS = 2_000;

    private final CoordinatorContext context;
    private final ControlState control;
    private final Placements placements;
    private final OwnershipReconciler ownership;
    private final StandbyPlanner standbys;
    private final MigrationLog log;
    private final MigrationPolicy policy;
    private final DutyCycle policyCycle;
    private final MigrationHistoryStore history;
    /** For each migration whose end this leader has not handled yet, when its source was last sent a message. */
    private final TreeMap<Long, Long> sentNanos = new TreeMap<>();

    private final Set<Long> abortingIds = new HashSet<>();
    /** The completed migrations of operators whose move is not durable yet. */
    private final Set<Long> unstoredMoveIds = new HashSet<>();

    private long storedChangeCount;

    public MigrationDriver(
            CoordinatorContext context,
            ControlState control,
            Placements placements,
            OwnershipReconciler ownership,
            StandbyPlanner standbys,
            CoordinatorStore store,
            Map<String, String> records) {
        this.context = context;
        this.control = control;
        this.placements = placements;
        this.ownership = ownership;
        this.standbys = standbys;
        log = context.migrations;
        policy = new MigrationPolicy(
                context.settings.policy(), context.moveBudget, context.evacuations, (partitionId, pairId) -> {
                    PartitionView partition = context.view.findPartition(partitionId);
                    PairView pair = context.view.findPair(pairId);
                    return partition == null || pair == null
                            ? PeerStatus.UNREACHABLE
                            : partition.getJournalStatus(pair);
                });
        policyCycle = new DutyCycle(context.elapsedClock);
        history = new MigrationHistoryStore(store, records);
        for (MigrationRecord migration : history.listMigrations()) {
            log.mergeStoredRecord(migration);
            if (!migration.isFinished()) {
                sentNanos.put(migration.migrationId(), RunClock.NEVER);
            }
        }
    }

    /** Handles the end of each operator's migration that only its source has reported, unless the pair has moved again. */
    private void adoptUnstoredMoves() {
        Map<Integer, MigrationRecord> lastCompletedByPairId = new TreeMap<>();
        log.getRecords().stream()
                .filter(MigrationRecord::isCompleted)
                .forEach(migration -> lastCompletedByPairId.put(migration.pairId(), migration));
        Set<Long> storedIds = history.listMigrations().stream()
                .map(MigrationRecord::migrationId)
                .collect(Collectors.toSet());
        for (MigrationRecord migration : lastCompletedByPairId.values()) {
            if (migration.trigger() == Trigger.OPERATOR && !storedIds.contains(migration.migrationId())) {
                sentNanos.putIfAbsent(migration.migrationId(), RunClock.NEVER);
            }
        }
    }

    public void reconcileMigrations() {
        for (MigrationRecord migration : log.getActiveRecords()) {
            sentNanos.putIfAbsent(migration.migrationId(), RunClock.NEVER);
            superviseMigration(migration);
        }
        sentNanos.keySet().removeIf(this::handleEnd);
        QuarantineDrain quarantineDrain = ownership.placementInputs.quarantineDrain;
        quarantineDrain.updateDrain();

        if (control.policyEnabled || !control.listDrainingPartitionIds().isEmpty() || quarantineDrain.isActive()) {
            policyCycle.runIfDue(this::applyPolicy);
        }
        if (storedChangeCount != log.getChangeCount()) {
            storeHistory();
        }
    }

    /** The order does not wait for the store: a later leader learns of the migration from its source. */
    public MigrationRecord startMigration(PairCopy owner, int targetPartitionId, Trigger trigger, String explanation) {
        PartitionView target = context.view.findPartition(targetPartitionId);
        String missingMemory = target == null ? null : owner.pair.describeMissingMemory(target);
        if (trigger == Trigger.OPERATOR && missingMemory != null) {
            throw new AdminException(
                    AdminException.Kind.CONFLICT,
                    "partition-" + targetPartitionId + " cannot receive pair " + owner.pair.getId() + ": "
                            + missingMemory);
        }
        MigrationRecord migration = new MigrationRecord(
                log.createMigrationId(),
                owner.pair.getId(),
                owner.pair.definition.symbol(),
                owner.partition.getId(),
                targetPartitionId,
                owner.epoch,
                trigger.isAutomatic()
                        || (trigger == Trigger.DRAIN && !ownership.placementInputs.isDraining(owner.partition)),
                trigger,
                explanation,
                trigger == Trigger.SURGE ? findUnansweredSurgeNanos(owner.pair) : 0,
                context.clock.getEpochNanos(),
                Progress.NOT_STARTED);
        log.putRecord(migration);
        sentNanos.put(migration.migrationId(), context.clock.getNanos());
        context.instructions.sendMigrate(owner.partition, migration);
        standbys.retainSourceIfNeeded(owner, targetPartitionId);
        if (trigger == Trigger.OPERATOR) {
            storeHistory(); // The others are stored together, at the end of their round.
        }
        LOG.info(
                "ordering a migration: pairId={}, epoch={}, migrationId={}, source={}, target={}, trigger={}; {}",
                migration.pairId(),
                Epochs.formatEpoch(owner.epoch),
                migration.migrationId(),
                migration.sourcePartitionId(),
                targetPartitionId,
                trigger,
                explanation);
        return migration;
    }

    public void requestAbort(MigrationRecord migration) {
        policy.recordOperatorAbort(migration.pairId(), context.clock.getNanos());
        abortingIds.add(migration.migrationId());
        sentNanos.put(migration.migrationId(), RunClock.NEVER);
        superviseMigration(migration);
    }

    /** An operator's migration is in its cutover, for that operator and for the next leader, until the move is durable. */
    public MigrationRecord hideUnstoredCompletion(MigrationRecord migration) {
        boolean unstored = migration.isCompleted()
                && migration.trigger() == Trigger.OPERATOR
                && (sentNanos.containsKey(migration.migrationId())
                        || unstoredMoveIds.contains(migration.migrationId()));
        return unstored
                ? migration.withProgress(migration.progress().withEnd(MigrationPhase.CUTOVER, "NONE", 0))
                : migration;
    }

    /** Returns the best target for an operator's request, or -1. */
    public int chooseTarget(PairCopy owner) {
        return policy.chooseTarget(
                context.clock.getNanos(), ownership.placementInputs.createPlan(), owner.pair.getId());
    }

    /**
     * Returns when the pair's surge began, or 0 if an earlier migration was the reaction to it or it needed none.
     * Coordinators differ slightly in that time, so the records of other leaders are compared by order, not for
     * equality.
     */
    private long findUnansweredSurgeNanos(PairView pair) {
        long surgeNanos = pair.surge.getThresholdEpochNanos();
        boolean answered = log.getRecords().stream()
                .anyMatch(earlier -> earlier.pairId() == pair.getId()
                        && (earlier.trigger() == Trigger.SURGE || earlier.isCompleted())
                        && earlier.requestEpochNanos() >= surgeNanos);
        return answered || pair.aloneOnSpareEpochNanos >= surgeNanos ? 0 : surgeNanos;
    }

    private void superviseMigration(MigrationRecord migration) {
        PairView pair = context.view.findPair(migration.pairId());
        PartitionView source = context.view.findPartition(migration.sourcePartitionId());
        PartitionView target = context.view.findPartition(migration.targetPartitionId());
        boolean reliable = context.failures.isViewReliable();
        boolean sourceRunning = source != null && context.failures.isRunning(source);
        boolean silent = context.clock.hasElapsed(log.getReportNanos(migration), REPORT_TIMEOUT_MILLIS);
        if (reliable && (!sourceRunning || silent)) {
            inferResult(migration, pair == null ? null : context.failures.findOwner(pair), sourceRunning);
        }
        long lastSentNanos = sentNanos.getOrDefault(migration.migrationId(), RunClock.NEVER);
        if (source == null || !context.clock.hasElapsed(lastSentNanos, Instructions.REPEAT_INTERVAL_MILLIS)) {
            return;
        }
        boolean targetFailed = reliable && (target == null || !context.failures.isRunning(target));
        if (abortingIds.contains(migration.migrationId()) || targetFailed) {
            context.instructions.sendAbort(
                    source, migration, targetFailed ? AbortReason.TARGET_UNREACHABLE : AbortReason.REQUESTED);
            sentNanos.put(migration.migrationId(), context.clock.getNanos());
        } else if (migration.progress().phase() == MigrationPhase.NONE && !silent) {
            context.instructions.sendMigrate(source, migration);
            sentNanos.put(migration.migrationId(), context.clock.getNanos());
        }
    }

    /** Only a handoff yields the next handoff count, so the owner's epoch shows whether the migration completed. */
    private void inferResult(MigrationRecord migration, @Nullable PairCopy owner, boolean sourceRunning) {
        if (owner == null) {
            return;
        }
        boolean completed = owner.epoch == Epochs.getNextHandoffEpoch(migration.sourceEpoch())
                && owner.partition.getId() == migration.targetPartitionId();
        boolean neverStarted = sourceRunning && migration.progress().phase() == MigrationPhase.NONE;
        log.putRecord(migration.withProgress(migration
                .progress()
                .withEnd(
                        completed ? MigrationPhase.COMPLETED : MigrationPhase.ABORTED,
                        completed ? "NONE" : neverStarted ? "NOT_STARTED" : "SOURCE_FAILED",
                        context.clock.getEpochNanos())));
    }

    /** Returns whether the migration has ended. */
    private boolean handleEnd(long migrationId) {
        MigrationRecord migration = log.findRecord(migrationId);
        if (migration != null && !migration.isFinished()) {
            return false;
        }
        boolean abortedByOperator = abortingIds.remove(migrationId);
        if (migration == null) {
            return true;
        }
        LOG.info(
                "migration ended: pairId={}, migrationId={}, phase={}, abortReason={}, durationMillis={}",
                migration.pairId(),
                migrationId,
                migration.progress().phase(),
                migration.progress().abortReason(),
                migration.getDurationNanos() / 1_000_000);
        if (migration.isCompleted() || !abortedByOperator) {
            policy.recordResult(migration, context.clock.getNanos());
        }
        PairView pair = context.view.findPair(migration.pairId());
        PartitionView target = context.view.findPartition(migration.targetPartitionId());
        if (pair != null && target != null && migration.isCompleted() && migration.trigger() == Trigger.OPERATOR) {
            unstoredMoveIds.add(migrationId);
            placements.recordOperatorMove(pair, target, () -> {
                unstoredMoveIds.remove(migrationId);
                storeHistory();
            });
        }
        return true;
    }

    private void storeHistory() {
        adoptUnstoredMoves();
        storedChangeCount = log.getChangeCount();
        history.writeMigrations(
                log.getRecords().stream().map(this::hideUnstoredCompletion).toList());
    }

    private void applyPolicy() {
        PlacementPlan plan = ownership.placementInputs.createPlan();
        for (MigrationPolicy.Decision decision : policy.decideMigrations(
                context.clock.getNanos(),
                plan,
                ownership.placementInputs.listMigrationCandidates(plan),
                control.policyEnabled)) {
            PairView pair = context.view.findPair(decision.pairId());
            PairCopy owner = pair == null ? null : context.failures.findOwner(pair);
            if (owner != null) {
                startMigration(owner, decision.targetPartitionId(), decision.trigger(), decision.explanation());
            }
        }
    }
}
