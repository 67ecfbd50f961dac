package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalAckEncoder;
import io.beacon.protocol.codec.JournalAcksEncoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.JournalFenceGrantedEncoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks which replies a writer counts as a quorum, against replicas that the test controls. */
class WriterQuorumTest {
    private static final long OLD_VECTOR = 1;
    private static final long NEW_VECTOR = 2;

    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall());
    private final List<ScriptedReplica> replicas = new ArrayList<>();
    private SimulatedClient.Writer writer;

    @BeforeEach
    void startTakeover() {
        for (int index = 0; index < 3; index++) {
            group.killReplica(index);
            replicas.add(new ScriptedReplica(index));
        }
        writer = new SimulatedClient(group, 0).startTakeover(1);
        group.waitUntil("the fences arrive", () -> replicas.stream().allMatch(replica -> replica.connection != null));
    }

    @Test
    void shouldAdoptHighestEpochBeforeLongestLog() {
        replicas.get(0).grantFence(9, 1, OLD_VECTOR);
        replicas.get(1).grantFence(5, 2, OLD_VECTOR);

        assertThat(replicas.get(2).adoptedSequence).isEqualTo(5);
    }

    @Test
    void shouldNotCombineGrantsFromBeforeAndAfterRestart() {
        replicas.get(0).grantFence(0, 0, OLD_VECTOR);
        replicas.get(1).grantFence(0, 0, NEW_VECTOR);
        assertThat(replicas.get(2).adoptedSequence).isNegative();

        replicas.get(2).grantFence(0, 0, NEW_VECTOR);
        assertThat(replicas.get(2).adoptedSequence).isZero();
    }

    @Test
    void shouldCommitOnlyOnTwoAcksWithEqualVectors() {
        replicas.get(0).grantFence(0, 0, OLD_VECTOR);
        replicas.get(1).grantFence(0, 0, OLD_VECTOR);

        replicas.get(0).sendAck(1, OLD_VECTOR);
        assertThat(writer.committedSequence).isZero();
        replicas.get(1).sendAck(1, NEW_VECTOR);
        assertThat(writer.committedSequence).isZero();
        replicas.get(0).sendAck(0, NEW_VECTOR);
        assertThat(writer.committedSequence).isZero();
        replicas.get(0).sendAck(1, NEW_VECTOR);
        assertThat(writer.committedSequence).isEqualTo(1);
    }

    /** Figure 8 of the Raft paper. */
    @Test
    void shouldNotCommitAdoptedEntriesBeforeEpochStart() {
        replicas.get(0).grantFence(5, 1, OLD_VECTOR);
        replicas.get(1).grantFence(2, 1, OLD_VECTOR);

        replicas.get(0).sendAck(6, OLD_VECTOR);
        replicas.get(1).sendAck(5, OLD_VECTOR);
        assertThat(writer.log.getCommittedSequence()).isZero();
        replicas.get(1).sendAck(6, OLD_VECTOR);
        assertThat(writer.committedSequence).isEqualTo(6);
    }

    private final class ScriptedReplica implements ConnectionHandler {
        private final MessageBuffer message = new MessageBuffer();
        private final SimulatedProcess process;
        private Connection connection;
        private long ownerId;
        private long adoptedSequence = -1;

        ScriptedReplica(int index) {
            process = group.world.startProcess(
                    SimulatedGroup.getHostName(index),
                    environment -> environment.listen(
                            group.catalog.members().get(index).getInternalAddress(),
                            ConnectionKind.INTERNAL,
                            () -> this));
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == JournalFenceDecoder.TEMPLATE_ID) {
                connection = source;
                ownerId = Messages.wrapMessage(new JournalFenceDecoder(), buffer, offset)
                        .ownerId();
            } else if (templateId == JournalReadDecoder.TEMPLATE_ID) {
                message.beginMessage(new JournalReadResultEncoder()).requestId(0); // The response to the pre-vote.
                source.send(message.getBuffer(), message.getLength());
            } else if (templateId == JournalAppendDecoder.TEMPLATE_ID && adoptedSequence < 0) {
                adoptedSequence = Messages.wrapMessage(new JournalAppendDecoder(), buffer, offset)
                        .previousSequence();
            }
        }

        void grantFence(long lastSequence, int lastTerm, long vector) {
            message.beginMessage(new JournalFenceGrantedEncoder())
                    .ownerId(ownerId)
                    .lastSequence(lastSequence)
                    .lastEpoch(Epochs.createEpoch(lastTerm, 0))
                    .incarnationVector(vector);
            sendMessage(new UnsafeBuffer(new byte[0]));
        }

        void sendAck(long matchSequence, long vector) {
            UnsafeBuffer ack = new UnsafeBuffer(new byte[JournalAckEncoder.BLOCK_LENGTH]);
            new JournalAckEncoder().wrap(ack, 0).ownerId(ownerId).matchSequence(matchSequence);
            message.beginMessage(new JournalAcksEncoder())
                    .incarnationVector(vector)
                    .maxDiskGeneration(0);
            sendMessage(ack);
        }

        private void sendMessage(UnsafeBuffer payload) {
            process.execute(
                    () -> connection.send(message.getBuffer(), message.getLength(), payload, 0, payload.capacity()));
            group.world.runFor(5 * SimulatedGroup.MILLISECOND);
        }
    }
}
