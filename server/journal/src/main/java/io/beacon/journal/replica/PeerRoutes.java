package io.beacon.journal.replica;

import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The routes from a replica to its two peers: 0 and 1 are direct, 2 and 3 are relayed. A voter uses the {@link PeerRelay} of
 * the log's writer. A learner has no writer, so it searches all writers and the third replica's {@link ReplicaRelay}.
 */
public final class PeerRoutes {
    public static final int ROUTE_COUNT = 4;

    private final Member self;
    private final List<Member> peerMembers;
    private final ReplicaLinks links;

    /** Starts at random, because a relay can deliver the response to a request of this replica's previous process. */
    private long requestNumber;

    private int preferredRoute;

    private final List<Connection> writerConnections = new ArrayList<>();

    /** By peerIndex, the connection that has relayed the last answer to this learner. */
    private final Map<Integer, Connection> recoveryRelays = new HashMap<>();

    /** By peerIndex, the next relay to try: 0 is the third replica, and the others are writerConnections. */
    private final int[] nextRelayIndexes = new int[2];

    PeerRoutes(Member self, List<Member> peerMembers, ReplicaLinks links, RandomGenerator random) {
        this.self = self;
        this.peerMembers = peerMembers;
        this.links = links;
        requestNumber = random.nextLong();
    }

    public int getPreferredRoute() {
        return preferredRoute;
    }

    public void setPreferredRoute(int route) {
        preferredRoute = route;
    }

    public void onTimeout(int route) {
        if (route == preferredRoute) {
            preferredRoute = (route + 1) % ROUTE_COUNT;
        }
    }

    /** A relay costs the writer time, so it is used only until the direct link works again. */
    void onDirectFrame(int peerIndex) {
        if (preferredRoute % peerMembers.size() == peerIndex) {
            preferredRoute = peerIndex;
        }
    }

    void addWriterConnection(Connection connection) {
        if (!writerConnections.contains(connection)) {
            writerConnections.add(connection);
        }
    }

    void onConnectionClosed(Connection connection) {
        writerConnections.remove(connection);
    }

    /** Returns the relay that last worked, unless the request is a repetition. Otherwise it returns each one in turn. */
    public @Nullable Connection selectRecoveryRelay(int peerIndex, boolean repeated) {
        if (!repeated && recoveryRelays.containsKey(peerIndex)) {
            return recoveryRelays.get(peerIndex);
        }
        int relayIndex = nextRelayIndexes[peerIndex] % (writerConnections.size() + 1);
        nextRelayIndexes[peerIndex] = relayIndex + 1;
        return relayIndex == 0 ? links.getConnection(1 - peerIndex) : writerConnections.get(relayIndex - 1);
    }

    void onRecoveryAnswer(int peerIndex, @Nullable Connection connection) {
        if (connection != null && connection != links.getConnection(peerIndex)) {
            recoveryRelays.put(peerIndex, connection);
        }
    }

    public void clearRecoveryRelays() {
        recoveryRelays.clear();
    }

    public boolean isRelayed(int route) {
        return route >= peerMembers.size();
    }

    public boolean isConnected(int route, PairLog log) {
        Connection connection = findConnection(route, log);
        return connection != null && connection.isOpen();
    }

    public long createRequestId(int route) {
        return PeerRelay.encodeRequestId(++requestNumber, self, peerMembers.get(route % peerMembers.size()));
    }

    public void sendMessage(int route, PairLog log, MessageBuffer message) {
        Connection connection = findConnection(route, log);
        if (connection != null) {
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    private @Nullable Connection findConnection(int route, PairLog log) {
        return isRelayed(route)
                ? recoveryRelays.getOrDefault(route % peerMembers.size(), log.getWriterConnection())
                : links.getConnection(route);
    }
}
