package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The coordinators restart and none can become the leader. The owner pauses before or after its first report to them. */
class UnknownOwnerTest {
    private static final long FAULT_DURATION_NANOS = 60 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldReplaceAnUnknownOwnerWithoutTheCatalogLog() {
        cutCoordinatorsFromJournal();
        restartCoordinators();

        verifyTakeoverAfterOwnerPause();
    }

    @Test
    void shouldReplaceAKnownOwnerWithoutTheCatalogLog() {
        cutCoordinatorsFromJournal();
        restartCoordinators();
        run.world.runFor(2 * SECOND);

        verifyTakeoverAfterOwnerPause();
    }

    @Test
    void shouldReplaceAnUnknownOwnerWithoutZooKeeper() {
        run.cluster.ensemble.setAvailable(false);
        restartCoordinators();

        verifyTakeoverAfterOwnerPause();
    }

    @Test
    void shouldReplaceAKnownOwnerWithoutZooKeeper() {
        run.cluster.ensemble.setAvailable(false);
        restartCoordinators();
        run.world.runFor(2 * SECOND);

        verifyTakeoverAfterOwnerPause();
    }

    @Test
    @Tag("without-standby")
    void shouldReplaceAnUnknownOwnerOfAllPairsOfItsGroup() {
        run.waitUntilFinished(run.cluster
                .callAdmin(admin -> admin.migratePair(Records.SESSION_REGISTRY_PAIR_ID, run.source.index()))
                .migrationId());
        run.world.runFor(2 * SECOND);
        run.cluster.ensemble.setAvailable(false);
        restartCoordinators();

        verifyTakeoverAfterOwnerPause(35 * SECOND); // The leader waits for placement_timeout_millis, as at a start.
    }

    private void cutCoordinatorsFromJournal() {
        for (Member coordinator : run.cluster.catalog.getMembers(Role.COORDINATOR)) {
            run.injectFault(coordinator, NodeFault.CUT, FAULT_DURATION_NANOS, run.journals.subList(0, 2));
        }
    }

    private void restartCoordinators() {
        for (Member coordinator : run.cluster.catalog.getMembers(Role.COORDINATOR)) {
            run.cluster.getProcess(coordinator).kill();
            run.cluster.startMember(coordinator);
        }
    }

    private void verifyTakeoverAfterOwnerPause() {
        verifyTakeoverAfterOwnerPause(20 * SECOND);
    }

    /** Also requires, before the promise, that a leader replaces the paused owner once the other faults end. */
    private void verifyTakeoverAfterOwnerPause(long leaderTimeoutNanos) {
        run.injectFault(run.source, NodeFault.PAUSE, FAULT_DURATION_NANOS);
        run.world.runFor(20 * SECOND);
        assertThat(run.cluster.findLeader()).isNull();
        String ownerHostWithoutLeader = getOwnerHost();

        run.world.getNetwork().healAll();
        run.cluster.ensemble.setAvailable(true);
        run.world.runFor(leaderTimeoutNanos);
        assertThat(getOwnerHost()).isNotEqualTo(run.source.host());
        run.verifyRecovery();

        checkPromise(
                !run.source.host().equals(ownerHostWithoutLeader),
                "no takeover: ownerHostWithoutLeader=" + ownerHostWithoutLeader);
    }

    private String getOwnerHost() {
        return run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID);
    }
}
