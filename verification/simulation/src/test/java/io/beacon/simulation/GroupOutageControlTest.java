package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Journal group 0 has no quorum, while the pair 2 and its group 1 are healthy. */
class GroupOutageControlTest {
    private static final int OTHER_PAIR_ID = 2;

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());

    @Test
    void shouldMigrateWhileAnUnusedPartitionIsStopped() {
        Member unused = run.cluster.getMember(Role.PARTITION, 2);
        run.injectFault(unused, NodeFault.KILL, 1_000 * SECOND);
        run.world.runFor(3 * SECOND);
        stopGroup0();

        checkPromise(tryMigratePair(), "no leader migrates the pair");
    }

    /** The follower stays in the election for the session timeout. */
    @Test
    void shouldMigrateAfterAFollowerAndAPartitionFailTogetherWithGroup0() {
        Member follower = run.cluster.getMember(
                Role.COORDINATOR, (run.cluster.findLeader().index() + 1) % 3);
        run.injectFault(follower, NodeFault.POWER_LOSS, 1_000 * SECOND);
        run.injectFault(run.cluster.getMember(Role.PARTITION, 2), NodeFault.POWER_LOSS, 1_000 * SECOND);
        stopGroup0();

        assertThat(tryMigratePair()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a new leader has to open the catalog's log", withExceptions = BrokenPromiseException.class)
    void shouldMigrateAfterTheLeaderFails() {
        stopGroup0();
        run.injectFault(run.cluster.findLeader(), NodeFault.KILL, 1_000 * SECOND);

        checkPromise(tryMigratePair(), "no leader migrates the pair");
    }

    @Test
    void shouldMigrateWithoutAFurtherFault() {
        stopGroup0();

        assertThat(tryMigratePair()).isTrue();
    }

    @Test
    void shouldAnswerASessionsFirstCancelOnAPairOfAnotherGroup() {
        Trader trader = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(900, 900, false));
        assertThat(run.world.runUntil(trader::canSend, SECOND)).isTrue();
        stopGroup0();

        trader.sendCommand(Trader.Command.createWithoutOrder(OTHER_PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        run.world.runFor(8 * SECOND);

        checkPromise(trader.getAckCount() + trader.getRefusalCount() == 1, "the cancel has no result after 8 s");
    }

    private void stopGroup0() {
        run.journals.subList(0, 2).forEach(replica -> run.injectFault(replica, NodeFault.KILL, 1_000 * SECOND));
        run.world.runFor(SECOND);
    }

    private boolean tryMigratePair() {
        run.world.runFor(15 * SECOND);
        MigrationRecord migration =
                run.cluster.callAdmin(admin -> admin.migratePair(OTHER_PAIR_ID, run.source.index()));
        return migration != null
                && run.waitUntilFinished(migration.migrationId()).isCompleted();
    }
}
