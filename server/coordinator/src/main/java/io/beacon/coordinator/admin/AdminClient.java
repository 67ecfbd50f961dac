package io.beacon.coordinator.admin;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ClusterTls;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.cluster.SecretRotation;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.ApplyFileRequest;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.KeyPage;
import io.beacon.coordinator.admin.AdminMessages.KeySummary;
import io.beacon.coordinator.admin.AdminMessages.MemberList;
import io.beacon.coordinator.admin.AdminMessages.MigrateRequest;
import io.beacon.coordinator.admin.AdminMessages.PolicyRequest;
import io.beacon.coordinator.admin.AdminMessages.RemoveMemberRequest;
import io.beacon.coordinator.admin.AdminMessages.ReplaceMemberRequest;
import io.beacon.coordinator.admin.AdminMessages.SecretStatus;
import io.beacon.coordinator.admin.AdminMessages.TradingStatusRequest;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.monitoring.ReadAccess;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.security.ListenerOwners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A blocking client of the admin API. Every method throws {@link AdminException} on failure. Thread safe. */
public final class AdminClient {
    private static final Duration DEFAULT_LEADER_TIMEOUT = Duration.ofSeconds(10);
    /** A session learns of a drain within 3 s, and starts to move within 5 s. */
    static final Duration SESSION_MOVE_DURATION = Duration.ofSeconds(10);

    private static final long POLL_INTERVAL_MILLIS = 50;

    /** Every response of a coordinator names its cluster in this header. */
    public static final String CLUSTER_ID_HEADER = "Beacon-Cluster-Id";

    private final AdminTransport transport;
    private final List<Member> coordinators;

    public AdminClient(ClusterFile file) {
        this(
                file.getCatalog(),
                file::findAssignedClusterId,
                file.readSecrets().listAccepted(),
                file.getTls().createClientTls(),
                file.getPlaintextOwners(),
                () -> isUpgradePending(file),
                DEFAULT_LEADER_TIMEOUT);
    }

    /** For a cluster without TLS. */
    public AdminClient(Catalog catalog, byte[] clusterSecret) {
        this(catalog, clusterSecret, null, DEFAULT_LEADER_TIMEOUT);
    }

    /** Each call except getStatus waits up to leaderTimeout for a leader. */
    public AdminClient(Catalog catalog, byte[] clusterSecret, @Nullable ClientTls tls, Duration leaderTimeout) {
        this(
                catalog,
                catalog::clusterId,
                List.of(clusterSecret),
                tls,
                tls == null ? ListenerOwners.DEFAULT : null,
                () -> isUpgradePending(catalog),
                leaderTimeout);
    }

    /** Uses only clusterSecret, which is one of the secrets of file. */
    public AdminClient(ClusterFile file, byte[] clusterSecret, Duration leaderTimeout) {
        this(
                file.getCatalog(),
                file::findAssignedClusterId,
                List.of(clusterSecret),
                file.getTls().createClientTls(),
                file.getPlaintextOwners(),
                () -> isUpgradePending(file),
                leaderTimeout);
    }

    private AdminClient(
            Catalog catalog,
            Supplier<String> clusterIdSource,
            List<byte[]> secrets,
            @Nullable ClientTls tls,
            @Nullable ListenerOwners plaintextOwners,
            BooleanSupplier runsPreviousRelease,
            Duration leaderTimeout) {
        coordinators = catalog.getMembers(Role.COORDINATOR);
        transport = new AdminTransport(
                coordinators.stream().map(Member::getHttpAddress).toList(),
                clusterIdSource,
                secrets.stream().map(AdminTokens::createToken).toList(),
                tls,
                plaintextOwners,
                runsPreviousRelease,
                leaderTimeout);
    }

    /** Returns whether this machine has a coordinator's copy of the catalog, and each one predates the signed requests. */
    private static boolean isUpgradePending(ClusterFile file) {
        List<Catalog> copies = new ArrayList<>();
        for (Member coordinator : file.getCatalog().getMembers(Role.COORDINATOR)) {
            Path path = file.getDataDirectory(coordinator).resolve(CatalogFile.FILE_NAME);
            try {
                if (Files.exists(path)) {
                    copies.add(CatalogFile.readFile(path));
                }
            } catch (IOException e) {
                return false;
            }
        }
        return !copies.isEmpty() && copies.stream().allMatch(AdminClient::isUpgradePending);
    }

    private static boolean isUpgradePending(Catalog catalog) {
        return catalog.isCommitted() && !catalog.isEnabled(Feature.SIGNED_ADMIN_REQUESTS);
    }

    /** Returns the leader's view, or a follower's if there is no leader. Does not wait for an election. */
    public ClusterStatus getStatus() {
        return transport.readFromAny("/v1/status", ClusterStatus.class);
    }

