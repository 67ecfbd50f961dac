package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.JournalBackupReadyDecoder;
import io.beacon.protocol.codec.JournalBackupStartEncoder;
import io.beacon.protocol.codec.JournalCompareDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupCutTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final SimulatedBackup backup = new SimulatedBackup(group, 0);
    private long lastFileId = -1;

    /** Each entry of the pair follows the commit of one in causeLogId, whose writer does not reach the source for 700 ms. */
    @ParameterizedTest
    @ValueSource(ints = {Records.SESSION_REGISTRY_PAIR_ID, JournalClient.CATALOG_LOG_ID})
    void shouldNotBackUpEntryWithoutItsCause(int causeLogId) throws IOException {
        Writer causeWriter = new SimulatedClient(group, 0).takeOver(causeLogId);
        Writer pairWriter = new SimulatedClient(group, 1).takeOver(PAIR_ID);
        group.waitUntilRedundant();
        // The lag starts with the comparison that the source waits for, which is too early to show it.
        AtomicBoolean cutDue = new AtomicBoolean();
        group.world.schedule(110 * MILLISECOND, () -> cutDue.set(true));
        group.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals("journal-0")
                    && Messages.getTemplateId(buffer, offset) == JournalCompareDecoder.TEMPLATE_ID
                    && cutDue.getAndSet(false)) {
                group.world.getNetwork().cut(causeWriter.getClient().hostName, "journal-0");
                group.world.schedule(700 * MILLISECOND, group.world.getNetwork()::healAll);
            }
        });

        group.world.startProcess(
                "operator",
                environment -> environment.connect(
                        group.catalog.members().get(0).getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        new BackupClient()));
        for (int step = 0; step < 500 && lastFileId < 0; step++) {
            causeWriter.commitEntries(1);
            pairWriter.commitEntries(1);
            group.world.runFor(10 * MILLISECOND);
        }

        assertThat(lastFileId).isPositive();
        ReplicaState state = new ReplicaState(4);
        new ArchiveReader(new JournalFiles(group.getDisk(0).openDisk(), 0)).restoreState(lastFileId, state);
        assertThat(state.getLog(PAIR_ID).getLastSequence())
                .isBetween(2L, state.getLog(causeLogId).getLastSequence());
    }

    /** A login reaches the peers before the source, and before each answer to the source. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldBackUpDistantSourceUnderFrequentLogins(boolean peerDown) throws IOException {
        Writer loginWriter = new SimulatedClient(group, 0).takeOver(Records.SESSION_REGISTRY_PAIR_ID);
        Writer pairWriter = new SimulatedClient(group, 1).takeOver(PAIR_ID);
        for (String hostName : List.of("journal-1", "journal-2", loginWriter.getClient().hostName)) {
            group.world.getNetwork().setLinkDelayNanos("journal-0", hostName, 10 * MILLISECOND);
        }
        if (peerDown) {
            group.killReplica(2);
        }
        appendPeriodically(loginWriter, pairWriter);
        group.world.runFor(200 * MILLISECOND);

        backup.updateBackup();

        backup.verifyRestore();
        ReplicaState state = new ReplicaState(4);
        new ArchiveReader(backup.openFiles()).restoreState(backup.getLastFileId(), state);
        assertThat(state.getLog(PAIR_ID).getLastSequence())
                .isBetween(2L, state.getLog(Records.SESSION_REGISTRY_PAIR_ID).getLastSequence());
        long committedSequence = pairWriter.committedSequence;
        group.waitUntil("the pair commits again", () -> pairWriter.committedSequence > committedSequence + 100);
    }

    /** Each entry of the pair follows the commit of the login with the same sequence. */
    private void appendPeriodically(Writer loginWriter, Writer pairWriter) {
        loginWriter.appendEntries(1);
        int dueCount = (int) (loginWriter.committedSequence + 1 - pairWriter.log.getNextSequence());
        if (dueCount > 0) {
            pairWriter.appendEntries(dueCount);
        }
        group.world.schedule(MILLISECOND, () -> appendPeriodically(loginWriter, pairWriter));
    }

    private final class BackupClient implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new JournalBackupStartEncoder());
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            lastFileId = Messages.wrapMessage(new JournalBackupReadyDecoder(), buffer, offset)
                    .lastFileId();
        }
    }
}
