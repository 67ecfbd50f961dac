package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.protocol.Records;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.routing.PartitionLinks;

/** Decides whether a feed's catalog is current: the leader or the owner of the session registry has lately confirmed it. */
final class CatalogFreshness {
    /** These limits count the feed's heartbeats, so that a pause of the feed does not reach them. */
    private static final int REQUEST_HEARTBEAT_COUNT = 3;

    private static final int TIMEOUT_HEARTBEAT_COUNT = 10;

    private static final long NO_REQUEST_ID = Long.MAX_VALUE;

    private boolean announced;
    private long requestId = NO_REQUEST_ID;
    private long unconfirmedHeartbeatCount = TIMEOUT_HEARTBEAT_COUNT;
    private long leaderlessHeartbeatCount = TIMEOUT_HEARTBEAT_COUNT;
    private volatile boolean leaderHeard;
    private volatile boolean current;

    void recordAnnouncement() {
        announced = true;
        leaderlessHeartbeatCount = 0;
    }

    void onHeartbeat(PartitionLinks links, Catalog catalog) {
        OwnerConfirmations registry = links.getConfirmations(Records.SESSION_REGISTRY_PAIR_ID);
        if (registry.isConfirmed(requestId)) {
            requestId = NO_REQUEST_ID;
            announced = true;
        }
        boolean confirmed = announced
                && links.getAnnouncements().listNewerHolders(catalog.version()).isEmpty();
        announced &= !confirmed;
        unconfirmedHeartbeatCount = confirmed ? 0 : unconfirmedHeartbeatCount + 1;
        if (unconfirmedHeartbeatCount >= REQUEST_HEARTBEAT_COUNT && requestId == NO_REQUEST_ID) {
            requestId = registry.requestConfirmation();
        }
        leaderHeard = ++leaderlessHeartbeatCount < TIMEOUT_HEARTBEAT_COUNT;
        current = unconfirmedHeartbeatCount < TIMEOUT_HEARTBEAT_COUNT;
    }

    /** Any thread may call this method. */
    boolean isCurrent() {
        return current;
    }

    /** Any thread may call this method. */
    boolean hasLeader() {
        return leaderHeard;
    }
}
