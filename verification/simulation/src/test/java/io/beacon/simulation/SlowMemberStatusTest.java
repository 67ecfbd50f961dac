package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.ProbeResponder;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowMemberStatusTest {
    @ParameterizedTest
    @CsvSource({"PARTITION, '; it receives no pair, and has lost 20'", "GATEWAY, ''", "JOURNAL, ''"})
    void shouldNameASlowMemberUntilItHasRecovered(Role role, String expectedAction) {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);
        SimulatedCluster cluster = fixture.run.cluster;
        if (role != Role.PARTITION) {
            cluster.catalog.getMembers(role).forEach(member -> startStallReports(cluster, member));
        }
        Member slow = cluster.getMember(role, 1);

        fixture.stallPeriodically(slow, 6, 4);
        fixture.run.world.runFor(2 * SECOND);

        ClusterStatus status = cluster.callAdmin(AdminService::getStatus);
        assertThat(status.ready()).isTrue();
        assertThat(status.warnings())
                .singleElement()
                .asString()
                .matches(slow.getName()
                        + " has been slow since 2026-01-01T00:00:03Z: its process could not run for 5.% of the last second"
                        + expectedAction);
        fixture.endStalls();
        fixture.run.world.runFor(3 * SECOND);
        assertThat(cluster.callAdmin(AdminService::getStatus).warnings()).isEmpty();
    }

    /** No decision depends on these roles' reports, so the simulated cluster saves their timers. */
    private static void startStallReports(SimulatedCluster cluster, Member member) {
        cluster.getProcess(member)
                .startEnvironment(environment -> new ProbeResponder(environment, member, 0).start(cluster.catalog));
    }
}
