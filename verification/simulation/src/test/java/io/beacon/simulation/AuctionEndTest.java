package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every member of a role fails 1 s before an auction's end time. An epoch that starts after that time never opens the pair. */
class AuctionEndTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @ParameterizedTest
    @CsvSource({
        "PARTITION, KILL, 1200, AUCTION",
        "PARTITION, KILL, 9000, AUCTION",
        "PARTITION, PAUSE, 9000, AUCTION",
        "JOURNAL, PAUSE, 1200, OPEN",
        "JOURNAL, PAUSE, 9000, AUCTION",
        "JOURNAL, KILL, 9000, AUCTION"
    })
    void shouldOpenByItselfOnlyAfterAShortOutage(Role role, NodeFault fault, int outageMillis, String expectedStatus) {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + 3 * SECOND);
        run.world.runFor(2 * SECOND);

        run.cluster
                .catalog
                .getMembers(role)
                .forEach(member -> run.injectFault(member, fault, outageMillis * MILLISECOND));
        run.world.runFor(20 * SECOND);

        assertThat(run.cluster
                        .callAdmin(AdminService::getStatus)
                        .findPair(PAIR_ID)
                        .tradingStatus())
                .isEqualTo(expectedStatus);
        run.verifyRecovery();
    }
}
