package io.beacon.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.admin.Overview.Failover;
import io.beacon.coordinator.admin.Overview.Outage;
import io.beacon.coordinator.admin.Overview.Takeover;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IncidentLogTest {
    private final IncidentLog incidents = new IncidentLog();
    private final OutageLog log = incidents.outages;

    @Test
    void shouldRecordEachPairFromItsFirstSampleUntilItTrades() {
        addSample(1000, Map.of("A", "no quorum"));
        addSample(2000, Map.of("A", "no quorum", "B", "no owner"));
        assertThat(log.listOutages()).containsExactly(new Outage(1000, false, 0, 1, List.of("A"), "no quorum"));
        addSample(3000, Map.of("B", "no owner"));
        assertThat(log.listOutages())
                .containsExactly(
                        new Outage(1000, false, 3000, 1, List.of("A"), "no quorum"),
                        new Outage(2000, true, 0, 1, List.of("B"), "no owner"));
        addSample(4000, Map.of());
        addSample(5000, Map.of());
        assertThat(log.listOutages())
                .containsExactly(
                        new Outage(1000, false, 3000, 1, List.of("A"), "no quorum"),
                        new Outage(2000, true, 4000, 1, List.of("B"), "no owner"));
    }

    @Test
    void shouldNotRecordCutoversOfDifferentPairsAsAnOutage() {
        addSample(1000, Map.of("A", "in cutover"));
        addSample(2000, Map.of("B", "in cutover"));
        assertThat(log.listOutages()).isEmpty();
    }

    @Test
    void shouldKeepOnlyTheNewestOutages() {
        for (int second = 0; second < 300; second++) {
            addSample(second, second % 3 == 2 ? Map.of() : Map.of("A", "no owner"));
        }
        assertThat(log.listOutages())
                .hasSize(OutageLog.MAX_OUTAGE_COUNT)
                .endsWith(new Outage(297, true, 299, 1, List.of("A"), "no owner"));
    }

    @Test
    void shouldKeepEachTakeoverOfAPairOnce() {
        Takeover first = new Takeover(1, "A", 0, 1, 1000);
        Takeover second = new Takeover(1, "A", 1, 2, 9000);
        List.of(first, first, second, second).forEach(incidents::addTakeover);
        assertThat(incidents.listTakeovers()).containsExactly(first, second);
    }

    @Test
    void shouldKeepAFailoverThatTheTakeoversOfAnotherFollow() {
        incidents.addTakeover(new Takeover(1, "A", 0, 2, 1000));
        for (int pairId = 2; pairId <= 1501; pairId++) {
            incidents.addTakeover(new Takeover(pairId, "P" + pairId, 1, 2 + pairId % 2, 2000));
        }

        assertThat(incidents.failovers.listFailovers())
                .containsExactly(
                        new Failover(2000, 1, List.of(2, 3), 1500, List.of("P2", "P3", "P4")),
                        new Failover(1000, 0, List.of(2), 1, List.of("A")));
    }

    @Test
    void shouldCountEveryMigrationOfADrainAndKeepAnEarlierSurge() {
        List<MigrationRecord> history = LongStream.rangeClosed(0, 1500)
                .mapToObj(id -> createMigration(id, id == 0 ? Trigger.SURGE : Trigger.DRAIN))
                .toList();

        incidents.migrations.addSample(0, history.subList(0, 1000));
        incidents.migrations.addSample(0, history.subList(501, 1501));

        assertThat(incidents.migrations.getMigrationCount()).isEqualTo(1501);
        assertThat(incidents.migrations.appendOlderRecords(history.subList(1451, 1501)))
                .hasSize(51)
                .endsWith(history.get(0));
        incidents.migrations.addSample(601_000_000_000L, history.subList(501, 1501));
        assertThat(incidents.migrations.getMigrationCount()).isZero();
    }

    private void addSample(long epochMillis, Map<String, String> reasonsBySymbol) {
        log.addSample(epochMillis, reasonsBySymbol, Set.of("A", "B"));
    }

    private static MigrationRecord createMigration(long migrationId, Trigger trigger) {
        MigrationRecord.Progress progress = new MigrationRecord.Progress(
                MigrationPhase.COMPLETED, "NONE", 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, false);
        return new MigrationRecord(migrationId, 1, "A", 0, 1, 1, true, trigger, "", 0, 1, progress);
    }
}
