package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replicas' witnesses stay current while their disks return to old copies. */
class WitnessedLossTest extends JournalRollbackFixture {
    WitnessedLossTest() {
        run.cluster.enableWitnesses();
        for (Member replica : run.journals) {
            run.injectFault(replica, NodeFault.KILL, SECOND);
        }
        run.world.runFor(3 * SECOND);
    }

    @Test
    void shouldCommitNoLoginOnOldDisksWithoutACoordinator() {
        run.world.runFor(3 * SECOND);
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, 20 * SECOND));
        oldImages = copyJournals();
        run.sendOrders(4);
        run.world.runFor(3 * SECOND);
        List<SimulatedDisk.Image> newerImages = copyJournals();

        restoreJournal(member -> member.role() != Role.JOURNAL);
        run.world.runFor(3 * SECOND);
        Trader trader = run.simulation.workload.startTrader(new ApiKeys.Identity(400, 400, false));
        run.world.runFor(5 * SECOND);

        assertThat(trader.canSend()).isFalse();
        run.world.runFor(10 * SECOND);
        assertStopped();
        oldImages = newerImages;
        restoreJournal(member -> false);
        placeOrders(NEW_ORDER_ID, 4);
        assertFeedServesOnlyNewOrders(4);
    }

    @Test
    void shouldTradeAfterTheLossIsAccepted() {
        placeOrders(LOST_ORDER_ID, 4);
        restoreJournal(member -> false);
        assertStopped();

        acceptLoss();

        placeOrders(NEW_ORDER_ID, 4);
        assertFeedServesOnlyNewOrders(4);
    }

    @Test
    void shouldTradeAfterAnAcceptanceThatOneReplicaMissed() {
        placeOrders(LOST_ORDER_ID, 4);
        restoreJournal(member -> false);
        assertStopped();
        run.injectFault(run.journals.get(2), NodeFault.KILL, 3 * SECOND);

        acceptLoss();

        run.injectFault(run.journals.get(0), NodeFault.KILL, ABSENCE_NANOS);
        placeOrders(NEW_ORDER_ID, 4);
    }
}
