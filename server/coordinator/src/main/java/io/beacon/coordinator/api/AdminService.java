package io.beacon.coordinator.api;

import static io.beacon.coordinator.api.RequestChecks.createConflict;
import static io.beacon.coordinator.api.RequestChecks.requireFound;
import static io.beacon.coordinator.api.RequestChecks.requirePair;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Release;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.KeyPage;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.coordinator.admin.AdminMessages.MemberList;
import io.beacon.coordinator.admin.AdminMessages.MigrateRequest;
import io.beacon.coordinator.admin.AdminMessages.SecretStatus;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.admin.UpgradeStatus;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.status.PairPage;
import io.beacon.coordinator.status.StatusBuilder;
import io.beacon.coordinator.status.UpgradePlanner;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of the admin API, on the environment's thread. A request that is refused throws {@link AdminException}
 * and changes nothing. All but getLeadership, getStatus and getCatalogCopy need the leader.
 */
public final class AdminService {
    static final String STORE = "the journal";

    private final CoordinatorContext context;

    private final Supplier<@Nullable Leader> currentLeader;
    private final Runnable resignLeadership;

    public AdminService(
            CoordinatorContext context, Supplier<@Nullable Leader> currentLeader, Runnable resignLeadership) {
        this.resignLeadership = resignLeadership;
        this.context = context;

        this.currentLeader = currentLeader;
    }

    /** After an unexpected exception the leader's state may differ from its log, so the term ends and the next one replays it. */
    <T> T runChange(Supplier<T> change) {
        try {
            return change.get();
        } catch (AdminException refusal) {
            throw refusal;
        } catch (RuntimeException e) {
            if (currentLeader.get() != null) {
                resignLeadership.run();
            }
            throw e;
        }
    }

    public Leadership getLeadership() {
        return new Leadership(context.member.getName(), currentLeader.get() != null);
    }

    public ClusterStatus getStatus() {
        return getStatusPage(PairPage.ALL);
    }

    public ClusterStatus getStatusPage(PairPage page) {
        return new StatusBuilder(context, currentLeader.get()).buildStatus(page);
    }

    /** Returns the members, pairs and feed assignments, without the keys and access lists. */
    public Catalog getCatalog() {
        requireLeader();
        return getCatalogCopy();
    }

    /** As {@link #getCatalog}, but a follower answers too, with a committed version that may be old. */
    public Catalog getCatalogCopy() {
        if (!context.view.getCatalog().isCommitted()) {
            throw new AdminException(Kind.UNAVAILABLE, context.member.getName() + " has not read the catalog yet");
        }
        return context.view
                .getCatalog()
                .withKeys(KeyState.EMPTY)
                .withRevokedSessions(List.of())
                .withDisabledAccounts(List.of());
    }

    public Overview getOverview() {
        return new StatusBuilder(context, currentLeader.get()).buildOverview(PairPage.ALL);
    }

    public Overview getOverviewPage(long pageNumber) {
        return new StatusBuilder(context, currentLeader.get())
                .buildOverview(PairPage.selectPage(pageNumber, context.view.pairs.size()));
    }

    public Overview.TrafficHistory getVenueTraffic() {
        return context.traffic.copyVenueHistory();
    }

    public Overview.TrafficHistory getPairTraffic(int pairId) {
        return context.traffic.copyPairHistory(requirePair(context.view, pairId));
    }

    public List<MigrationRecord> getMigrations() {
        requireLeader();
        return context.migrations.getRecords();
    }

    public MigrationRecord getMigration(long migrationId) {
        return requireLeader()
                .migrations
                .hideUnstoredCompletion(
                        requireFound(context.migrations.findRecord(migrationId), "migrationId", migrationId));
    }

    public MigrationRecord migratePair(int pairId, @Nullable Integer requestedTargetId) {
        return new PairRequests(context, requireLeader()).migratePair(pairId, requestedTargetId);
    }

    public MigrationRecord requestMigration(int pairId, MigrateRequest request) {
        return new PairRequests(context, requireLeader()).requestMigration(pairId, request);
    }

