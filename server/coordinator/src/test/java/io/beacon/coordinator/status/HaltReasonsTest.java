package io.beacon.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.Overview.Outage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HaltReasonsTest {
    private static final String HALT = "trading is halted";
    private static final String AUCTION = "an auction is collecting orders";
    private static final Set<String> SYMBOLS = Set.of("A", "B");

    private final IncidentLog incidents = new IncidentLog();

    @Test
    void shouldGiveEachPairOnlyItsOwnReason() {
        for (OutageLog log : List.of(incidents.halts, incidents.outages)) {
            log.addSample(0, Map.of(), SYMBOLS);
            log.addSample(1000, Map.of("A", HALT, "B", AUCTION), SYMBOLS);
            log.addSample(2000, Map.of("A", HALT, "B", AUCTION), SYMBOLS);

            assertThat(log.listOutages()).hasSize(2);
            assertThat(log.listPairOutages("A")).containsExactly(new Outage(1000, true, 0, 1, List.of("A"), HALT));
            assertThat(log.listPairOutages("B")).containsExactly(new Outage(1000, true, 0, 1, List.of("B"), AUCTION));
        }
    }

    @Test
    void shouldEndAHaltWhenAnAuctionReplacesIt() {
        for (int second = 1; second <= 4; second++) {
            incidents.halts.addSample(second * 1000L, Map.of("A", second <= 2 ? HALT : AUCTION), SYMBOLS);
        }

        assertThat(incidents.halts.listOutages())
                .containsExactly(
                        new Outage(1000, false, 3000, 1, List.of("A"), HALT),
                        new Outage(3000, true, 0, 1, List.of("A"), AUCTION));
    }
}