    /** Returns the cluster's problems, or why its status is unknown, or null if it is ready. Does not throw. */
    public @Nullable String getNotReadyReason() {
        return getNotReadyReason(ClusterStatus::problems);
    }

    /** As {@link #getNotReadyReason()}, for the problems of these members only. */
    public @Nullable String getNotReadyReason(List<Member> members) {
        return getNotReadyReason(status -> members.stream()
                .flatMap(member -> status.listProblems(member).stream())
                .toList());
    }

    /** Returns whether the cluster has no problem other than degraded nodes and full books. Does not throw. */
    public boolean isServing() {
        try {
            ClusterStatus status = getStatus();
            return status.listStartProblems().size()
                    == status.nodes().stream()
                            .filter(ClusterStatus.NodeStatus::degraded)
                            .count();
        } catch (AdminException e) {
            return false;
        }
    }

    private @Nullable String getNotReadyReason(Function<ClusterStatus, List<String>> selectProblems) {
        try {
            List<String> problems = selectProblems.apply(getStatus());
            return problems.isEmpty() ? null : String.join("; ", problems);
        } catch (AdminException e) {
            return e.getMessage();
        }
    }

    /** Polls until the cluster is ready. The TIMEOUT exception lists the remaining problems. */
    public ClusterStatus waitUntilReady(Duration timeout) {
        return pollUntil(
                timeout,
                this::getStatus,
                status -> status.ready() ? null : "the cluster is not ready: " + String.join("; ", status.problems()));
    }

    public ClusterStatus waitUntilTrading(Duration timeout) {
        return pollUntil(
                timeout,
                this::getStatus,
                status -> status.trading()
                        ? null
                        : "the cluster is not trading: " + String.join("; ", status.problems()));
    }

    /** Returns the active migrations and the retained history, oldest first. */
    public List<MigrationRecord> getMigrations() {
        return transport
                .callLeader("GET", "/v1/migrations", null, MigrationRecord.History.class)
                .migrations();
    }

    public MigrationRecord getMigration(long migrationId) {
        return transport.callLeader("GET", "/v1/migrations/" + migrationId, null, MigrationRecord.class);
    }

    /** Starts a migration. If targetPartitionId is null, the coordinator chooses and prefers an empty spare. */
    public MigrationRecord migratePair(int pairId, @Nullable Integer targetPartitionId) {
        return transport.callLeader(
                "POST",
                "/v1/pairs/" + pairId + "/migrate",
                new MigrateRequest(targetPartitionId, null),
                MigrationRecord.class);
    }

    /** Asks the source to abort the pair's migration. A migration that has sealed the epoch still completes. */
    public MigrationRecord abortMigration(int pairId) {
        return transport.callLeader("POST", "/v1/pairs/" + pairId + "/abort", null, MigrationRecord.class);
    }

    /** Polls until the migration has completed or was aborted. */
    public MigrationRecord waitUntilFinished(long migrationId, Duration timeout) {
        return pollUntil(
                timeout,
                () -> getMigration(migrationId),
                migration -> migration.isFinished()
                        ? null
                        : "migration " + migrationId + " is in phase "
                                + migration.progress().phase());
    }

    /** Turns automatic migration on or off. The setting is stored. Failover, drains and requests are unaffected. */
    public Acknowledgement setPolicyEnabled(boolean enabled) {
        return transport.callLeader("PUT", "/v1/policy", new PolicyRequest(enabled), Acknowledgement.class);
    }

    /** Lets the pairs whose journal has lost entries continue without them. Nodes discard what derives from them. */
    public Acknowledgement acceptJournalLoss() {
        return transport.callLeader("POST", "/v1/journal/accept-loss", null, Acknowledgement.class);
    }

    public UpgradeStatus getUpgradeStatus() {
        return transport.callLeader("GET", "/v1/upgrade", null, UpgradeStatus.class);
    }

    /** Returns once every pair follows the matching rules of the new feature level. */
    public Acknowledgement finalizeUpgrade() {
        return transport.callLeader("POST", "/v1/upgrade/finalize", null, Acknowledgement.class);
    }

    /** Returns once the catalog has the leader's cluster file, which must have fileDigest. */
    public Acknowledgement applyClusterFile(long fileDigest) {
        return transport.callLeader(
                "POST", "/v1/cluster-file/apply", new ApplyFileRequest(fileDigest), Acknowledgement.class);
    }

    public AccessSummary getAccessSummary() {
        return transport.callLeader("GET", "/v1/access", null, AccessSummary.class);
    }

    /** Ends the suspension of logins that follows a restore. */
    public Acknowledgement confirmAccess(ConfirmAccessRequest request) {
        return transport.callLeader("POST", "/v1/access/confirm", request, Acknowledgement.class);
    }

