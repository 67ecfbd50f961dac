package io.beacon.coordinator.status;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.Overview.Outage;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HaltReasonsTest {
    @Test
    @ExpectedToFail(
            value = "pairs that stop in one sample share their reasons",
            withExceptions = BrokenPromiseException.class)
    void shouldGiveEachPairOnlyItsOwnReason() {
        OutageLog log = new OutageLog();
        Map<String, String> reasonsBySymbol = Map.of("A", "trading is halted", "B", "trading is in an auction");
        log.addSample(1000, reasonsBySymbol);
        log.addSample(2000, reasonsBySymbol);

        List<Outage> outages = log.listOutages().stream()
                .filter(outage -> outage.symbols().contains("A"))
                .toList();

        assertThat(outages).hasSize(1);
        checkPromise(outages.get(0).reason().equals("trading is halted"), "outages=" + outages);
    }
}
