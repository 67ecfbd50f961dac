package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.journal.archive.IndexBuilder;
import io.beacon.journal.archive.IndexPage;
import io.beacon.journal.archive.IndexRow;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.replica.Acceptor;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.journal.storage.StorageLoader;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Checks that a replica's memory and messages do not grow with the number of logs or epochs. */
class ManyLogsTest {
    private static final int HEAP_LIMIT_BYTES = 768 << 20;
    private static final int MAX_KEY_COUNT = 1_000_000;

    @Test
    void shouldHoldOneEntryOfEachOfManyLogsInLittleMemory() {
        ReplicaState state = new ReplicaState(JournalSettings.createDefault().memoryChunkShift());
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        for (int pairId = 0; pairId < 10_000; pairId++) {
            state.getLog(pairId).replaceSuffix(1, entry, 0, 1);
            state.getLog(pairId).advanceCommit(1);
        }
        assertThat(state.getPool().getAllocatedBytes()).isLessThan((80_000L + 256) * ENTRY_LENGTH);
        assertThat(state.getSmallPool().getUsedRecordCount()).isEqualTo(80_000);

        state.releaseArchivedEntries(state.captureArchiveContent(1));
        assertThat(state.getSmallPool().getUsedRecordCount()).isZero();
        assertThat(state.captureArchiveContent(2).pairs()).isEmpty();
    }

    @Test
    void shouldRecoverFromPeerWhoseLogsExceedOneFrameAndAdmitOnlyPairsAtLimit() {
        SimulatedGroup group = startGroupForManyLogs();
        new ScriptedWriter(group, 2).createEmptyLogs(1, HEAP_LIMIT_BYTES / Acceptor.HEAP_BYTES_PER_LOG);
        group.restartReplica(0);
        group.waitUntilReady();
        group.killReplica(2);

        SimulatedClient client = new SimulatedClient(group, 0);
        SimulatedClient.Writer sessionWriter = client.startTakeover(JournalClient.FIRST_SESSION_LOG_ID);
        client.takeOver(7).commitEntries(1);
        group.world.runFor(3 * SECOND);
        assertThat(sessionWriter.started).isFalse();
        assertThat(group.getDegradedReason(1)).contains("maxLogCount=1048576");
    }

    @Test
    void shouldAdmitASessionLogForEveryKeyThatTheCatalogPermits() {
        SimulatedGroup group = startGroupForManyLogs();
        for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
            new ScriptedWriter(group, 2).createEmptyLogs(replicaIndex, MAX_KEY_COUNT + Catalog.MAX_PAIR_COUNT);
        }
        SimulatedClient client = new SimulatedClient(group, 0);
        client.takeOver(7).commitEntries(1);

        SimulatedClient.Writer sessionWriter = client.startTakeover(JournalClient.FIRST_SESSION_LOG_ID);
        group.world.runFor(3 * SECOND);
        checkPromise(sessionWriter.started, "degradedReason=" + group.getDegradedReason(1));
    }

    @Test
    void shouldForgetOldEpochsAndStillServeLaggingReplica() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(1);
        SimulatedClient client = new SimulatedClient(group, 0);
        client.takeOver(1).commitEntries(5);
        group.world.getNetwork().isolate("journal-2");
        group.world.runFor(5 * SECOND);
        for (int epochCount = 0; epochCount < 1000; epochCount++) {
            client.takeOver(1).close();
        }
        group.world.getNetwork().healAll();
        group.waitUntilRedundant();
        group.killReplica(0);
        group.killReplica(1);

        group.verifyLog(1);
        JournalFiles files = new JournalFiles(group.getDisk(0).openDisk(), 0);
        PairLog log = new StorageLoader(files, JournalSettings.createSmall(), 0)
                .loadState(false)
                .state()
                .getLog(1);
        assertThat(log.getEpochHistory().getFirstSequence()).isGreaterThan(1000);
    }

    @Test
    void shouldBuildSameIndexAsFullListing() {
        Random random = new Random(1);
        IndexBuilder builder = new IndexBuilder();
        TreeMap<Integer, IndexRow> expectedRows = new TreeMap<>();
        for (int fileIndex = 1; fileIndex <= 200; fileIndex++) {
            TreeMap<Integer, IndexRow> changedRows = new TreeMap<>();
            for (int remaining = random.nextInt(random.nextBoolean() ? 4 : 400); remaining > 0; remaining--) {
                int pairId = random.nextInt(20_000) - 10;
                changedRows.put(pairId, IndexRow.createWithoutState(pairId, fileIndex, fileIndex, List.of()));
            }
            expectedRows.replaceAll((pairId, row) -> row.withoutEntries());
            expectedRows.putAll(changedRows);

            List<IndexPage> pages = builder.buildPages(changedRows.values().iterator());
            assertThat(pages.stream()
                            .flatMap(page -> page.decodeRows().stream())
                            .toList())
                    .isEqualTo(List.copyOf(expectedRows.values()));
            assertThat(pages).hasSizeLessThanOrEqualTo(2 * expectedRows.size() / IndexPage.MAX_ROW_COUNT + 1);
        }
    }

    private static SimulatedGroup startGroupForManyLogs() {
        SimulatedGroup group = new SimulatedGroup(
                1, new JournalSettings(2048, 16 << 10, 256 << 10, 64 << 10, 4096, 0, 16, 4096, 200, 4));
        for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
            group.world.getHost("journal-" + replicaIndex).setHeapLimitBytes(HEAP_LIMIT_BYTES);
            group.restartReplica(replicaIndex);
        }
        group.waitUntilReady();
        return group;
    }
}