    /** Returns once the owner has applied the status. */
    public Acknowledgement setTradingStatus(int pairId, TradingStatus status) {
        return setTradingStatus(pairId, status, null);
    }

    public Acknowledgement setTradingStatus(int pairId, TradingStatus status, @Nullable Long auctionEndEpochNanos) {
        return transport.callLeader(
                "PUT",
                "/v1/pairs/" + pairId + "/trading-status",
                new TradingStatusRequest(status, auctionEndEpochNanos),
                Acknowledgement.class);
    }

    /** Returns once the pair is stored; it becomes available shortly afterwards. */
    public PairDefinition changePairSettings(int pairId, PairSettings settings) {
        return transport.callLeader("POST", "/v1/pairs/" + pairId + "/settings", settings, PairDefinition.class);
    }

    public PairDefinition addPair(AddPairRequest request) {
        return transport.callLeader("POST", "/v1/pairs", request, PairDefinition.class);
    }

    public Member addPartition(AddPartitionRequest request) {
        return transport.callLeader("POST", "/v1/partitions", request, Member.class);
    }

    public MemberList addMembers(AddMembersRequest request) {
        return transport.callLeader("POST", "/v1/members", request, MemberList.class);
    }

    /** Returns once the change is stored; the member's process ends when it receives it. */
    public Acknowledgement removeMember(String name) {
        return transport.callLeader("POST", "/v1/members/remove", new RemoveMemberRequest(name), Acknowledgement.class);
    }

    public MemberList replaceMember(String name, Address address) {
        return replaceMember(name, address, null);
    }

    /** Without zone, the cluster file's zones decide. */
    public MemberList replaceMember(String name, Address address, @Nullable String zone) {
        return transport.callLeader(
                "POST", "/v1/members/replace", new ReplaceMemberRequest(name, address, zone), MemberList.class);
    }

    /** Returns once the setting is stored; the pairs move afterwards. */
    public Acknowledgement setDraining(int partitionId, boolean draining) {
        String path = "/v1/partitions/" + partitionId + (draining ? "/drain" : "/undrain");
        return transport.callLeader("POST", path, null, Acknowledgement.class);
    }

    /** Returns once the setting is stored, or the coordinator has resigned. See {@link UpgradeClient#waitUntilDrained}. */
    public Acknowledgement setMemberDraining(String name, boolean draining) {
        return transport.callLeader(
                "POST",
                draining ? "/v1/members/drain" : "/v1/members/undrain",
                new RemoveMemberRequest(name),
                Acknowledgement.class);
    }

    /** Polls until the partition owns no pair and takes part in no migration. */
    public ClusterStatus waitUntilDrained(int partitionId, Duration timeout) {
        return pollUntil(timeout, this::getStatus, status -> {
            List<Integer> pairIds = status.pairs().stream()
                    .filter(pair -> pair.ownerPartitionId() == partitionId)
                    .map(ClusterStatus.PairStatus::pairId)
                    .toList();
            return status.leader() && status.isDrained(partitionId)
                    ? null
                    : "partition " + partitionId + " is not drained: pairIds=" + pairIds + ", activeMigrationCount="
                            + status.activeMigrations().size() + ", leader=" + status.leader();
        });
    }

    /** Returns once the setting is stored; the pairs and sessions move afterwards. */
    public ZoneStatus setZoneDraining(ZoneRequest request, boolean draining) {
        return transport.callLeader(
                "POST", draining ? "/v1/zones/drain" : "/v1/zones/undrain", request, ZoneStatus.class);
    }

    /** Polls until the zone's partitions are drained, and its sessions have left or had the time to. With requiresSurvival, its loss must also still be survivable. */
    public ZoneStatus waitUntilZoneDrained(String zoneName, boolean requiresSurvival, Duration timeout) {
        long sessionDeadlineNanos = System.nanoTime() + SESSION_MOVE_DURATION.toNanos();
        return getZone(zoneName, pollUntil(timeout, this::getStatus, status -> {
            ZoneStatus zone = getZone(zoneName, status);
            List<String> partitionNames = status.nodes().stream()
                    .filter(node -> node.role().equals(Role.PARTITION.getLabel())
                            && zone.members().contains(node.name())
                            && !status.isDrained(node.index()))
                    .map(ClusterStatus.NodeStatus::name)
                    .toList();
            if (requiresSurvival && !zone.survivable()) {
                return "the other zones could no longer do the work of zone " + zoneName + ": "
                        + String.join("; ", zone.shortages());
            }
            boolean sessionsMoved = zone.connectionCount() == 0 || System.nanoTime() - sessionDeadlineNanos > 0;
            return status.leader() && partitionNames.isEmpty() && sessionsMoved
                    ? null
                    : "zone " + zoneName + " is not drained: partitions=" + partitionNames + ", connectionCount="
                            + zone.connectionCount() + ", leader=" + status.leader();
        }));
    }

