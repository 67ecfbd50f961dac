package io.beacon.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.coordinator.ScriptedCluster;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.store.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MigrationHistoryStoreTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldRewriteAtMostTwoPagesForEachMigrationOfAFullHistory() {
        runMigrations(620);
        Map<String, String> previousRecords = cluster.ensemble.copyRecords();
        runMigrations(1);
        Map<String, String> changedRecords = new HashMap<>(cluster.ensemble.copyRecords());
        previousRecords.forEach(changedRecords::remove);

        assertThat(parseMigrations(changedRecords).size()).isBetween(1, 200);
        assertRestartKeepsHistory(500);
    }

    @Test
    void shouldSplitTheSingleRecordOfAnEarlierRelease() {
        runMigrations(250);
        Map<String, String> records = new HashMap<>();
        MigrationRecord.History history = new MigrationRecord.History(cluster.callAdmin(AdminService::getMigrations));
        new StoredRecord((key, value, onWritten) -> records.put(key, value), "migrations", () -> history)
                .writeDocument();
        cluster.restartMembers(Role.COORDINATOR);
        cluster.ensemble.restoreRecords(records);
        cluster.waitUntilReady();
        runMigrations(1);

        assertThat(cluster.ensemble.copyRecords()).containsKeys("migrations-1", "migrations-2");
        assertRestartKeepsHistory(251);
    }

    private void assertRestartKeepsHistory(int expectedCount) {
        List<MigrationRecord> expected = cluster.callAdmin(AdminService::getMigrations);
        assertThat(parseMigrations(cluster.ensemble.copyRecords())).hasSize(expectedCount);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        assertThat(cluster.callAdmin(AdminService::getMigrations)).isEqualTo(expected);
    }

    private void runMigrations(int migrationCount) {
        for (int index = 0; index < migrationCount; index++) {
            int targetId = cluster.getOwnerId(1) == 0 ? 1 : 0;
            long migrationId =
                    cluster.callAdmin(admin -> admin.migratePair(1, targetId)).migrationId();
            cluster.waitUntil(
                    "the end of the migration", () -> cluster.callAdmin(admin -> admin.getMigration(migrationId))
                            .isFinished());
            cluster.runMillis(100);
        }
    }

    private static List<MigrationRecord> parseMigrations(Map<String, String> records) {
        List<MigrationRecord> migrations = new ArrayList<>();
        for (String key : records.keySet()) {
            if (key.startsWith("migrations")) {
                migrations.addAll(StoredRecord.parseRecord(records, key, MigrationRecord.History.class)
                        .migrations());
            }
        }
        return migrations;
    }
}
