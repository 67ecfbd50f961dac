package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateEncoder;
import io.beacon.runtime.Connection;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Forwards, in a writer's process, what replicas need from each other to form a quorum: missing entries, incarnation
 * vectors and a learner's recovery. They may have no direct link. A replica's requestId has the origin in bits 0 and 1, and
 * the destination in bits 2 and 3.
 */
public final class PeerRelay {
    /** The requestId of a writer's own status probes, from which a replica learns that the connection has a relay. */
    public static final long PROBE_REQUEST_ID = 0;

    private static final int INDEX_SUM = JOURNAL_GROUP_SIZE * (JOURNAL_GROUP_SIZE - 1) / 2;
    private static final int INDEX_BITS = 2;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

    private final ReplicaLinks links;
    private final int maxQueuedBytes;
    private final MessageBuffer message = new MessageBuffer();
    private final long[] forwardedVectors = new long[JOURNAL_GROUP_SIZE];

    PeerRelay(ReplicaLinks links, int maxQueuedBytes) {
        this.links = links;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    public static long encodeRequestId(long requestNumber, Member origin, Member destination) {
        return (requestNumber << (2 * INDEX_BITS))
                | ((destination.index() % JOURNAL_GROUP_SIZE) << INDEX_BITS)
                | (origin.index() % JOURNAL_GROUP_SIZE);
    }

    public static long decodeRequestId(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        return switch (templateId) {
            case JournalReadDecoder.TEMPLATE_ID ->
                Messages.wrapMessage(new JournalReadDecoder(), buffer, offset).requestId();
            case JournalReadResultDecoder.TEMPLATE_ID ->
                Messages.wrapMessage(new JournalReadResultDecoder(), buffer, offset)
                        .requestId();
            case JournalRecoverDecoder.TEMPLATE_ID ->
                Messages.wrapMessage(new JournalRecoverDecoder(), buffer, offset)
                        .requestId();
            case JournalRecoveryStateDecoder.TEMPLATE_ID ->
                Messages.wrapMessage(new JournalRecoveryStateDecoder(), buffer, offset)
                        .requestId();
            default -> throw new IllegalArgumentException("message has no requestId: templateId=" + templateId);
        };
    }

    public static boolean isDestination(long requestId, Member replica) {
        return getDestinationIndex(requestId) == replica.index() % JOURNAL_GROUP_SIZE;
    }

    public static int getDestinationIndex(long requestId) {
        return (int) (requestId >> INDEX_BITS) & INDEX_MASK;
    }

    public static int getOriginIndex(long requestId) {
        return (int) requestId & INDEX_MASK;
    }

    void onLinkChange() {
        Arrays.fill(forwardedVectors, 0);
    }

    void forwardVector(int replicaIndex, long incarnationVector) {
        if (incarnationVector != forwardedVectors[replicaIndex]) {
            forwardedVectors[replicaIndex] = incarnationVector;
            message.beginMessage(new JournalVectorUpdateEncoder()).incarnationVector(incarnationVector);
            links.broadcastMessage(message);
        }
    }

    /** Without a link to the destination, the third replica's {@link ReplicaRelay} gets the request. */
    void forwardRequest(DirectBuffer buffer, int offset, int length) {
        long requestId = decodeRequestId(buffer, offset);
        int replicaIndex = getDestinationIndex(requestId);
        if (!links.isConnected(replicaIndex)) {
            replicaIndex = INDEX_SUM - replicaIndex - getOriginIndex(requestId);
        }
        forwardFrame(replicaIndex, buffer, offset, length);
    }

    void forwardResponse(DirectBuffer buffer, int offset, int length) {
        long requestId = decodeRequestId(buffer, offset);
        if (requestId != PROBE_REQUEST_ID) {
            forwardFrame(getOriginIndex(requestId), buffer, offset, length);
        }
    }

    /** The origin repeats a request that is discarded. */
    private void forwardFrame(int replicaIndex, DirectBuffer buffer, int offset, int length) {
        Connection connection = links.getConnection(replicaIndex);
        if (connection != null && connection.getQueuedBytes() < maxQueuedBytes) {
            connection.send(new UnsafeBuffer(buffer, offset, length), length);
        }
    }
}
