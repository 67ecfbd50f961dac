package io.beacon.journal.replica;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.JournalAckEncoder;
import io.beacon.protocol.codec.JournalAcksEncoder;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds back each reply until every change that preceded it is durable. Replies join the open group; sealing moves them
 * to the group that waits for the batch being written.
 */
public final class DurableReplies {
    /** The acknowledgements for one connection, of which each group makes one frame. */
    static final class Outbox {
        private final Connection connection;
        private ExpandableArrayBuffer openAcks = new ExpandableArrayBuffer();
        private ExpandableArrayBuffer sealedAcks = new ExpandableArrayBuffer();
        private int openLength;
        private int sealedLength;

        Outbox(Connection connection) {
            this.connection = connection;
        }

        Connection getConnection() {
            return connection;
        }
    }

    private static final int MAX_OPEN_REPLY_COUNT = 1 << 16;

    private final LongUnaryOperator vectorRestriction;
    private final MessageBuffer message = new MessageBuffer();
    private final JournalAcksEncoder acksEncoder = new JournalAcksEncoder();
    private final JournalAckEncoder ackEncoder = new JournalAckEncoder();
    private List<Outbox> openOutboxes = new ArrayList<>();
    private List<Outbox> sealedOutboxes = new ArrayList<>();
    private List<Runnable> openActions = new ArrayList<>();
    private List<Runnable> sealedActions = new ArrayList<>();
    private int openReplyCount;
    private long sealedVector;
    private long sealedDiskGeneration;

    DurableReplies(LongUnaryOperator vectorRestriction) {
        this.vectorRestriction = vectorRestriction;
    }

    /** Returns the vector for a vote that is sent now. */
    long restrictVector(long incarnationVector) {
        return vectorRestriction.applyAsLong(incarnationVector);
    }

    boolean hasOpenReplies() {
        return openReplyCount > 0;
    }

    boolean hasCapacity() {
        return openReplyCount < MAX_OPEN_REPLY_COUNT;
    }

    void queueAck(Outbox outbox, long ownerId, int streamId, long matchSequence) {
        if (outbox.openLength == 0) {
            openOutboxes.add(outbox);
        }
        ackEncoder
                .wrap(outbox.openAcks, outbox.openLength)
                .ownerId(ownerId)
                .matchSequence(matchSequence)
                .streamId(streamId);
        outbox.openLength += JournalAckEncoder.BLOCK_LENGTH;
        openReplyCount++;
    }

    public void runWhenDurable(Runnable action) {
        openActions.add(action);
        openReplyCount++;
    }

    public void sendWhenDurable(Connection connection, MessageBuffer response) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[response.getLength()]);
        copy.putBytes(0, response.getBuffer(), 0, copy.capacity());
        runWhenDurable(() -> connection.send(copy, copy.capacity()));
    }

    /** The previous sealed group must have been released. */
    void sealReplies(long incarnationVector, long maxDiskGeneration) {
        List<Outbox> outboxes = openOutboxes;
        openOutboxes = sealedOutboxes;
        sealedOutboxes = outboxes;
        List<Runnable> actions = openActions;
        openActions = sealedActions;
        sealedActions = actions;
        for (int index = 0; index < outboxes.size(); index++) {
            Outbox outbox = outboxes.get(index);
            ExpandableArrayBuffer acks = outbox.openAcks;
            outbox.openAcks = outbox.sealedAcks;
            outbox.sealedAcks = acks;
            outbox.sealedLength = outbox.openLength;
            outbox.openLength = 0;
        }
        openReplyCount = 0;
        sealedVector = incarnationVector;
        sealedDiskGeneration = maxDiskGeneration;
    }

    void releaseSealedReplies() {
        message.beginMessage(acksEncoder)
                .incarnationVector(restrictVector(sealedVector))
                .maxDiskGeneration(sealedDiskGeneration);
        for (int index = 0; index < sealedOutboxes.size(); index++) {
            Outbox outbox = sealedOutboxes.get(index);
            outbox.connection.send(message.getBuffer(), message.getLength(), outbox.sealedAcks, 0, outbox.sealedLength);
        }
        sealedOutboxes.clear();
        sealedActions.forEach(Runnable::run);
        sealedActions.clear();
    }
}
