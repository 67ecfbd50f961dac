package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.replica.ReadServer;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Checks that a replaced replica votes before it has copied the history that both peers have archived, and only then. */
class ReplacementTest {
    private static final int PAIR_ID = 1;
    private static final int IDLE_PAIR_ID = 2;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final SimulatedClient client = new SimulatedClient(group, 0);
    private final Writer writer = client.takeOver(PAIR_ID);

    @ParameterizedTest
    @ValueSource(ints = {10_000, 100_000})
    void shouldVoteInTimeThatDoesNotGrowWithHistory(int entryCount) {
        writeHistory(entryCount);
        replaceDisk(2);
        group.world.runFor(500 * MILLISECOND);

        assertThat(group.getNotReadyReason(2)).isNull();
        assertThat(group.getDegradedReason(2)).contains("copying old entries from the peers: missingFileCount=");
        group.killReplica(0);
        writer.commitEntries(500);
        group.world.getNetwork().setLatencyNanos(20_000, 200_000);
        group.waitUntil("the copy ends", () -> group.getDegradedReason(2) == null);
        verifyLastReplica();
    }

    @Test
    void shouldLogNoErrorForWaitingReadOfSkippedEntries() {
        writeHistory(20_000);
        group.world.getNetwork().cut("journal-2", "journal-0");
        group.world.getNetwork().cut("journal-2", "journal-1");
        replaceDisk(2);
        ScriptedWriter reader = new ScriptedWriter(group, 1);
        reader.startRead(2);
        group.world.getNetwork().healAll();
        ListAppender<ILoggingEvent> logEvents = new ListAppender<>();
        logEvents.start();
        Logger logger = (Logger) LoggerFactory.getLogger(ReadServer.class);
        logger.addAppender(logEvents);
        try {
            for (int readCount = 0; readCount < 30; readCount++) {
                reader.startRead(2);
                group.world.runFor(100 * MILLISECOND);
            }
        } finally {
            logger.detachAppender(logEvents);
        }

        assertThat(group.getNotReadyReason(2)).isNull();
        assertThat(logEvents.list).isEmpty();
        group.waitUntilRedundant();
        verifyLastReplica();
    }

    @Test
    void shouldCopyEverythingFirstWhileOnePeerLacksOldEntries() {
        writeHistory(20_000);
        replaceDisk(1);
        group.waitUntilReady();
        replaceDisk(2);
        group.waitUntilReady();

        verifyLastReplica();
    }

    @Test
    void shouldCopyEverythingFirstWhileOnePeerHasDamagedArchive() {
        writeHistory(20_000);
        damageArchiveOfFullDisk(1);
        replaceDisk(2);
        group.waitUntilReady();

        verifyLastReplica();
    }

    @Test
    void shouldSkipHistoryOncePeerHasRepairedItsArchive() {
        writeHistory(100_000);
        damageArchiveOfFullDisk(1);
        replaceDisk(2);
        group.world.runFor(2 * SECOND);
        assertThat(group.getNotReadyReason(2)).startsWith("learner: copying");

        group.getDisk(1).setCapacityBytes(Long.MAX_VALUE);
        group.world.runFor(3 * SECOND);
        assertThat(group.getNotReadyReason(2)).isNull();
        group.waitUntilRedundant();
        verifyLastReplica();
    }

    @Test
    void shouldNotVoteAfterRestartWithoutOldEntriesThatPeerLacksToo() {
        writeHistory(20_000);
        replaceDisk(2);
        group.waitUntilReady();
        SimulatedDisk.Image imageWithGap = group.getDisk(2).copyImage();
        group.waitUntilRedundant();
        replaceDisk(1);
        group.waitUntilReady();
        group.killReplica(2);
        group.getDisk(2).restoreImage(imageWithGap);
        group.startReplica(2);
        group.world.runFor(SECOND);

        assertThat(group.getNotReadyReason(2)).contains("a peer's archive is not intact either");
        group.waitUntilRedundant();
        verifyLastReplica();
    }

    @Test
    void shouldCompleteCopyAfterPowerLossAtEachStep() {
        writeHistory(1000);
        for (int operationCount = 0; operationCount < 150; operationCount++) {
            replaceDisk(2);
            group.getHost(2).losePowerDuringDiskOperation(operationCount);
            group.waitUntil("the power loss", () -> !group.getProcess(2).isAlive());
            group.startReplica(2);
            group.waitUntilRedundant();
            assertThat(group.checkFiles(2).problems()).isEmpty();
        }
        verifyLastReplica();
    }

    @Test
    void shouldFindNewestFileBeyondGapOfSeveralDirectories() throws IOException {
        JournalFiles files =
                new JournalFiles(group.world.getHost("other").getDisk().openDisk(), 0);
        files.disk().openFile(JournalFiles.getArchivePath(998)).close();
        ArchiveRange.Gap gap = new ArchiveRange.Gap(999, 4001);
        files.markGap(gap);
        assertThat(files.readArchiveRange(files.findNewestArchiveId(0))).isEqualTo(new ArchiveRange(998, List.of()));

        files.disk().openFile(JournalFiles.getArchivePath(4001)).close();
        assertThat(files.readArchiveRange(files.findNewestArchiveId(0)))
                .isEqualTo(new ArchiveRange(4001, List.of(gap)));
    }

    /** Afterwards a replica copies about 6,000 entries per second. */
    private void writeHistory(int entryCount) {
        for (int epochCount = 0; epochCount < 5; epochCount++) {
            client.takeOver(IDLE_PAIR_ID).commitEntries(10);
        }
        writer.commitEntries(entryCount);
        group.world.getNetwork().setLatencyNanos(5 * MILLISECOND, 5 * MILLISECOND);
    }

    private void damageArchiveOfFullDisk(int replicaIndex) {
        group.world.runFor(SECOND);
        SimulatedDisk disk = group.getDisk(replicaIndex);
        disk.setCapacityBytes(disk.getUsedBytes());
        disk.flipBit(JournalFiles.getArchivePath(1), 0);
        assertThat(group.world.runUntil(() -> group.getDegradedReason(replicaIndex) != null, 200 * SECOND))
                .isTrue();
    }

    private void replaceDisk(int replicaIndex) {
        group.killReplica(replicaIndex);
        group.getDisk(replicaIndex).wipe();
        group.startReplica(replicaIndex);
    }

    private void verifyLastReplica() {
        group.killReplica(1);
        group.replaceWithHiddenEmptyReplica(0);
        assertThat(group.checkFiles(2).problems()).isEmpty();
        group.verifyLog(PAIR_ID);
        group.verifyLog(IDLE_PAIR_ID);
    }
}
