package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    void shouldTradeAfterTheNewerDisksReturn() {
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        run.sendOrders(4);
        run.world.runFor(3 * SECOND);
        List<SimulatedDisk.Image> newerImages = copyJournals();

        restoreJournal(member -> member.role() != Role.JOURNAL);

        assertStopped();
        assertThat(run.simulation.findClusterProblem()).contains("lacks a committed entry that a witness has");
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
    void shouldLiftNoRestrictionOnOldDisks() {
        run.cluster.callAdmin(admin -> admin.setAccountDisabled(77, true));
        run.world.runFor(SECOND);
        oldImages = copyJournals();
        placeOrders(LOST_ORDER_ID, 4);
        restoreJournal(member -> false);
        assertStopped();

        CompletableFuture<?> enable = run.cluster.callAdmin(admin -> admin.setAccountDisabled(77, false));
        CompletableFuture<?> disable = run.cluster.callAdmin(admin -> admin.setAccountDisabled(78, true));

        assertThat(enable).as("the refused request").isNull();
        assertThat(disable).isNotNull();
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
