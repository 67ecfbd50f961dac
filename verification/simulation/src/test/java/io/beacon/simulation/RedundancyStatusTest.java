package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import org.junit.jupiter.api.Test;

/** A journal replica with reduced redundancy is a problem in the status, but still counts toward the quorum. */
class RedundancyStatusTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldNotBeReadyWhileTwoVotingReplicasCannotReachEachOther() {
        run.world
                .getNetwork()
                .cut(run.journals.get(0).host(), run.journals.get(2).host());
        run.world.runFor(4 * SECOND);

        ClusterStatus status = run.cluster.callAdmin(AdminService::getStatus);
        assertThat(status.ready()).isFalse();
        assertThat(status.problems()).hasSize(2).allMatch(problem -> problem.contains(": reduced redundancy: "));
        assertThat(status.pairs()).allMatch(ClusterStatus.PairStatus::available);
        run.world.getNetwork().healAll();
        run.simulation.verifyRecovery();
    }
}
