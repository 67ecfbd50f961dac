package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.JournalAckDecoder;
import io.beacon.protocol.codec.JournalAcksDecoder;
import io.beacon.protocol.codec.JournalAppendEncoder;
import io.beacon.protocol.codec.JournalAppendRefusedDecoder;
import io.beacon.protocol.codec.JournalCommitNoticeEncoder;
import io.beacon.protocol.codec.JournalFenceEncoder;
import io.beacon.protocol.codec.JournalFenceGrantedDecoder;
import io.beacon.protocol.codec.JournalPromiseConflictDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateEncoder;
import io.beacon.protocol.codec.JournalWatchEncoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends single protocol messages for pair 1 to single replicas, and returns the first reply as text. */
final class ScriptedWriter implements ReplicaLinks.Listener {
    static final int PAIR_ID = 1;
    static final String NO_REPLY = "no reply";

    /** The default is long enough for the transport to close a connection to a host that lost power. */
    long sendDelayNanos = 4 * SimulatedGroup.SECOND;

    private final SimulatedGroup group;
    private final long epoch;
    private final long ownerId;
    private final SimulatedProcess process;
    private final ReplicaLinks links;
    private final MessageBuffer message = new MessageBuffer();
    private final List<String> replies = new ArrayList<>();

    ScriptedWriter(SimulatedGroup group, int term) {
        this.group = group;
        epoch = Epochs.createEpoch(term, 0);
        ownerId = group.createEntryId();
        process = group.world.startProcess("script", environment -> {});
        links = new ReplicaLinks(process.getEnvironment(), () -> group.catalog.getJournalGroup(group.groupIndex), this);
    }

    String sendFence(int replicaIndex) {
        message.beginMessage(new JournalFenceEncoder())
                .pairId(PAIR_ID)
                .partitionId(0)
                .epoch(epoch)
                .ownerId(ownerId);
        return exchangeMessage(replicaIndex, new byte[0]);
    }

    /** The entries start with EPOCH_START if previousTerm is not this writer's term. */
    String sendAppend(
            int replicaIndex, long previousSequence, int previousTerm, int entryCount, long committedSequence) {
        byte[] entries = new byte[entryCount * ENTRY_LENGTH];
        if (previousTerm != Epochs.getTerm(epoch) && entryCount > 0) {
            new EpochEntryEncoder()
                    .wrap(new UnsafeBuffer(entries), 0)
                    .entryType(EntryType.EPOCH_START)
                    .epoch(epoch);
        }
        message.beginMessage(new JournalAppendEncoder())
                .pairId(PAIR_ID)
                .partitionId(0)
                .epoch(epoch)
                .ownerId(ownerId)
                .previousSequence(previousSequence)
                .previousEpoch(Epochs.createEpoch(previousTerm, 0))
                .committedSequence(committedSequence)
                .streamId(0)
                .minClockOffsetNanos(ClockOffset.UNKNOWN_NANOS);
        return exchangeMessage(replicaIndex, entries);
    }

    void sendCommitNotice(int replicaIndex, long sequence) {
        message.beginMessage(new JournalCommitNoticeEncoder())
                .pairId(PAIR_ID)
                .sequence(sequence)
                .epoch(epoch);
        exchangeMessage(replicaIndex, new byte[0]);
    }

    void sendVector(int replicaIndex, long incarnationVector) {
        message.beginMessage(new JournalVectorUpdateEncoder()).incarnationVector(incarnationVector);
        exchangeMessage(replicaIndex, new byte[0]);
    }

    String sendRead(int replicaIndex) {
        encodeRead();
        return exchangeMessage(replicaIndex, new byte[0]);
    }

    /** Returns without waiting for the reply. */
    void startRead(int replicaIndex) {
        group.waitUntil("the link is open", () -> links.isConnected(replicaIndex));
        message.beginMessage(new JournalWatchEncoder()).readerId(0).pairId(PAIR_ID);
        process.execute(() -> links.sendMessage(replicaIndex, message));
        encodeRead();
        process.execute(() -> links.sendMessage(replicaIndex, message));
    }

    private void encodeRead() {
        message.beginMessage(new JournalReadEncoder())
                .requestId(0)
                .pairId(PAIR_ID)
                .maxEntryCount(100)
                .firstSequence(1)
                .targetSequence(0)
                .targetEpoch(0);
    }

    /** A replica creates a log when a message first names it. */
    void createEmptyLogs(int replicaIndex, int logCount) {
        group.waitUntil("the link is open", () -> links.isConnected(replicaIndex));
        process.execute(() -> {
            for (int pairId = 1000; pairId < 1000 + logCount; pairId++) {
                message.beginMessage(new JournalCommitNoticeEncoder())
                        .pairId(pairId)
                        .sequence(0)
                        .epoch(Epochs.NONE);
                links.sendMessage(replicaIndex, message);
            }
        });
        assertThat(sendRead(replicaIndex)).isNotEqualTo(NO_REPLY);
    }

    @Override
    public void onLinkChange(int linkIndex) {}

    @Override
    public void onFrame(int linkIndex, DirectBuffer buffer, int offset, int length) {
        // This writer relays no read to a peer.
        if (Messages.getTemplateId(buffer, offset) != JournalReadDecoder.TEMPLATE_ID) {
            replies.add(describeFrame(buffer, offset, length));
        }
    }

    private String exchangeMessage(int replicaIndex, byte[] payload) {
        group.world.runFor(sendDelayNanos);
        group.waitUntil("the link is open", () -> links.isConnected(replicaIndex));
        replies.clear();
        EntryCodec codec = new EntryCodec();
        int length = codec.encodeEntries(new UnsafeBuffer(payload), 0, payload.length / ENTRY_LENGTH);
        process.execute(() -> links.getConnection(replicaIndex)
                .send(message.getBuffer(), message.getLength(), codec.getPayload(), 0, length));
        return group.world.runUntil(() -> !replies.isEmpty(), 2 * SimulatedGroup.SECOND) ? replies.get(0) : NO_REPLY;
    }

    private static String describeFrame(DirectBuffer buffer, int offset, int length) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case JournalFenceGrantedDecoder.TEMPLATE_ID -> {
                var grant = Messages.wrapMessage(new JournalFenceGrantedDecoder(), buffer, offset);
                yield "granted sequence=" + grant.lastSequence() + " term=" + Epochs.getTerm(grant.lastEpoch());
            }
            case JournalAcksDecoder.TEMPLATE_ID ->
                "ack "
                        + new JournalAckDecoder()
                                .wrap(
                                        buffer,
                                        Messages.getPayloadOffset(buffer, offset),
                                        JournalAckDecoder.BLOCK_LENGTH,
                                        0)
                                .matchSequence();
            case JournalAppendRefusedDecoder.TEMPLATE_ID -> "refused";
            case JournalPromiseConflictDecoder.TEMPLATE_ID -> "conflict";
            case JournalReadResultDecoder.TEMPLATE_ID ->
                "entryCount=" + new EntryCodec().decodeFramePayload(buffer, offset, length);
            default -> throw new AssertionError("templateId=" + Messages.getTemplateId(buffer, offset));
        };
    }
}
