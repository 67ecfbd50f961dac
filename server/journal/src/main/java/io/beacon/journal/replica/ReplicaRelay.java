package io.beacon.journal.replica;

import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.client.PeerRelay;
import io.beacon.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Forwards, in a replica's process, one peer's requests to the other. The origin repeats a request that is discarded. */
final class ReplicaRelay {
    private static final int MAX_REQUEST_COUNT = 256;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    private final List<Member> peerMembers;
    private final ReplicaLinks links;
    private final Map<Long, Connection> sourcesByRequestId = new LinkedHashMap<>();

    ReplicaRelay(List<Member> peerMembers, ReplicaLinks links) {
        this.peerMembers = peerMembers;
        this.links = links;
    }

    /** Returns false if the request, whose requestId has the format of {@link PeerRelay}, is for this replica. */
    boolean tryForwardRequest(Connection source, DirectBuffer buffer, int offset, int length) {
        long requestId = PeerRelay.decodeRequestId(buffer, offset);
        for (int peerIndex = 0; peerIndex < peerMembers.size(); peerIndex++) {
            if (PeerRelay.isDestination(requestId, peerMembers.get(peerIndex))) {
                sourcesByRequestId.put(requestId, source);
                if (sourcesByRequestId.size() > MAX_REQUEST_COUNT) {
                    sourcesByRequestId.remove(
                            sourcesByRequestId.keySet().iterator().next());
                }
                forwardFrame(links.getConnection(peerIndex), buffer, offset, length);
                return true;
            }
        }
        return false;
    }

    /** Returns false if the response belongs to no forwarded request. */
    boolean tryForwardResponse(DirectBuffer buffer, int offset, int length) {
        Connection source = sourcesByRequestId.remove(PeerRelay.decodeRequestId(buffer, offset));
        forwardFrame(source, buffer, offset, length);
        return source != null;
    }

    private static void forwardFrame(@Nullable Connection connection, DirectBuffer buffer, int offset, int length) {
        if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
            connection.send(new UnsafeBuffer(buffer, offset, length), length);
        }
    }
}
