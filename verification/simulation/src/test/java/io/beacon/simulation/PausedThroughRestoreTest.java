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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner's machine is suspended at a backup, and resumes after its restore. It has missed a revocation that the restore loses. */
class PausedThroughRestoreTest {
    private final ScriptedRun run = new ScriptedRun(1);
    private final Trader revoked = run.simulation.revokedKeys.startTrader();

    /** Partition 0 owns the trading pair, and partition 2 the session registry. */
    @ParameterizedTest
    @CsvSource({"0,false", "2,false", "0 2,false", "0,true", "2,true", "0 2,true"})
    void shouldAcceptNoLoginBeforeTheConfirmation(String pausedIndexes, boolean hasLeader) throws IOException {
        revokeKeyAndRestoreBackup(Stream.of(pausedIndexes.split(" "))
                .map(index -> run.cluster.getMember(Role.PARTITION, Integer.parseInt(index)))
                .toList());
        run.cluster.ensemble.setAvailable(hasLeader);
        Trader trader = run.simulation.workload.startTrader(revoked.identity);

        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis++) {
            run.world.runFor(MILLISECOND);
            assertThat(trader.canSend())
                    .as("the revoked key is logged in: elapsedMillis=%d", elapsedMillis)
                    .isFalse();
        }

        run.cluster.ensemble.setAvailable(true);
        run.confirmRestore();
        Trader valid = run.simulation.workload.startTrader(run.trader.identity);
        run.simulation.waitUntil("the login of a valid key", () -> valid.canSend() ? null : "it is not logged in");
    }

    private void revokeKeyAndRestoreBackup(List<Member> pausedPartitions) throws IOException {
        run.world.runFor(100 * MILLISECOND);
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        run.world.runFor(SECOND);
        for (Member partition : pausedPartitions) {
            run.injectFault(partition, NodeFault.PAUSE, 7 * SECOND);
            run.injectFault(
                    partition, NodeFault.CUT, 12 * SECOND); // It closes its connections before a fence notice arrives.
        }
        List<SimulatedDisk.Image> images = run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
        run.world.runFor(5 * SECOND);
        CompletableFuture<?> revocation = run.cluster.callAdmin(admin -> admin.revokeKey(revoked.identity.sessionId()));
        run.world.runFor(SECOND);
        assertThat(revocation).isCompleted();

        run.simulation.monitor.recordEntryLoss();
        for (Member member : run.cluster.catalog.members()) {
            if (!pausedPartitions.contains(member)) {
                run.injectFault(member, NodeFault.KILL, SECOND);
                run.cluster.getDisk(member).wipe();
            }
        }
        for (Member journal : run.journals) {
            SimulatedDisk disk = run.cluster.getDisk(journal);
            disk.restoreImage(images.get(journal.index()));
            disk.openDisk().openFile(JournalFiles.RESTORED_MARKER_PATH).close();
        }
        run.cluster.ensemble.restoreRecords(Map.of());
    }
}
