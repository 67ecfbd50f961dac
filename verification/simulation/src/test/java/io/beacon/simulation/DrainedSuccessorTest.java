package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** partition-2 is drained, and partition-1 is ready when the owner fails. */
class DrainedSuccessorTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldPreferAPartitionThatHasRecoveredFromAJournalCut() {
        Member successor = findSuccessor(true);

        checkPromise(successor.equals(run.target), "successor=" + successor.getName());
    }

    @Test
    void shouldPreferAPartitionThatIsNotDrained() {
        assertThat(findSuccessor(false)).isEqualTo(run.target);
    }

    private Member findSuccessor(boolean cutsJournalLinks) {
        assertThat(run.cluster.<CompletableFuture<?>>callAdmin(admin -> admin.setMemberDraining("partition-2", true)))
                .isNotNull();
        run.world.runFor(5 * SECOND);
        if (cutsJournalLinks) {
            run.injectFault(run.target, NodeFault.CUT, 1_500 * MILLISECOND, run.journals);
        }
        run.world.runFor(4_500 * MILLISECOND);
        assertThat(run.simulation.findClusterProblem()).isNull();
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);

        run.injectFault(run.source, NodeFault.KILL, 100 * SECOND);

        run.simulation.waitUntil("a takeover", () -> {
            Member owner = run.cluster.findOwner(PAIR_ID);
            return owner == null || owner.equals(run.source) ? "the pair has no successor" : null;
        });
        return run.cluster.findOwner(PAIR_ID);
    }
}
