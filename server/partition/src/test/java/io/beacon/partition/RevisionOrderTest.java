package io.beacon.partition;

import static io.beacon.protocol.codec.TradingStatus.HALTED;
import static io.beacon.protocol.codec.TradingStatus.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner never acts on an older revision than its pair's log has. */
class RevisionOrderTest {
    private final ScriptedCoordinator coordinator = new ScriptedCoordinator(1L << 30);

    @BeforeEach
    void takeOverPair() {
        coordinator.takeOverPair(0, Epochs.NONE);
    }

    @Test
    void shouldDiscardDelayedTradingStatusInEveryEpoch() {
        assertThat(coordinator.submitTradingStatus(0, HALTED, 20)).isEqualTo(HALTED);
        assertThat(coordinator.submitTradingStatus(0, OPEN, 10)).isEqualTo(HALTED);

        coordinator.migratePair(0, coordinator.getEpoch(0));

        assertThat(coordinator.submitTradingStatus(1, OPEN, 10)).isEqualTo(HALTED);
        assertThat(coordinator.submitTradingStatus(1, OPEN, 30)).isEqualTo(OPEN);
    }

    @Test
    void shouldAdmitNothingUntilTheCatalogHasTheLogsAccessRevision() {
        coordinator.sendAccessRevision(0, 20);
        coordinator.migratePair(0, coordinator.getEpoch(0));
        assertThat(coordinator.takeRoles(1)).endsWith("OWNER");

        coordinator.sendAccessRevision(1, 10);
        assertThat(coordinator.submitTradingStatus(1, HALTED, 30)).isEqualTo(OPEN);

        coordinator.sendAccessRevision(1, 20);
        assertThat(coordinator.submitTradingStatus(1, HALTED, 30)).isEqualTo(HALTED);
    }
}
