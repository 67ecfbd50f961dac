package io.beacon.cluster;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.PeerReportDecoder;
import io.beacon.protocol.codec.PeerReportEncoder;
import io.beacon.protocol.codec.PeerStatus;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;

/** One node's row of the reachability matrix. A peer that it does not list is RESPONSIVE. */
public final class PeerStatuses {
    /** The index under which a partition reports whether it hears any gateway. */
    public static final int ANY_GATEWAY_INDEX = -1;

    /** The index under which a journal replica reports whether any partition has appended since its process started. */
    public static final int ANY_WRITER_INDEX = -1;

    /** The shortest silence for which a gateway reports a partition as UNRESPONSIVE. */
    public static final long MIN_STALL_NANOS = 12_000_000;

    private static final int ROLE_BITS = 8;

    private final MessageBuffer message = new MessageBuffer();
    private final PeerReportEncoder encoder = new PeerReportEncoder();
    private Map<Integer, PeerStatus> statusesByKey = new TreeMap<>();

    public PeerStatus getStatus(Role role, int index) {
        return statusesByKey.getOrDefault(getKey(role.getCode(), index), PeerStatus.RESPONSIVE);
    }

    /** Returns whether the status has changed. */
    public boolean setStatus(Role role, int index, PeerStatus status) {
        int key = getKey(role.getCode(), index);
        return status == PeerStatus.RESPONSIVE
                ? !statusesByKey.isEmpty() && statusesByKey.remove(key) != null
                : statusesByKey.put(key, status) != status;
    }

    public void broadcastReport(ObjIntConsumer<DirectBuffer> broadcast) {
        PeerReportEncoder.PeersEncoder rows = message.beginMessage(encoder).peersCount(statusesByKey.size());
        statusesByKey.forEach((key, status) -> rows.next()
                .role((short) (key & ((1 << ROLE_BITS) - 1)))
                .peerIndex(key >> ROLE_BITS)
                .status(status));
        broadcast.accept(message.getBuffer(), message.getLength());
    }

    /** Replaces all statuses, and returns whether one has changed. */
    public boolean applyReport(PeerReportDecoder report) {
        Map<Integer, PeerStatus> previous = statusesByKey;
        statusesByKey = new TreeMap<>();
        for (PeerReportDecoder.PeersDecoder row : report.peers()) {
            statusesByKey.put(getKey(row.role(), row.peerIndex()), row.status());
        }
        return !statusesByKey.equals(previous);
    }

    private static int getKey(short roleCode, int index) {
        return index << ROLE_BITS | roleCode;
    }
}
