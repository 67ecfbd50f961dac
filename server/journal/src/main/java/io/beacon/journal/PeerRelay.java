package io.beacon.journal;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateEncoder;
import io.beacon.runtime.Connection;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Forwards, in a writer's process, what two voters need from each other to form a quorum: missing entries and incarnation
 * vectors. They may have no direct link. A replica's requestId has the origin in bits 0 and 1, and the destination in bits 2
 * and 3.
 */
final class PeerRelay {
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

    static long encodeRequestId(long requestNumber, Member origin, Member destination) {
        return (requestNumber << (2 * INDEX_BITS))
                | ((destination.index() % JOURNAL_GROUP_SIZE) << INDEX_BITS)
                | (origin.index() % JOURNAL_GROUP_SIZE);
    }

    static int getDestinationIndex(long requestId) {
        return (int) (requestId >> INDEX_BITS) & INDEX_MASK;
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

    void forwardRead(DirectBuffer buffer, int offset, int length) {
        long requestId =
                Messages.wrapMessage(new JournalReadDecoder(), buffer, offset).requestId();
        forwardFrame(getDestinationIndex(requestId), buffer, offset, length);
    }

    /** The writer's own probes have the requestId 0. */
    void forwardReadResult(DirectBuffer buffer, int offset, int length) {
        long requestId = Messages.wrapMessage(new JournalReadResultDecoder(), buffer, offset)
                .requestId();
        if (requestId != 0) {
            forwardFrame((int) requestId & INDEX_MASK, buffer, offset, length);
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
