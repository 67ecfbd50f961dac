package io.beacon.gateway;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.codec.DisconnectReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Opens the sessions of a shard for the protocol adapters, and enforces the limits that span sessions. */
final class SessionManager {
    static final int TICK_MILLIS = 100;

    private record BufferUsage(Session session, long bytes) {}

    private final ShardResources resources;
    private final Router router;
    private final AccessControl accessControl;
    private final LoginScheduler loginScheduler;
    private final IsolationDetector isolation;
    private final boolean hasOtherGateway;
    private final CommandFields controlFields = new CommandFields();

    SessionManager(ShardResources resources, Router router, ApiKeys apiKeys, boolean hasOtherGateway) {
        this.resources = resources;
        this.hasOtherGateway = hasOtherGateway;
        isolation = new IsolationDetector(router.getPartitionLinks());
        this.router = router;
        accessControl = new AccessControl(apiKeys);
        loginScheduler = new LoginScheduler(resources.settings());
        router.getPartitionLinks().setAccessListener(this::applyAccessLists);
    }

    Session openSession(SessionTransport transport) {
        Session session = new Session(this, transport);
        resources.sessionTable().addSession(session);
        return session;
    }

    ShardResources getResources() {
        return resources;
    }

    Router getRouter() {
        return router;
    }

    AccessControl getAccessControl() {
        return accessControl;
    }

    LoginScheduler getLoginScheduler() {
        return loginScheduler;
    }

    /** Returns reusable fields for the entries that the gateway itself originates. */
    CommandFields getControlFields() {
        return controlFields;
    }

    void applyAccessLists() {
        accessControl.updateLists(router.getPartitionLinks().getAccessLists());
        resources.sessionTable().copySessions().forEach(Session::checkAccess);
    }

    /** Runs every {@link #TICK_MILLIS}. Timeouts count ticks, so a pause of this process disconnects no client. */
    void onTick() {
        List<Session> sessions = resources.sessionTable().copySessions();
        boolean isolated = hasOtherGateway && isolation.checkIsolation();
        long totalBytes = 0;
        for (Session session : sessions) {
            if (isolated && session.isAuthenticated()) {
                session.disconnect(
                        DisconnectReason.UNAVAILABLE,
                        "the gateway reaches no partition: timeoutMillis=" + IsolationDetector.TIMEOUT_MILLIS);
            }
            session.onTick();
            totalBytes += session.getBufferedBytes();
        }
        loginScheduler.removeAbandonedLogins();
        if (totalBytes > resources.settings().maxShardBufferBytes()) {
            disconnectLargestSessions(
                    sessions, totalBytes - resources.settings().maxShardBufferBytes());
        }
    }

    private static void disconnectLargestSessions(List<Session> sessions, long excessBytes) {
        List<BufferUsage> usages = new ArrayList<>();
        sessions.forEach(session -> usages.add(new BufferUsage(session, session.getBufferedBytes())));
        usages.sort(Comparator.comparingLong(BufferUsage::bytes).reversed());
        long freedBytes = 0;
        for (int index = 0; index < usages.size() && freedBytes < excessBytes; index++) {
            BufferUsage usage = usages.get(index);
            usage.session()
                    .disconnect(
                            DisconnectReason.SLOW_CONSUMER,
                            "gateway buffers are full: sessionBufferedBytes=" + usage.bytes());
            freedBytes += usage.bytes();
        }
    }
}
