package io.beacon.gateway;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.GatewayIds;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.DisconnectReason;
import java.util.LinkedHashSet;
import java.util.Set;

/** Opens the sessions of a shard for the protocol adapters, and enforces the limits that span sessions. */
final class SessionManager {
    static final int TICK_MILLIS = 100;

    private final ShardResources resources;
    private final Router router;
    private final AccessControl accessControl;
    private final CommandAdmission admission;
    private final LoginScheduler loginScheduler;
    private final PairRecorder pairRecorder;
    private final IsolationDetector isolation;
    private final RegistryPositions registryPositions;

    private final CommandFields controlFields = new CommandFields();
    private final SessionTimers timers;
    private final Set<EveryPairTasks> catalogWaiters = new LinkedHashSet<>();
    private final BufferBudget budget;
    private RegistryHistory registryHistory;
    private boolean hasOtherGateway;
    private volatile boolean isolated;

    SessionManager(ShardResources resources, Router router, ApiKeys apiKeys, Catalog catalog) {
        registryHistory = RegistryHistory.readCatalog(catalog);
        this.resources = resources;

        isolation = new IsolationDetector(router.getPartitionLinks(), router.getTickClock());
        this.router = router;
        registryPositions = new RegistryPositions(resources.environment(), router);
        budget = new BufferBudget(resources, router);
        timers = new SessionTimers(resources.environment());
        accessControl = new AccessControl(apiKeys);
        admission = new CommandAdmission(router, resources.clock());
        pairRecorder = new PairRecorder(resources, router.getRegistryChannel());
        loginScheduler = new LoginScheduler(resources.environment(), resources.settings(), router);
        router.getPartitionLinks().setAccessListener(this::applyAccessLists);
    }

    Session openSession(SessionTransport transport) {
        Session session = new Session(
                this,
                transport,
                transport.ordersLogins() ? null : registryPositions.requestPosition(transport.getAcceptDelayNanos()));
        resources.sessionTable().addSession(session);
        return session;
    }

    /** Any thread may call it. */
    boolean isIsolated() {
        return isolated;
    }

    RegistryPositions getRegistryPositions() {
        return registryPositions;
    }

    ShardResources getResources() {
        return resources;
    }

    SessionTimers getTimers() {
        return timers;
    }

    /** Returns the mutable set of those that have a task. */
    Set<EveryPairTasks> getCatalogWaiters() {
        return catalogWaiters;
    }

    BufferBudget getBudget() {
        return budget;
    }

    Router getRouter() {
        return router;
    }

    AccessControl getAccessControl() {
        return accessControl;
    }

    CommandAdmission getAdmission() {
        return admission;
    }

    PairRecorder getPairRecorder() {
        return pairRecorder;
    }

    RegistryHistory getRegistryHistory() {
        return registryHistory;
    }

    LoginScheduler getLoginScheduler() {
        return loginScheduler;
    }

    /** Returns reusable fields for the entries that the gateway itself originates. */
    CommandFields getControlFields() {
        return controlFields;
    }

    void updateCatalog(Catalog catalog) {
        registryHistory = RegistryHistory.readCatalog(catalog);
        isolation.updateCatalog(catalog, GatewayIds.getMemberIndex(resources.gatewayId()));
        hasOtherGateway = catalog.getMembers(Role.GATEWAY).size() > 1;
        applyAccessLists();
    }

    private void applyAccessLists() {
        if (accessControl.updateLists(router.getPartitionLinks().getAccessLists())) {
            resources.sessionTable().copySessions().forEach(Session::checkAccess);
        }
    }

    /** Runs every {@link #TICK_MILLIS}. Timeouts count ticks, so a pause of this process disconnects no client. */
    void onTick() {
        registryPositions.onTick();
        String isolationCause = hasOtherGateway ? isolation.checkIsolation() : null;
        isolated = isolationCause != null;
        if (isolationCause != null) {
            for (Session session : resources.sessionTable().copySessions()) {
                if (session.isAuthenticated()) {
                    session.disconnect(DisconnectReason.UNAVAILABLE, isolationCause);
                }
            }
        }
        for (PairChannel channel : router.checkOwnerContacts()) {
            channel.sessions.copySessions().forEach(session -> session.onOwnerLost(channel.getPairId()));
        }
        router.getPartitionLinks().renewCommitEvidence();
        router.reportOfferedCommands();
        router.getAddedPairGate().requestConfirmation();
        timers.startTick();
        budget.onTick();
        loginScheduler.removeAbandonedLogins();
    }
}