    private static ZoneStatus getZone(String zoneName, ClusterStatus status) {
        return status.zones().stream()
                .filter(zone -> zone.name().equals(zoneName))
                .findAny()
                .orElseThrow(() -> new AdminException(Kind.NOT_FOUND, "no member is in zone " + zoneName));
    }

    public CreatedKey createKey(int accountId, boolean privileged) {
        return createKey(new CreateKeyRequest(accountId, privileged, false));
    }

    public CreatedKey createKey(CreateKeyRequest request) {
        return transport.callLeader("POST", "/v1/keys", request, CreatedKey.class);
    }

    public Acknowledgement revokeUnregisteredKeys() {
        return transport.callLeader("POST", "/v1/keys/revoke-unregistered", null, Acknowledgement.class);
    }

    /** Polls until every member accepts secret, and has the catalog that keeps the keys valid without the older one. */
    public void waitUntilSecretAccepted(byte[] secret, ClusterTls tls, Duration timeout) {
        var unused = pollUntil(
                timeout,
                () -> listMembersWithout(secret, tls),
                names -> names.isEmpty()
                        ? null
                        : "these members do not have the staged secret yet: " + String.join(", ", names));
    }

    /** Reads every page, and returns the keys that filter accepts. */
    public KeyPage listKeys(Predicate<KeySummary> filter) {
        List<KeySummary> keys = new ArrayList<>();
        String path = "/v1/keys";
        while (true) {
            KeyPage page = transport.callLeader("GET", path, null, KeyPage.class);
            page.keys().stream().filter(filter).forEach(keys::add);
            if (!page.hasMore()) {
                return new KeyPage(keys, false, page.unregisteredRanges());
            }
            path = "/v1/keys/" + page.keys().get(page.keys().size() - 1).sessionId() + "/after";
        }
    }

    public Acknowledgement revokeKeysAfter(int sessionId) {
        return transport.callLeader("POST", "/v1/keys/" + sessionId + "/revoke-after", null, Acknowledgement.class);
    }

    public Catalog getCatalog() {
        return transport.callLeader("GET", "/v1/catalog", null, Catalog.class);
    }

    /** Returns the leader's catalog, or else a follower's committed one, which may be old. Does not wait for an election. */
    public Catalog getCatalogCopy() {
        return transport.readFromAny("/v1/catalog/copy", Catalog.class);
    }

    public Acknowledgement revokeKey(int sessionId) {
        return transport.callLeader("POST", "/v1/keys/" + sessionId + "/revoke", null, Acknowledgement.class);
    }

    /** Disabling returns once the account's orders are cancelled on every pair. */
    public Acknowledgement setAccountDisabled(int accountId, boolean disabled) {
        String path = "/v1/accounts/" + accountId + (disabled ? "/disable" : "/enable");
        return transport.callLeader("POST", path, null, Acknowledgement.class);
    }

    /** Returns the names of those of members that are unreachable, or refuse the monitoring token of secret. */
    List<String> listRefusingMembers(List<Member> members, byte[] secret, ClusterTls tls) {
        String token = ReadAccess.createToken(secret);
        return members.parallelStream()
                .filter(member -> readMetrics(member, token, tls) == null)
                .map(Member::getName)
                .toList();
    }

    /** Returns null if the member is unreachable, or refuses monitoringToken. */
    @Nullable
    String readMetrics(Member member, String monitoringToken, ClusterTls tls) {
        return transport.readMetrics(member.formatHttpOrigin(tls.isUsedBy(member.role())), monitoringToken);
    }

    private List<String> listMembersWithout(byte[] secret, ClusterTls tls) {
        List<String> names = listRefusingMembers(coordinators, secret, tls);
        names = names.isEmpty() ? listRefusingMembers(getCatalog().members(), secret, tls) : names;
        if (!names.isEmpty()) {
            return names;
        }
        SecretStatus status = transport.callLeader("GET", "/v1/secret", null, SecretStatus.class);
        return status.fingerprint().equals(SecretRotation.computeFingerprint(secret))
                ? status.outdatedMembers()
                : List.of("the leader");
    }

    static <T> T pollUntil(Duration timeout, Supplier<T> read, Function<T, @Nullable String> getPendingReason) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            String pendingReason;
            try {
                T value = read.get();
                pendingReason = getPendingReason.apply(value);
                if (pendingReason == null) {
                    return value;
                }
            } catch (AdminException e) {
                if (e.getKind() != Kind.UNAVAILABLE) {
                    throw e;
                }
                pendingReason = e.getMessage();
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AdminException(Kind.TIMEOUT, "after " + timeout.toMillis() + " ms, " + pendingReason);
            }
            AdminTransport.sleepMillis(POLL_INTERVAL_MILLIS);
        }
    }
}
