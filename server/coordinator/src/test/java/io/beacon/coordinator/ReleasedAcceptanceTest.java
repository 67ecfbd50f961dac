package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.DocumentLog;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 recorded an accepted loss with the acceptance's generation, which restored disks then exceed. */
class ReleasedAcceptanceTest {
    private static final String HEADER = "beacon-coordinator 1\n";

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldNotSuspendLoginsAgainOnDisksWithoutARestore() {
        writeReleasedAcceptance();

        checkLoginsAfterElection();
    }

    @Test
    void shouldNotSuspendLoginsAgainOnRestoredDisks() throws IOException {
        restoreDisks();
        cluster.confirmRestore();
        writeReleasedAcceptance();

        checkLoginsAfterElection();
    }

    @Test
    void shouldSuspendLoginsAfterAFurtherRestore() throws IOException {
        restoreDisks();
        cluster.confirmRestore();
        writeReleasedAcceptance();
        checkLoginsAfterElection();

        restoreDisks();
        cluster.runMillis(5_000);

        assertThat(cluster.getStatus().problems()).contains(ClusterStatus.SUSPENDED_LOGINS_PROBLEM);
    }

    private void restoreDisks() throws IOException {
        for (Member replica : cluster.fileCatalog.getMembers(Role.JOURNAL)) {
            cluster.getProcess(replica.getName()).kill();
            cluster.world
                    .getHost(replica.host())
                    .getDisk()
                    .openDisk()
                    .openFile("journal/wal/restored")
                    .close();
        }
        cluster.fileCatalog.getMembers(Role.JOURNAL).forEach(cluster::startMember);
        cluster.restartMembers(Role.COORDINATOR);
    }

    private void checkLoginsAfterElection() {
        for (int electionCount = 0; electionCount < 2; electionCount++) {
            cluster.restartMembers(Role.COORDINATOR);
            cluster.runMillis(5_000);
        }
        checkPromise(
                !cluster.getStatus().problems().contains(ClusterStatus.SUSPENDED_LOGINS_PROBLEM),
                "logins are suspended again for a confirmed loss");
    }

    /** Writes the records that release 0.4.0 leaves after accept-loss and access confirm. */
    private void writeReleasedAcceptance() {
        cluster.fileCatalog.getMembers(Role.COORDINATOR).forEach(member -> cluster.getProcess(member.getName())
                .kill());
        SimulatedProcess writer = cluster.world.startProcess("writer", environment -> {});
        Environment environment = writer.getEnvironment();
        AtomicBoolean replayed = new AtomicBoolean();
        CatalogLog log = new CatalogLog(
                environment, new JournalClient(environment, cluster.fileCatalog, 0), new DocumentLog.Listener() {
                    @Override
                    public void onReplayed() {
                        replayed.set(true);
                    }

                    @Override
                    public void onDocumentsLost() {
                        throw new AssertionError("the catalog's log has lost documents");
                    }

                    @Override
                    public void onFenced() {
                        throw new AssertionError("the writer was fenced");
                    }
                });
        log.startTerm(0);
        cluster.waitUntil("the replay of the catalog's log", replayed::get);
        long generation = environment.getEpochNanos() + TimeUnit.SECONDS.toNanos(1);
        AtomicBoolean committed = new AtomicBoolean();
        log.writeRecord(
                "accepted-losses",
                HEADER + "{\"acceptances_by_group\":{\"0\":{\"generation\":" + generation
                        + ",\"last_timestamp_nanos\":0}}}",
                () -> {});
        log.writeRecord("lost-keys", HEADER + "{\"generation\":" + generation + "}", () -> committed.set(true));
        cluster.waitUntil("the commit of the records", committed::get);
        writer.kill();
    }
}
