package io.beacon.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.runtime.RunClock;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MigrationLogTest {
    @Test
    void shouldKeepTheActiveMigrationsAndOnlyTheNewestFinishedOnes() {
        Progress completed = Progress.NOT_STARTED.withEnd(MigrationPhase.COMPLETED, "NONE", 1);
        List<MigrationRecord> records = new ArrayList<>();
        SimulatedWorld world = new SimulatedWorld(1);
        world.startProcess("coordinator", environment -> {
            MigrationLog log = new MigrationLog(null, new RunClock(environment, Long.MAX_VALUE), 500);
            for (int id = 0; id <= 5_000; id++) {
                Progress progress = id == 0 ? Progress.NOT_STARTED : completed;
                log.putRecord(new MigrationRecord(id, 1, "A", 0, 1, 1, false, Trigger.OPERATOR, "", 0, 0, progress));
            }
            records.addAll(log.getRecords());
        });
        world.runFor(1_000_000);

        assertThat(records)
                .extracting(MigrationRecord::migrationId)
                .hasSize(501)
                .startsWith(0L, 4_501L);
    }
}
