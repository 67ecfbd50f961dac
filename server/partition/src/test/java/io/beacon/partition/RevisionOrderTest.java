package io.beacon.partition;

import static io.beacon.protocol.codec.TradingStatus.HALTED;
import static io.beacon.protocol.codec.TradingStatus.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.concurrent.TimeUnit;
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
    void shouldNotSealUntilTheTargetHasTheLogsAccessRevision() {
        coordinator.sendAccessRevision(0, 20);
        coordinator.takeRoles(0);

        coordinator.migratePair(0, coordinator.getEpoch(0));

        assertThat(coordinator.submitTradingStatus(0, HALTED, 30)).isEqualTo(HALTED);
        coordinator.getWorld().runFor(TimeUnit.SECONDS.toNanos(10));
        assertThat(coordinator.takeRoles(0)).containsExactly("OWNER");

        coordinator.sendAccessRevision(1, 20);
        coordinator.migratePair(0, coordinator.getEpoch(0));
        assertThat(coordinator.submitTradingStatus(1, OPEN, 40)).isEqualTo(OPEN);
    }

    @Test
    void shouldTakePairBackIfTheAccessRevisionShortlyPrecedesTheSeal() {
        coordinator.runAtPhase(MigrationPhase.CATCH_UP, () -> coordinator.sendCatalog(0, 20));

        coordinator.migratePair(0, coordinator.getEpoch(0));

        assertThat(coordinator.getAbortReason()).isEqualTo(AbortReason.HANDOFF_UNCONFIRMED);
        assertThat(coordinator.submitTradingStatus(0, HALTED, 30)).isEqualTo(HALTED);
    }

    @Test
    void shouldAdmitNothingUntilTheCatalogHasTheLogsAccessRevision() {
        coordinator.sendAccessRevision(0, 20);
        coordinator.takeOverPair(1, coordinator.getEpoch(0));
        assertThat(coordinator.takeRoles(1)).endsWith("OWNER");

        coordinator.sendAccessRevision(1, 10);
        assertThat(coordinator.submitTradingStatus(1, HALTED, 30)).isEqualTo(OPEN);

        coordinator.sendAccessRevision(1, 20);
        assertThat(coordinator.submitTradingStatus(1, HALTED, 30)).isEqualTo(HALTED);
    }

    @Test
    void shouldTakePairBackAfterTheLossOfARequiredEntryIsAccepted() {
        coordinator.sendTakeoverRequest(0, Epochs.NONE, 1_000);
        coordinator.resetRequiredEntry(0);

        shouldTakePairBackIfTheAccessRevisionShortlyPrecedesTheSeal();
    }
}
