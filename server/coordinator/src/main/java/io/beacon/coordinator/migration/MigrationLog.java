package io.beacon.coordinator.migration;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.MigrationStatusDecoder;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The active and recent migrations. A source's report wins over a stored record and over the leader's inference. */
public final class MigrationLog {
    private final ClusterView view;
    private final RunClock clock;
    private final int historyCount;
    private final TreeMap<Long, MigrationRecord> records = new TreeMap<>();
    /** For each unfinished migration, when it was added or last reported. */
    private final TreeMap<Long, Long> activeReportNanos = new TreeMap<>();

    private long changeCount;
    private long completedCount;
    private long abortedCount;

    public MigrationLog(ClusterView view, RunClock clock, int historyCount) {
        this.view = view;
        this.clock = clock;
        this.historyCount = historyCount;
    }

    /** Identifiers follow the wall clock, so that they stay unique after the store is restored from an old copy. */
    long createMigrationId() {
        return Math.max(records.isEmpty() ? 1 : records.lastKey() + 1, clock.getEpochNanos() / 1_000_000);
    }

    void putRecord(MigrationRecord migration) {
        MigrationRecord previous = records.put(migration.migrationId(), migration);
        if (previous == null || (migration.isFinished() && !migration.equals(previous))) {
            changeCount++;
        }
        if (migration.isFinished()) {
            if (previous != null && !previous.isFinished()) {
                completedCount += migration.isCompleted() ? 1 : 0;
                abortedCount += migration.isCompleted() ? 0 : 1;
            }
            activeReportNanos.remove(migration.migrationId());
        } else {
            activeReportNanos.put(migration.migrationId(), clock.getNanos());
        }
        Iterator<Long> oldestFirst = records.keySet().iterator();
        while (records.size() > historyCount + activeReportNanos.size()) {
            if (!activeReportNanos.containsKey(oldestFirst.next())) {
                oldestFirst.remove();
            }
        }
    }

    public void applyStatus(MigrationStatusDecoder status) {
        MigrationRecord known = records.get(status.migrationId());
        PairView pair = view.findPair(status.pairId());
        if (known == null) {
            known = new MigrationRecord(
                    status.migrationId(),
                    status.pairId(),
                    pair == null ? "" : pair.definition.symbol(),
                    status.sourcePartitionId(),
                    status.targetPartitionId(),
                    status.epoch(),
                    false,
                    status.requestedByOperator() == BooleanType.TRUE ? Trigger.OPERATOR : Trigger.UNKNOWN,
                    "the source reported it, and no leader stored it",
                    0,
                    0,
                    Progress.NOT_STARTED);
        }
        MigrationRecord updated = known.withProgress(decodeProgress(status));
        if (pair != null
                && updated.isCompleted()
                && !known.isFinished()
                && (pair.lastHandoff == null || pair.lastHandoff.sourceEpoch() < updated.sourceEpoch())) {
            pair.lastHandoff = updated;
            pair.handoffReportNanos = clock.getNanos();
        }
        if (updated.isFinished() || !known.isFinished()) {
            putRecord(updated);
        }
    }

    /** Adds a previous leader's record, which has the intent that a source's report lacks. */
    void mergeStoredRecord(MigrationRecord stored) {
        MigrationRecord known = records.get(stored.migrationId());
        boolean knownIsNewer = known != null && (known.isFinished() || !stored.isFinished());
        putRecord(known != null && knownIsNewer ? stored.withProgress(known.progress()) : stored);
    }

    /** Returns a number that changes when a migration is added or ends. */
    long getChangeCount() {
        return changeCount;
    }

    public long getCompletedCount() {
        return completedCount;
    }

    public long getAbortedCount() {
        return abortedCount;
    }

    public List<MigrationRecord> getNewestRecords(int maxCount) {
        return records.descendingMap().values().stream().limit(maxCount).toList();
    }

    public List<MigrationRecord> getRecords() {
        return new ArrayList<>(records.values());
    }

    public List<MigrationRecord> getActiveRecords() {
        return activeReportNanos.keySet().stream().map(records::get).toList();
    }

    public @Nullable MigrationRecord findRecord(long migrationId) {
        return records.get(migrationId);
    }

    public @Nullable MigrationRecord findActiveRecord(int pairId) {
        for (Map.Entry<Long, Long> active : activeReportNanos.descendingMap().entrySet()) {
            MigrationRecord migration = records.get(active.getKey());
            if (migration != null && migration.pairId() == pairId) {
                return migration;
            }
        }
        return null;
    }

    long getReportNanos(MigrationRecord migration) {
        return activeReportNanos.getOrDefault(migration.migrationId(), RunClock.NEVER);
    }

    private static Progress decodeProgress(MigrationStatusDecoder status) {
        return new Progress(
                status.phase(),
                status.abortReason().name(),
                status.prepareEpochNanos(),
                status.snapshotEpochNanos(),
                status.catchUpEpochNanos(),
                status.cutoverEpochNanos(),
                status.endEpochNanos(),
                status.restingOrderCount(),
                status.intakePerSecond(),
                status.snapshotBytes(),
                status.snapshotMaxPauseNanos(),
                status.lagEntryCount(),
                status.replayPerSecond(),
                status.throttlePerSecond(),
                status.throttled() == BooleanType.TRUE);
    }
}
