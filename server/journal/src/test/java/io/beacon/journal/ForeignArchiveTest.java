package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.beacon.cluster.Catalog;
import io.beacon.journal.archive.ArchiveIndex;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replaces one archive file by that of another cluster, whose logs have the same lengths. */
class ForeignArchiveTest {
    private static final int PAIR_ID = 1;
    private static final String OWN_ID = "0123456789abcdef";
    private static final String FOREIGN_ID = "fedcba9876543210";

    @Test
    void shouldStopInsteadOfServingAFileThatNamesAnotherCluster() throws IOException {
        SimulatedGroup group = createGroupWithArchives(OWN_ID, 0);

        openFiles(group).writeVerifiedArchive(1, readForeignFile(FOREIGN_ID));

        assertThat(group.checkFiles(0).problems()).singleElement().asString().contains(FOREIGN_ID);
        assertThatThrownBy(() -> {
                    restartReplica(group, OWN_ID);
                    verifyLogOfReplica(group);
                })
                .hasStackTraceContaining("clusterId=" + FOREIGN_ID + ", expectedClusterId=" + OWN_ID);
    }

    @Test
    void shouldKeepItsOwnUnnamedFilesAndRewriteAnotherUnnamedFile() throws IOException {
        SimulatedGroup group = createGroupWithArchives(ClusterIdentity.NONE, 0);
        ByteBuffer ownFile = openFiles(group).readWholeArchive(2);
        restartReplica(group, OWN_ID);

        openFiles(group).writeVerifiedArchive(1, readForeignFile(ClusterIdentity.NONE));
        restartReplica(group, OWN_ID);

        verifyLogOfReplica(group);
        assertThat(openFiles(group).readWholeArchive(2)).isEqualTo(ownFile);
    }

    @Test
    void shouldRewriteAnUnnamedFileThatWasCopiedBeforeTheUpgrade() throws IOException {
        SimulatedGroup group = createGroupWithArchives(ClusterIdentity.NONE, 0);
        ByteBuffer ownFile = openFiles(group).readWholeArchive(2);
        ByteBuffer foreignFile = readForeignFile(ClusterIdentity.NONE);
        openFiles(group).writeVerifiedArchive(1, foreignFile.duplicate());

        restartReplica(group, OWN_ID);

        verifyLogOfReplica(group);
        assertThat(openFiles(group).readWholeArchive(1)).isNotEqualTo(foreignFile);
        assertThat(openFiles(group).readWholeArchive(2)).isEqualTo(ownFile);
        assertThat(group.getDisk(0).listPaths())
                .filteredOn(path -> path.endsWith(".replaced"))
                .hasSize(1);
    }

    @Test
    void shouldKeepAnUnnamedFileThatOnlyOnePeerContradicts() throws IOException {
        SimulatedGroup group = createGroupWithArchives(ClusterIdentity.NONE, 0);
        ByteBuffer ownFile = openFiles(group).readWholeArchive(1);
        SimulatedGroup foreign = createGroupWithArchives(ClusterIdentity.NONE, 1);
        group.killReplica(1);
        for (long segmentId = 1; segmentId <= 3; segmentId++) {
            new JournalFiles(group.getDisk(1).openDisk(), 1)
                    .writeVerifiedArchive(
                            segmentId, new JournalFiles(foreign.getDisk(1).openDisk(), 1).readWholeArchive(segmentId));
        }
        group.startReplica(1);

        restartReplica(group, OWN_ID);

        assertThat(openFiles(group).readWholeArchive(1)).isEqualTo(ownFile);
        assertThat(Marker.COMPARED_ID.readValue(openFiles(group))).isGreaterThan(3);
    }

    @Test
    @ExpectedToFail(
            value =
                    "an unnamed file is served until its comparison, because no peer could serve its own before that either",
            withExceptions = BrokenPromiseException.class)
    void shouldNotServeAnUnnamedFileBeforeItsComparison() throws IOException {
        SimulatedGroup group = createGroupWithArchives(ClusterIdentity.NONE, 0);
        openFiles(group).writeVerifiedArchive(1, readForeignFile(ClusterIdentity.NONE));
        group.killReplica(2);
        group.killReplica(0);
        group.startReplica(group.getMember(0), group.catalog.withClusterId(OWN_ID));

        Throwable failure = catchThrowable(() -> verifyLogOfReplica(group));

        String trace = failure == null ? "" : Throwables.getStackTrace(failure);
        checkPromise(!trace.contains("committed entry changed"), "failure=" + failure);
    }

    @Test
    void shouldRestoreOnlyAFileOfTheBackupsClusterAndRenameIt() throws IOException {
        SimulatedGroup group = createGroupWithArchives(OWN_ID, 0);
        JournalFiles target = new JournalFiles(group.getDisk(0).openDisk(), 0, new AtomicLong(), OWN_ID);
        byte[] file = readForeignFile(FOREIGN_ID).array();

        assertThatThrownBy(() -> ArchiveIndex.convertFile(file, 1, OWN_ID, target))
                .hasMessageContaining("clusterId=" + FOREIGN_ID);
        target.writeVerifiedArchive(1, ArchiveIndex.convertFile(file, 1, FOREIGN_ID, target));
        assertThat(group.checkFiles(0).problems()).isEmpty();
    }

    private static ByteBuffer readForeignFile(String clusterId) throws IOException {
        return openFiles(createGroupWithArchives(clusterId, 1)).readWholeArchive(1);
    }

    private static SimulatedGroup createGroupWithArchives(String clusterId, int skippedEntryIdCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(1);
        group.killReplica(0);
        group.getDisk(0).wipe();
        restartReplica(group, clusterId);
        for (int index = 0; index < skippedEntryIdCount; index++) {
            group.createEntryId();
        }
        SimulatedClient.Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);
        writer.timestampNanos = skippedEntryIdCount;
        writer.commitEntries(5000);
        group.world.runFor(SECOND);
        return group;
    }

    private static void restartReplica(SimulatedGroup group, String clusterId) {
        Catalog catalog = group.catalog.withClusterId(clusterId);
        group.killReplica(0);
        group.startReplica(catalog.members().get(0), catalog);
        group.waitUntilReady();
        group.world.runFor(SECOND);
    }

    private static void verifyLogOfReplica(SimulatedGroup group) {
        group.hideFromVerifier(1);
        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    private static JournalFiles openFiles(SimulatedGroup group) {
        return new JournalFiles(group.getDisk(0).openDisk(), 0);
    }
}