    public MigrationRecord abortMigration(int pairId) {
        return new PairRequests(context, requireLeader()).abortMigration(pairId);
    }

    public CompletableFuture<Acknowledgement> setPolicyEnabled(boolean enabled) {
        Leader leader = requireWritableLog();
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(STORE);
        leader.control.policyEnabled = enabled;
        leader.control.record.writeDocument(
                createAcknowledger(result, "automatic migration is " + (enabled ? "on" : "off")));
        return result;
    }

    public UpgradeStatus getUpgradeStatus() {
        requireLeader();
        return new UpgradePlanner(context.view.getCatalog(), UpgradePlanner.collectReleases(context))
                .buildStatus(getStatus(), UpgradePlanner.collectConnectionCounts(context));
    }

    /** Applies the leader's cluster file, which must have fileDigest, also if it changes more than it adds. */
    public CompletableFuture<Acknowledgement> applyClusterFile(long fileDigest) {
        return new MemberRequests(context, requireIntactLog()).applyClusterFile(fileDigest);
    }

    /** Commits the newest feature level that any member supports, if all of them do. */
    public CompletableFuture<Acknowledgement> finalizeUpgrade() {
        Leader leader = requireWritableLog();
        Map<String, Release> releasesByName = UpgradePlanner.collectReleases(context);
        int featureLevel = releasesByName.values().stream()
                .mapToInt(Release::newestFeatureLevel)
                .reduce(Feature.NEWEST_LEVEL, Math::max);
        new UpgradePlanner(leader.catalogs.getLatest(), releasesByName).requireSupport(featureLevel);
        CompletableFuture<Acknowledgement> result = leader.accessChanges.raiseFeatureLevel(featureLevel);
        leader.catalogs.retryConflicts();
        return result;
    }

