package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.MigrationRecord;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What the console needs of the migrations that a large drain displaces from the history. */
final class RecentMigrations {
    private static final int MAX_RECORD_COUNT_PER_TRIGGER = 5;
    private static final long WINDOW_SECONDS = 600;

    private final Map<MigrationRecord.Trigger, Deque<MigrationRecord>> recordsByTrigger =
            new EnumMap<>(MigrationRecord.Trigger.class);
    private final NavigableMap<Long, Integer> countsByEndSecond = new TreeMap<>();
    private Set<Long> previousIds = Set.of();

    /** Adds the finished migrations of history that the previous sample lacked. */
    void addSample(long nowEpochNanos, Collection<MigrationRecord> history) {
        Set<Long> finishedIds = new HashSet<>();
        for (MigrationRecord migration : history) {
            if (migration.isFinished()) {
                finishedIds.add(migration.migrationId());
                if (!previousIds.contains(migration.migrationId())) {
                    addMigration(migration);
                }
            }
        }
        previousIds = finishedIds;
        countsByEndSecond
                .headMap(TimeUnit.NANOSECONDS.toSeconds(nowEpochNanos) - WINDOW_SECONDS)
                .clear();
    }

    /** Returns how many migrations have ended within the window. */
    int getMigrationCount() {
        return countsByEndSecond.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Returns newestRecords, followed by the last few of each trigger that it lacks. */
    List<MigrationRecord> appendOlderRecords(List<MigrationRecord> newestRecords) {
        Set<Long> listedIds = new HashSet<>();
        Stream<MigrationRecord> olderRecords = recordsByTrigger.values().stream()
                .flatMap(Deque::stream)
                .sorted(Comparator.comparingLong(
                        migration -> -migration.progress().endEpochNanos()));
        return Stream.concat(newestRecords.stream(), olderRecords)
                .filter(migration -> listedIds.add(migration.migrationId()))
                .toList();
    }

    private void addMigration(MigrationRecord migration) {
        countsByEndSecond.merge(
                TimeUnit.NANOSECONDS.toSeconds(migration.progress().endEpochNanos()), 1, Integer::sum);
        Deque<MigrationRecord> records =
                recordsByTrigger.computeIfAbsent(migration.trigger(), trigger -> new ArrayDeque<>());
        records.addLast(migration);
        if (records.size() > MAX_RECORD_COUNT_PER_TRIGGER) {
            records.removeFirst();
        }
    }
}
