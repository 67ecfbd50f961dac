package io.beacon.bench.run;

import io.beacon.bench.report.RunRecord.ObservedMigration;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects a run's migrations by polling, because the coordinator retains only some. */
final class MigrationMonitor {
    private final AdminClient admin;
    private final Consumer<String> progress;
    private final Set<Long> earlierMigrationIds = new HashSet<>();
    private final Map<Long, ObservedMigration> migrationById = new TreeMap<>();
    private @Nullable ClusterStatus previousStatus;

    MigrationMonitor(AdminClient admin, Consumer<String> progress) {
        this.admin = admin;
        this.progress = progress;
    }

    /** Excludes the migrations that have begun so far. Without a leader, it only warns. */
    void excludeEarlierMigrations() {
        try {
            admin.getMigrations().forEach(record -> earlierMigrationIds.add(record.migrationId()));
        } catch (AdminException e) {
            progress.accept("WARNING: the report may include migrations from before the load: " + e.getMessage());
        }
    }

    /** Has no effect while there is no leader. One thread at a time calls it. */
    void pollMigrations() {
        try {
            ClusterStatus status = admin.getStatus();
            if (!status.leader()) {
                return;
            }
            admin.getMigrations().stream()
                    .filter(record -> !earlierMigrationIds.contains(record.migrationId()))
                    .forEach(this::updateMigration);
            previousStatus = status;
        } catch (AdminException unavailable) {
            // A later poll reads the same history.
        }
    }

    synchronized Set<Long> getActiveMigrationIds() {
        return migrationById.values().stream()
                .map(ObservedMigration::record)
                .filter(record -> !record.isFinished())
                .map(MigrationRecord::migrationId)
                .collect(Collectors.toSet());
    }

    synchronized List<ObservedMigration> listMigrations() {
        return List.copyOf(migrationById.values());
    }

    private synchronized void updateMigration(MigrationRecord record) {
        ObservedMigration previous = migrationById.get(record.migrationId());
        boolean targetWasStandby = previous == null ? wasStandby(record) : previous.targetWasStandby();
        migrationById.put(record.migrationId(), new ObservedMigration(record, targetWasStandby));
        if (record.isFinished() && (previous == null || !previous.record().isFinished())) {
            progress.accept(String.format(
                    Locale.ROOT,
                    "%s migration of %s from partition %d to %d %s after %d ms",
                    record.automatic() ? "Automatic" : "Requested",
                    record.symbol(),
                    record.sourcePartitionId(),
                    record.targetPartitionId(),
                    record.isCompleted()
                            ? "completed"
                            : "aborted (" + record.progress().abortReason() + ")",
                    record.getDurationNanos() / 1_000_000));
        }
    }

    private boolean wasStandby(MigrationRecord record) {
        ClusterStatus.PairStatus pair = previousStatus == null ? null : previousStatus.findPair(record.pairId());
        return pair != null && pair.standbyPartitionId() == record.targetPartitionId();
    }
}
