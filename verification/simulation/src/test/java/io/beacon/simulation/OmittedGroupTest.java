package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.coordinator.api.AdminService;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OmittedGroupTest {
    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());

    @Test
    void shouldStopOnlyGroupThatRestoreHasLeftEmpty() {
        run.world.runFor(3 * SECOND);
        run.simulation.monitor.recordEntryLoss();
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        for (Member member : run.cluster.catalog.members()) {
            run.injectFault(member, NodeFault.KILL, SECOND);
            if (!run.journals.contains(member)) {
                run.cluster.getDisk(member).wipe();
            }
        }
        run.cluster.ensemble.restoreRecords(Map.of());
        run.world.runFor(10 * SECOND);

        assertThat(run.simulation.findClusterProblem()).contains("PAIR-2: journal group 1 has lost committed entries");
        assertThat(run.cluster.findOwner(2)).isNull();
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotNull();

        var result = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.simulation.waitUntilReady();
        assertThat(result.join().message()).contains("PAIR-2");
    }
}
