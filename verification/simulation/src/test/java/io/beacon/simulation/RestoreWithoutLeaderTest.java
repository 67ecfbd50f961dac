package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A coordinator's machine is suspended before a backup, and resumes after its restore. It has missed a revocation that the restore loses. */
class RestoreWithoutLeaderTest {
    private final ScriptedRun run = new ScriptedRun(1);
    private final Trader revoked = run.simulation.revokedKeys.startTrader();

    @Test
    void shouldAcceptNoLoginBeforeALeaderHasRecordedTheRestore() throws IOException {
        revokeKeyAndRestoreBackup();
        run.cluster.ensemble.setAvailable(false);

        Trader trader = run.simulation.workload.startTrader(revoked.identity);
        run.world.runFor(40 * SECOND);

        assertThat(run.cluster.findLeader()).isNull();
        assertThat(trader.canSend()).as("the revoked key is logged in").isFalse();
    }

    @Test
    void shouldReplaceAnOwnerWithoutALeaderOnceTheRestoreIsRecorded() throws IOException {
        revokeKeyAndRestoreBackup();
        run.world.runFor(20 * SECOND);
        run.confirmRestore();
        run.simulation.waitUntilReady();
        Member owner = Objects.requireNonNull(run.cluster.findOwner(ScriptedRun.PAIR_ID));
        run.cluster.ensemble.setAvailable(false);
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        run.world.runFor(3 * SECOND);

        run.injectFault(owner, NodeFault.KILL, 60 * SECOND);
        Trader trader = run.simulation.workload.startTrader(run.trader.identity);
        run.world.runFor(5 * SECOND);

        assertThat(run.cluster.findLeader()).isNull();
        assertThat(trader.canSend()).isTrue();
        trader.sendCommand(ScriptedRun.createRestingOrder(1));
        run.world.runFor(SECOND);
        assertThat(trader.getAckCount()).isOne();
    }

    private void revokeKeyAndRestoreBackup() throws IOException {
        run.world.runFor(100 * MILLISECOND);
        Member pausedCoordinator = run.cluster.catalog.getMembers(Role.COORDINATOR).stream()
                .filter(member -> !member.equals(run.cluster.findLeader()))
                .findFirst()
                .orElseThrow();
        // The acting leader is the first coordinator that runs.
        List<Member> precedingCoordinators =
                run.cluster.catalog.getMembers(Role.COORDINATOR).subList(0, pausedCoordinator.index());
        run.injectFault(pausedCoordinator, NodeFault.PAUSE, 10 * SECOND);
        run.injectFault(pausedCoordinator, NodeFault.CUT, 10 * SECOND);
        run.world.runFor(5 * SECOND); // Its connections time out, so it receives no later report.
        List<SimulatedDisk.Image> images = run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
        CompletableFuture<?> revocation = run.cluster.callAdmin(admin -> admin.revokeKey(revoked.identity.sessionId()));
        run.world.runFor(SECOND);
        assertThat(revocation).isCompleted();

        run.simulation.monitor.recordEntryLoss();
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        for (Member member : run.cluster.catalog.members()) {
            if (!member.equals(pausedCoordinator)) {
                run.injectFault(member, NodeFault.KILL, precedingCoordinators.contains(member) ? 15 * SECOND : SECOND);
                run.cluster.getDisk(member).wipe();
            }
        }
        for (int index = 0; index < images.size(); index++) {
            SimulatedDisk disk = run.cluster.getDisk(run.journals.get(index));
            disk.restoreImage(images.get(index));
            disk.openDisk().openFile(JournalFiles.RESTORED_MARKER_PATH).close();
        }
        run.cluster.ensemble.restoreRecords(Map.of());
    }
}
