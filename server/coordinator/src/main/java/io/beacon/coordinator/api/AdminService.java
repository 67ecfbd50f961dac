package io.beacon.coordinator.api;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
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
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.catalog.KeyRegistry;
import io.beacon.coordinator.catalog.Membership;
import io.beacon.coordinator.catalog.TradingStatusChanges;
import io.beacon.coordinator.status.StatusBuilder;
import io.beacon.coordinator.status.UpgradePlanner;
import io.beacon.coordinator.status.ZoneSurvival;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations of the admin API, on the environment's thread. A request that is refused throws {@link AdminException}
 * and changes nothing. All but getLeadership, getStatus and getCatalogCopy need the leader.
 */
public final class AdminService {
    private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
    private static final String STORE = "the journal";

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
        return new StatusBuilder(context, currentLeader.get()).buildStatus();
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
        return new StatusBuilder(context, currentLeader.get()).buildOverview();
    }

    public Overview.TrafficHistory getVenueTraffic() {
        return context.traffic.venue.copyHistory();
    }

    public Overview.TrafficHistory getPairTraffic(int pairId) {
        return requirePair(pairId).traffic.copyHistory();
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
        Leader leader = requireLeader();
        PairView pair = requirePair(pairId);
        MigrationRecord active = context.migrations.findActiveRecord(pairId);
        if (active != null) {
            throw createConflict("the pair is migrating: pairId=" + pairId + ", migrationId=" + active.migrationId());
        }
        PairCopy owner = context.failures.findOwner(pair);
        if (owner == null || leader.ownership.isRecovering(pair)) {
            throw createConflict("the pair has no working owner: pairId=" + pairId);
        }
        int group = pair.definition.journalGroup();
        if (!context.failures.hasJournalQuorum(group)) {
            throw createConflict("journal group " + group + " has fewer than 2 ready replicas: pairId=" + pairId);
        }
        int targetId = requestedTargetId == null ? leader.migrations.chooseTarget(owner) : requestedTargetId;
        if (requestedTargetId == null && targetId < 0) {
            throw createConflict("no other partition is ready to receive the pair: pairId=" + pairId);
        }
        PartitionView target = requirePartition(targetId);
        String reason = context.failures.getUnavailableReason(target);
        if (target == owner.partition) {
            reason = "it owns the pair";
        } else if (leader.control.drainingPartitionIds.contains(targetId)) {
            reason = "it is draining";
        }
        if (reason != null) {
            throw createConflict(target.member.getName() + " cannot receive pair " + pairId + ": " + reason);
        }
        return leader.migrations.startMigration(
                owner, targetId, MigrationRecord.Trigger.OPERATOR, "requested by an operator");
    }

    /** Refuses the request if it names a source that does not own the pair. */
    public MigrationRecord requestMigration(int pairId, MigrateRequest request) {
        requireLeader();
        PairCopy owner = context.failures.findOwner(requirePair(pairId));
        Integer sourceId = request.sourcePartitionId();
        if (owner != null && sourceId != null && sourceId != owner.partition.getId()) {
            throw createConflict("the pair is now on " + owner.partition.member.getName() + ": pairId=" + pairId
                    + ", sourcePartitionId=" + sourceId);
        }
        return migratePair(pairId, request.targetPartitionId());
    }

    public MigrationRecord abortMigration(int pairId) {
        Leader leader = requireLeader();
        MigrationRecord active =
                context.migrations.findActiveRecord(requirePair(pairId).getId());
        if (active == null) {
            throw createConflict("the pair is not migrating: pairId=" + pairId);
        }
        LOG.info("abort requested: pairId={}, migrationId={}", pairId, active.migrationId());
        leader.migrations.requestAbort(active);
        return active;
    }

    public CompletableFuture<Acknowledgement> setPolicyEnabled(boolean enabled) {
        Leader leader = requireLeader();
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(STORE);
        leader.control.policyEnabled = enabled;
        leader.control.record.writeDocument(
                createAcknowledger(result, "automatic migration is " + (enabled ? "on" : "off")));
        return result;
    }

    public UpgradeStatus getUpgradeStatus() {
        requireLeader();
        return new UpgradePlanner(context.view.getCatalog(), UpgradePlanner.collectReleases(context))
                .buildStatus(getStatus());
    }

    /** Commits the newest feature level that any member supports, if all of them do. */
    public CompletableFuture<Acknowledgement> finalizeUpgrade() {
        Leader leader = requireLeader();
        Map<String, Release> releasesByName = UpgradePlanner.collectReleases(context);
        int featureLevel = releasesByName.values().stream()
                .mapToInt(Release::newestFeatureLevel)
                .reduce(Feature.NEWEST_LEVEL, Math::max);
        new UpgradePlanner(leader.catalogs.getLatest(), releasesByName).requireSupport(featureLevel);
        return leader.accessChanges.raiseFeatureLevel(featureLevel);
    }

    /** Lets the stopped pairs continue from what the journal holds. */
    public CompletableFuture<Acknowledgement> acceptJournalLoss() {
        Leader leader = requireLeader();
        List<String> losses = context.losses.describeLosses();
        if (losses.isEmpty()) {
            throw createConflict("no node has reported lost entries");
        }
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(STORE);
        String nextStep = context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)
                ? "\n" + ClusterStatus.SUSPENDED_LOGINS_PROBLEM
                : "";
        leader.lossAcceptances.acceptLosses(
                createAcknowledger(result, "the loss is accepted:\n" + String.join("\n", losses) + nextStep));
        return result;
    }

    public CompletableFuture<Acknowledgement> setTradingStatus(int pairId, TradingStatus status) {
        Leader leader = requireLeader();
        PairView pair = requirePair(pairId);
        if (!pair.definition.isTradingPair() || status == TradingStatus.NULL_VAL) {
            throw new AdminException(
                    Kind.INVALID_REQUEST, "invalid trading status change: pairId=" + pairId + ", status=" + status);
        }
        if (status != TradingStatus.DELISTED) {
            requireListed(pair);
        }
        return leader.tradingStatuses.startChange(pair, status);
    }

    /** Completes once the owner has applied the settings. */
    public CompletableFuture<PairDefinition> changePairSettings(int pairId, PairSettings settings) {
        Leader leader = requireLeader();
        PairView pair = requirePair(pairId);
        requireListed(pair);
        return leader.pairSettings.startChange(pair, settings, leader.catalogs, leader.requests);
    }

    public CompletableFuture<PairDefinition> addPair(AddPairRequest request) {
        Leader leader = requireLeader();
        if (context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)) {
            throw createConflict("journal group 0, which numbers the pairs, has lost committed entries");
        }
        if (leader.catalogs.isRestorePending()
                || leader.catalogs.getLatest().keys().loginsSuspended()) {
            throw createConflict("a copy of the catalog may still have the pair; first run `beacon access confirm`");
        }
        leader.catalogs.requireUniqueIdentifiers();
        PairDefinition pair = CatalogAdditions.createPair(
                leader.catalogs.getLatest(),
                leader.control.drainingPartitionIds,
                context.failures::hasJournalQuorum,
                request,
                context.clock.getEpochNanos());
        Catalog changed = CatalogAdditions.addPair(leader.catalogs.getLatest(), pair);
        CompletableFuture<PairDefinition> result =
                leader.requests.addRequest(STORE + ", and the owner of the session registry");
        LOG.info("adding a pair: {}", pair);
        leader.catalogs.storeCommand(
                new Command(CommandType.OPEN_PAIR, pair.pairId()),
                next -> CatalogAdditions.setInitialStatus(
                        changed.withVersion(next.version()), pair.pairId(), request.tradingStatus()),
                0,
                () -> leader.pairAdditions.onCommitted(pair, result));
        return result;
    }

    public CompletableFuture<Member> addPartition(AddPartitionRequest request) {
        Address address = new Address(Objects.requireNonNullElse(request.host(), ""), request.port());
        return addMembers(new AddMembersRequest(Role.PARTITION, List.of(address), request.spare()))
                .thenApply(added -> added.members().get(0));
    }

    public CompletableFuture<MemberList> addMembers(AddMembersRequest request) {
        return changeMembers(catalog -> Membership.addMembers(catalog, request));
    }

    public CompletableFuture<MemberList> replaceMember(String name, Address address, @Nullable String zone) {
        return changeMembers(catalog -> Membership.replaceMember(catalog, name, address, zone, this::isFullyReady));
    }

    public CompletableFuture<Acknowledgement> removeMember(String name) {
        return changeMembers(catalog -> Membership.removeMember(catalog, name, this::isRunning))
                .thenApply(added -> new Acknowledgement(name + " is removed"));
    }

    public CompletableFuture<Acknowledgement> setDraining(int partitionId, boolean draining) {
        Leader leader = requireLeader();
        PartitionView partition = requirePartition(partitionId);
        if (draining
                && context.view.partitions.stream()
                        .noneMatch(other -> other != partition
                                && context.failures.isReady(other)
                                && !leader.control.drainingPartitionIds.contains(other.getId()))) {
            throw createConflict("no other partition is ready to receive the pairs: partitionId=" + partitionId);
        }
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(STORE);
        leader.control.setDraining(partitionId, draining);
        leader.control.record.writeDocument(createAcknowledger(
                result, partition.member.getName() + (draining ? " is draining" : " accepts pairs")));
        return result;
    }

    /** Drains the zone's partitions, and makes its gateways ask their sessions to leave. */
    public CompletableFuture<ZoneStatus> setZoneDraining(ZoneRequest request, boolean draining) {
        Leader leader = requireLeader();
        Catalog catalog = leader.catalogs.getLatest();
        String zone = Membership.requireZone(catalog, request.zone());
        Set<Integer> drainingIds = leader.control.drainingPartitionIds;
        ZoneStatus status = ZoneSurvival.assessZone(context, drainingIds, zone);
        if (draining && !status.survivable() && !status.draining() && !request.force()) {
            throw createConflict("the other zones could not do the work of zone " + zone + ": "
                    + String.join("; ", status.shortages()) + "; --force drains it anyway");
        }
        CompletableFuture<ZoneStatus> result = leader.requests.addRequest(STORE);
        LOG.info("changing a zone: zone={}, draining={}", zone, draining);
        for (PartitionView partition : context.view.partitions) {
            if (partition.zone.equals(zone)) {
                leader.control.setDraining(partition.getId(), draining);
            }
        }
        leader.control.record.writeDocument(() -> {
            Catalog latest = leader.catalogs.getLatest();
            leader.catalogs.storeCatalog(
                    latest.withZones(latest.zones().withDraining(zone, draining)),
                    () -> result.complete(ZoneSurvival.assessZone(context, drainingIds, zone)));
        });
        return result;
    }

    public CompletableFuture<CreatedKey> createKey(int accountId, boolean privileged) {
        return createKey(new CreateKeyRequest(accountId, privileged, false));
    }

    public CompletableFuture<CreatedKey> createKey(CreateKeyRequest request) {
        Leader leader = requireLeader();
        requireIdentifier("accountId", request.accountId());
        CreatedKey key = leader.keys.createKey(request);
        CompletableFuture<CreatedKey> result = leader.requests.addRequest(STORE);
        LOG.info("creating a key: {}", key);
        leader.keys.registerKey(key, () -> result.complete(key));
        return result;
    }

    public KeyPage listKeysAfter(int sessionId) {
        return requireLeader().keys.listKeysAfter(sessionId);
    }

    public CompletableFuture<Acknowledgement> revokeKey(int sessionId) {
        Leader leader = requireLeader();
        requireKey(leader, sessionId);
        Catalog changed = CatalogAdditions.revokeSessions(leader.catalogs.getLatest(), List.of(sessionId));
        return leader.accessChanges.revokeKeys(changed, "the key of session " + sessionId + " is revoked");
    }

    /** Revokes each key above sessionId, whether or not the registry lists it. */
    public CompletableFuture<Acknowledgement> revokeKeysAfter(int sessionId) {
        Leader leader = requireLeader();
        if (sessionId != 0) {
            requireKey(leader, sessionId);
        }
        List<Integer> sessionIds = leader.keys.listSessionsAfter(sessionId);
        Catalog changed = CatalogAdditions.revokeSessions(leader.catalogs.getLatest(), sessionIds);
        KeyState keys = changed.keys().revokeUnregisteredKeysAfter(sessionId);
        return leader.accessChanges.revokeKeys(
                changed.withKeys(keys),
                "the keys after session " + sessionId + " are revoked: keyCount=" + sessionIds.size()
                        + (keys.revokedRanges().equals(changed.keys().revokedRanges())
                                ? ""
                                : ", and the unregistered ones"));
    }

    public CompletableFuture<Acknowledgement> revokeUnregisteredKeys() {
        Leader leader = requireLeader();
        Catalog catalog = leader.catalogs.getLatest();
        return leader.accessChanges.revokeKeys(
                catalog.withKeys(catalog.keys().revokeUnregisteredKeysAfter(0)), "the unregistered keys are revoked");
    }

    public AccessSummary getAccessSummary() {
        return requireLeader().restoreConfirmation.summarizeAccess();
    }

    public CompletableFuture<Acknowledgement> confirmAccess() {
        return requireLeader().restoreConfirmation.confirmAccess();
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
        Leader leader = requireLeader();
        requireIdentifier("accountId", accountId);
        return leader.accessChanges.setAccountDisabled(accountId, disabled);
    }

    /** Completes with the members that are new, or have a new address, once the change is committed. */
    private CompletableFuture<MemberList> changeMembers(UnaryOperator<Catalog> change) {
        Leader leader = requireLeader();
        Catalog previous = leader.catalogs.getLatest();
        Catalog changed = change.apply(previous);
        List<Member> added = subtractMembers(changed, previous);
        CompletableFuture<MemberList> result = leader.requests.addRequest(STORE);
        List<Member> removed = subtractMembers(previous, changed);
        LOG.info("changing the members: added={}, removed={}", added, removed);
        leader.catalogs.storeCatalog(changed, () -> result.complete(new MemberList(added)));
        return result;
    }

    private static List<Member> subtractMembers(Catalog catalog, Catalog excluded) {
        return catalog.members().stream()
                .filter(Predicate.not(new HashSet<>(excluded.members())::contains))
                .toList();
    }

    private boolean isRunning(Member member) {
        NodeView node = context.view.findNode(member.role().getCode(), member.index());
        return node != null && context.failures.isRunning(node);
    }

    /** Until a replacement has committed, the view still has the replaced process under its index. */
    private boolean isFullyReady(Member member) {
        NodeView node = context.view.findNode(member.role().getCode(), member.index());
        return node != null
                && node.member.equals(member)
                && context.failures.isReady(node)
                && node.degradedReason == null;
    }

    private static Runnable createAcknowledger(CompletableFuture<Acknowledgement> result, String message) {
        return () -> PendingRequests.acknowledgeRequest(result, message);
    }

    private Leader requireLeader() {
        Leader leader = currentLeader.get();
        if (leader == null || !leader.catalogs.isSynchronized()) {
            throw new AdminException(
                    Kind.UNAVAILABLE,
                    context.member.getName() + (leader == null ? " is not the leader" : " is loading its records"));
        }
        return leader;
    }

    private PairView requirePair(int pairId) {
        return requireFound(context.view.findPair(pairId), "pairId", pairId);
    }

    private void requireListed(PairView pair) {
        if (!pair.definition.isTradingPair()) {
            throw new AdminException(Kind.INVALID_REQUEST, "not a trading pair: pairId=" + pair.getId());
        }
        PairCopy owner = context.failures.findOwner(pair);
        if (owner != null && owner.tradingStatus == TradingStatus.DELISTED.value()) {
            throw TradingStatusChanges.createDelistedConflict(pair);
        }
    }

    private PartitionView requirePartition(int partitionId) {
        return requireFound(context.view.findPartition(partitionId), "partitionId", partitionId);
    }

    private static <T> T requireFound(@Nullable T value, String name, long identifier) {
        if (value == null) {
            throw new AdminException(Kind.NOT_FOUND, "unknown " + name + "=" + identifier);
        }
        return value;
    }

    private static void requireKey(Leader leader, int sessionId) {
        requireIdentifier("sessionId", sessionId);
        if (!leader.keys.mayHaveKey(sessionId)) {
            throw new AdminException(
                    Kind.NOT_FOUND,
                    "no key has sessionId=" + sessionId + "; it is the second field of the key, bk1.SESSION.ACCOUNT");
        }
    }

    private static void requireIdentifier(String name, int value) {
        if (value < 1 || value > KeyRegistry.MAX_ID) {
            throw new AdminException(
                    Kind.INVALID_REQUEST,
                    name + " must be from 1 to " + KeyRegistry.MAX_ID + ": " + name + "=" + value);
        }
    }

    private static AdminException createConflict(String message) {
        return new AdminException(Kind.CONFLICT, message);
    }
}
