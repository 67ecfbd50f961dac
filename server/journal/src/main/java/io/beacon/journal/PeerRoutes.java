package io.beacon.journal;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.Connection;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The routes on which a replica reads from its two peers: 0 and 1 are direct, 2 and 3 pass through a {@link PeerRelay}. */
final class PeerRoutes {
    static final int ROUTE_COUNT = 4;

    private final Member self;
    private final List<Member> peerMembers;
    private final ReplicaLinks links;

    /** Starts at random, because a relay can deliver the response to a request of this replica's previous process. */
    private long requestNumber;

    private int preferredRoute;

    PeerRoutes(Member self, List<Member> peerMembers, ReplicaLinks links, RandomGenerator random) {
        this.self = self;
        this.peerMembers = peerMembers;
        this.links = links;
        requestNumber = random.nextLong();
    }

    int getPreferredRoute() {
        return preferredRoute;
    }

    void setPreferredRoute(int route) {
        preferredRoute = route;
    }

    void onTimeout(int route) {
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

    boolean isRelayed(int route) {
        return route >= peerMembers.size();
    }

    boolean isConnected(int route, PairLog log) {
        Connection connection = findConnection(route, log);
        return connection != null && connection.isOpen();
    }

    long createRequestId(int route) {
        return PeerRelay.encodeRequestId(++requestNumber, self, peerMembers.get(route % peerMembers.size()));
    }

    void sendMessage(int route, PairLog log, MessageBuffer message) {
        Connection connection = findConnection(route, log);
        if (connection != null) {
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    private @Nullable Connection findConnection(int route, PairLog log) {
        return isRelayed(route) ? log.getWriterConnection() : links.getConnection(route);
    }
}
