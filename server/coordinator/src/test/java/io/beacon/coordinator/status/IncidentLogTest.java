package io.beacon.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.Overview.Outage;
import io.beacon.coordinator.admin.Overview.Takeover;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IncidentLogTest {
    private final IncidentLog incidents = new IncidentLog();
    private final OutageLog log = incidents.outages;

    @Test
    void shouldRecordAnOutageFromItsFirstSampleUntilEveryPairTrades() {
        log.addSample(1000, Map.of("A", "no quorum"));
        log.addSample(2000, Map.of("A", "no quorum", "B", "no owner"));
        assertThat(log.listOutages()).containsExactly(new Outage(1000, 0, 1, List.of("A"), "no quorum"));
        log.addSample(3000, Map.of("B", "no owner"));
        log.addSample(4000, Map.of());
        log.addSample(5000, Map.of());
        assertThat(log.listOutages()).containsExactly(new Outage(1000, 4000, 2, List.of("A"), "no quorum; no owner"));
    }

    @Test
    void shouldNotRecordCutoversOfDifferentPairsAsAnOutage() {
        log.addSample(1000, Map.of("A", "in cutover"));
        log.addSample(2000, Map.of("B", "in cutover"));
        assertThat(log.listOutages()).isEmpty();
    }

    @Test
    void shouldKeepOnlyTheNewestOutages() {
        for (int second = 0; second < 300; second++) {
            log.addSample(second, second % 3 == 2 ? Map.of() : Map.of("A", "no owner"));
        }
        assertThat(log.listOutages())
                .hasSize(OutageLog.MAX_OUTAGE_COUNT)
                .endsWith(new Outage(297, 299, 1, List.of("A"), "no owner"));
    }

    @Test
    void shouldKeepEachTakeoverOfAPairOnce() {
        Takeover first = new Takeover(1, "A", 0, 1, 1000);
        Takeover second = new Takeover(1, "A", 1, 2, 9000);
        List.of(first, first, second, second).forEach(incidents::addTakeover);
        assertThat(incidents.listTakeovers()).containsExactly(first, second);
    }
}
