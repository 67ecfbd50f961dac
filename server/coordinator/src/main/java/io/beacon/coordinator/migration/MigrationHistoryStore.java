package io.beacon.coordinator.migration;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.History;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.runtime.RecordStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Stores the migration history in pages, and rewrites only those that change. Each ZooKeeper member keeps its last 500
 * writes in its heap, so the size of a write must not grow with the history.
 */
final class MigrationHistoryStore {
    private static final int MIGRATIONS_PER_PAGE = 100;

    private final class Page {
        final StoredRecord record;
        List<MigrationRecord> migrations;

        Page(List<MigrationRecord> storedMigrations) {
            migrations = storedMigrations;
            record = new StoredRecord(store, formatKey(pages.size()), () -> new History(migrations));
        }
    }

    private final RecordStore store;
    private final List<Page> pages = new ArrayList<>();

    MigrationHistoryStore(RecordStore store, Map<String, String> records) {
        this.store = store;
        while (records.containsKey(formatKey(pages.size()))) {
            History stored = StoredRecord.parseRecord(records, formatKey(pages.size()), History.class);
            pages.add(new Page(Objects.requireNonNull(stored).migrations()));
        }
    }

    List<MigrationRecord> listMigrations() {
        return pages.stream().flatMap(page -> page.migrations.stream()).toList();
    }

    /** A stored migration stays in its page, and a new one goes to the first page that is not full. */
    void writeMigrations(List<MigrationRecord> migrations) {
        Map<Long, MigrationRecord> unassignedById = new TreeMap<>();
        migrations.forEach(migration -> unassignedById.put(migration.migrationId(), migration));
        while (pages.size() * MIGRATIONS_PER_PAGE < migrations.size()) {
            pages.add(new Page(List.of()));
        }
        List<List<MigrationRecord>> contents = new ArrayList<>();
        pages.forEach(page -> contents.add(takeStoredMigrations(page, unassignedById)));
        Iterator<MigrationRecord> unassigned = unassignedById.values().iterator();
        for (int index = 0; index < pages.size(); index++) {
            List<MigrationRecord> content = contents.get(index);
            while (content.size() < MIGRATIONS_PER_PAGE && unassigned.hasNext()) {
                content.add(unassigned.next());
            }
            Page page = pages.get(index);
            if (!content.equals(page.migrations)) {
                page.migrations = content;
                page.record.writeDocument();
            }
        }
    }

    /** Releases up to 0.2.0 stored the whole history in the first page, whose excess stays unassigned. */
    private static List<MigrationRecord> takeStoredMigrations(Page page, Map<Long, MigrationRecord> unassignedById) {
        List<MigrationRecord> content = new ArrayList<>();
        for (MigrationRecord stored : page.migrations) {
            if (content.size() < MIGRATIONS_PER_PAGE && unassignedById.containsKey(stored.migrationId())) {
                content.add(unassignedById.remove(stored.migrationId()));
            }
        }
        return content;
    }

    private static String formatKey(int pageIndex) {
        return pageIndex == 0 ? "migrations" : "migrations-" + pageIndex;
    }
}