    /** Lets the stopped pairs continue from what the journal holds. */
    public CompletableFuture<Acknowledgement> acceptJournalLoss() {
        Leader leader = requireLeader();
        List<String> losses = context.losses.describeLosses();
        if (losses.isEmpty()) {
            throw createConflict("no node has reported lost entries");
        }
        CompletableFuture<Acknowledgement> result =
                leader.requests.addRequest("two replicas of each of those groups, and " + STORE);
        String nextStep = context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)
                ? "\n" + ClusterStatus.SUSPENDED_LOGINS_PROBLEM
                : "";
        Environment.Cancellable acceptance = leader.lossAcceptances.acceptLosses(
                createAcknowledger(result, "the loss is accepted:\n" + String.join("\n", losses) + nextStep));
        var unused = result.whenComplete((acknowledgement, failure) -> acceptance.cancel());
        return result;
    }

    public CompletableFuture<Acknowledgement> setTradingStatus(int pairId, TradingStatus status) {
        return setTradingStatus(pairId, status, null);
    }

    public CompletableFuture<Acknowledgement> setTradingStatus(
            int pairId, TradingStatus status, @Nullable Long auctionEndEpochNanos) {
        Leader leader = status == TradingStatus.OPEN || status == TradingStatus.AUCTION
                ? requireIntactLog()
                : requireWritableLog();
        return new PairRequests(context, leader).setTradingStatus(pairId, status, auctionEndEpochNanos);
    }

    public CompletableFuture<PairDefinition> changePairSettings(int pairId, PairSettings settings) {
        return new PairRequests(context, requireWritableLog()).changePairSettings(pairId, settings);
    }

    public CompletableFuture<PairDefinition> addPair(AddPairRequest request) {
        return new PairRequests(context, requireWritableLog()).addPair(request);
    }

    public CompletableFuture<Member> addPartition(AddPartitionRequest request) {
        return new MemberRequests(context, requireWritableLog()).addPartition(request);
    }

    public CompletableFuture<MemberList> addMembers(AddMembersRequest request) {
        return new MemberRequests(context, requireWritableLog()).addMembers(request);
    }

    public CompletableFuture<MemberList> replaceMember(String name, Address address, @Nullable String zone) {
        return new MemberRequests(context, requireWritableLog()).replaceMember(name, address, zone);
    }

    public CompletableFuture<Acknowledgement> removeMember(String name) {
        return new MemberRequests(context, requireIntactLog()).removeMember(name);
    }

    public CompletableFuture<Acknowledgement> setDraining(int partitionId, boolean draining) {
        return new MemberRequests(context, requireWritableLog()).setDraining(partitionId, draining);
    }

    public CompletableFuture<Acknowledgement> setMemberDraining(String name, boolean draining) {
        return new MemberRequests(context, requireWritableLog()).setMemberDraining(name, draining, resignLeadership);
    }

    public CompletableFuture<ZoneStatus> setZoneDraining(ZoneRequest request, boolean draining) {
        return new MemberRequests(context, requireWritableLog()).setZoneDraining(request, draining);
    }

    public CompletableFuture<CreatedKey> createKey(int accountId, boolean privileged) {
        return createKey(new CreateKeyRequest(accountId, privileged, false));
    }

    public CompletableFuture<CreatedKey> createKey(CreateKeyRequest request) {
        return new AccessRequests(requireWritableLog()).createKey(request);
    }

    public KeyPage listKeysAfter(int sessionId) {
        return requireLeader().keys.listKeysAfter(sessionId);
    }

    public CompletableFuture<Acknowledgement> revokeKey(int sessionId) {
        return new AccessRequests(requireWritableLog()).revokeKey(sessionId);
    }

    public CompletableFuture<Acknowledgement> revokeKeysAfter(int sessionId) {
        return new AccessRequests(requireWritableLog()).revokeKeysAfter(sessionId);
    }

    public CompletableFuture<Acknowledgement> revokeUnregisteredKeys() {
        return new AccessRequests(requireWritableLog()).revokeUnregisteredKeys();
    }

    public AccessSummary getAccessSummary() {
        return requireLeader().restoreConfirmation.summarizeAccess();
    }

    public CompletableFuture<Acknowledgement> confirmAccess() {
        return confirmAccess(new ConfirmAccessRequest(null));
    }

    public CompletableFuture<Acknowledgement> confirmAccess(ConfirmAccessRequest request) {
        return requireWritableLog().restoreConfirmation.confirmAccess(request.unfundedPairCount());
    }

    public SecretStatus getSecretStatus() {
        requireLeader();
        Catalog catalog = context.view.getCatalog();
        return new SecretStatus(
                catalog.keys().secretFingerprint(),
                context.view.nodes.stream()
                        .filter(node -> node.catalogVersion < catalog.version())
                        .map(node -> node.member.getName())
                        .toList());
    }

    public CompletableFuture<Acknowledgement> setAccountDisabled(int accountId, boolean disabled) {
        return new AccessRequests(disabled ? requireWritableLog() : requireIntactLog())
                .setAccountDisabled(accountId, disabled);
    }

    static Runnable createAcknowledger(CompletableFuture<Acknowledgement> result, String message) {
        return () -> PendingRequests.acknowledgeRequest(result, message);
    }

    /** For a change that is not imported from the nodes' copies if the newer disks of the catalog's log are put back. */
    private Leader requireIntactLog() {
        Leader leader = requireWritableLog();
        if (context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)) {
            throw createConflict("journal group 0, which holds the catalog, has lost committed entries");
        }
        return leader;
    }

    /** For a command that appends to the catalog's log. An acceptance of a loss is exempt, because the commits may wait for it. */
    private Leader requireWritableLog() {
        Leader leader = requireLeader();
        leader.catalogs.requireAppendCapacity();
        return leader;
    }

    private Leader requireLeader() {
        Leader leader = currentLeader.get();
        if (leader == null || !leader.catalogs.isSynchronized()) {
            throw new AdminException(
                    Kind.UNAVAILABLE,
                    context.member.getName() + (leader == null ? " is not the leader" : " is loading its records"));
        }
        if (!leader.leadership.isConfirmed()) {
            throw new AdminException(
                    Kind.UNAVAILABLE, context.member.getName() + " was paused, and may no longer be the leader");
        }
        return leader;
    }
}
