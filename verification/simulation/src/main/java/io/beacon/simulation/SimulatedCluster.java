package io.beacon.simulation;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorNode;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.feed.FeedNode;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewayShard;
import io.beacon.journal.CheckpointService;
import io.beacon.journal.JournalNode;
import io.beacon.partition.MigrationObserver;
import io.beacon.partition.PartitionNode;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.runtime.Environment;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.InMemoryEnsemble;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production nodes of a {@link ClusterPlan}, one process per member. */
final class SimulatedCluster {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);

    final SimulatedWorld world;
    final ClusterPlan plan;
    final Catalog catalog;
    final InMemoryEnsemble ensemble;
    final ClusterSecrets secrets = new ClusterSecrets("simulated cluster secret".getBytes(StandardCharsets.UTF_8));
    final ApiKeys apiKeys = new ApiKeys(secrets, () -> KeyState.EMPTY);

    private final Map<Member, SimulatedProcess> processes = new LinkedHashMap<>();
    private final Map<Member, JournalNode> journals = new LinkedHashMap<>();
    private final Map<Member, PartitionNode> partitions = new LinkedHashMap<>();

    private final Map<Member, Gateway> gateways = new LinkedHashMap<>();
    private final Map<Member, List<GatewayShard>> gatewayShards = new LinkedHashMap<>();
    private final Map<Member, CoordinatorNode> coordinators = new LinkedHashMap<>();
    private final List<MigrationObserver> migrationObservers = new ArrayList<>();
    private final @Nullable DurabilityOracle durability;
    private @Nullable MixedReleases releases;
    private boolean keepsWitnesses;
    private final Map<Integer, Member> movedReplicasByIndex = new LinkedHashMap<>();

    SimulatedCluster(SimulatedWorld world, ClusterPlan plan, long sessionTimeoutNanos, DurabilityOracle durability) {
        this.world = world;
        this.plan = plan;
        this.durability = durability;
        catalog = plan.catalog();

        ensemble = new InMemoryEnsemble(sessionTimeoutNanos);
        for (Member journal : catalog.getMembers(Role.JOURNAL)) {
            getDisk(journal).setSyncObserver(bytes -> durability.recordSync(journal, bytes));
        }
    }

    /** For {@link ExportedNodes}, whose caller observes the disks and runs the coordinators. */
    SimulatedCluster(SimulatedWorld world, ClusterPlan plan) {
        this.world = world;
        this.plan = plan;
        durability = null;
        catalog = plan.catalog();
        ensemble = new InMemoryEnsemble();
    }

    void mixReleases(MixedReleases mixedReleases) {
        releases = mixedReleases;
    }

    void addMigrationObserver(MigrationObserver observer) {
        migrationObservers.add(observer);
    }

    /** Has no effect if the member is running. */
    void startMember(Member member) {
        SimulatedProcess previous = processes.get(member);
        if (previous != null && previous.isAlive()) {
            return;
        }
        LOG.info("starting {}", member.getName());
        if (member.role() == Role.JOURNAL) {
            Objects.requireNonNull(durability).recordStart(member, getDisk(member));
        }
        SimulatedProcess process = releases == null ? null : releases.tryStartPrevious(member);
        if (process == null) {
            startProcess(member);
        } else {
            processes.put(member, process);
        }
    }

    /** Starts member with this release. */
    SimulatedProcess startProcess(Member member) {
        SimulatedProcess process = world.startProcess(member.host(), environment -> startNode(environment, member));
        processes.put(member, process);
        if (member.role() == Role.JOURNAL) {
            CheckpointService checkpoints = new CheckpointService(catalog, member, plan.checkpoint());
            Objects.requireNonNull(journals.get(member)).setCheckpointService(checkpoints);
            process.startEnvironment(checkpoints::start);
        } else if (member.role() == Role.GATEWAY) {
            startGatewayShards(process, member);
        } else if (member.role() == Role.PARTITION) {
            PartitionNode node = Objects.requireNonNull(partitions.get(member));
            process.startEnvironment(environment -> node.startProbeResponder(environment, catalog));
        }
        return process;
    }

    /** Ends a replica's process, and gives it the address of successor with an empty disk. The cluster file stays unchanged. */
    void moveReplica(Member replaced, Member successor) {
        getProcess(replaced).kill();
        processes.remove(replaced);
        movedReplicasByIndex.put(successor.index(), successor);
        getDisk(successor).wipe();
        getDisk(successor)
                .setSyncObserver(bytes -> Objects.requireNonNull(durability).recordSync(successor, bytes));
        startMember(successor);
    }

    /** Returns the cluster file's catalog with the current address of each replica. */
    Catalog getCurrentCatalog() {
        return catalog.withMembers(catalog.members().stream()
                .map(member -> member.role() == Role.JOURNAL
                        ? movedReplicasByIndex.getOrDefault(member.index(), member)
                        : member)
                .toList());
    }

    Member getMember(Role role, int index) {
        return Objects.requireNonNull(findMember(role, index));
    }

    List<Catalog> listGatewayCatalogs() {
        return gatewayShards.values().stream()
                .flatMap(List::stream)
                .map(shard -> shard.getCatalog())
                .toList();
    }

    SimulatedProcess getProcess(Member member) {
        return Objects.requireNonNull(processes.get(member));
    }

    SimulatedDisk getDisk(Member member) {
        return world.getHost(member.host()).getDisk();
    }

    boolean isRunning(Member member) {
        return getProcess(member).isAlive() && !getProcess(member).isPaused();
    }

    int getHostedPairCount(Member partition) {
        return Objects.requireNonNull(partitions.get(partition)).getHostedPairCount();
    }

    long getPoolBytes(Member partition) {
        return Objects.requireNonNull(partitions.get(partition)).getPoolBytes();
    }

    /** Returns false for a replica that has moved, and for an added member that has ended. */
    boolean isActiveMember(Member member) {
        return processes.containsKey(member) && getProcess(member).isAlive();
    }

    boolean isJournalReady(Member member) {
        if (releases != null && releases.runsPrevious(member)) {
            return releases.isJournalReady(member);
        }
        return getProcess(member).isAlive()
                && Objects.requireNonNull(journals.get(member)).getNotReadyReason() == null;
    }

    /** Returns a running coordinator that considers itself the leader, or null. */
    @Nullable
    Member findLeader() {
        for (Map.Entry<Member, CoordinatorNode> entry : coordinators.entrySet()) {
            if (isRunning(entry.getKey())
                    && entry.getValue().getAdmin().getLeadership().leader()) {
                return entry.getKey();
            }
        }
        return null;
    }

    /** Returns the leader's answer, or null if there is no leader or it refuses the request. */
    <T> @Nullable T callAdmin(Function<AdminService, T> request) {
        Member leader = findLeader();
        if (leader == null) {
            return null;
        }
        AdminService admin = Objects.requireNonNull(coordinators.get(leader)).getAdmin();
        AtomicReference<T> answer = new AtomicReference<>();
        getProcess(leader).execute(() -> {
            try {
                answer.set(request.apply(admin));
            } catch (AdminException e) {
                LOG.info("admin request refused: {}", e.getMessage());
            }
        });
        return answer.get();
    }

    /** Returns the member that owns a pair according to the leader, or null. */
    @Nullable
    Member findOwner(int pairId) {
        ClusterStatus status = callAdmin(AdminService::getStatus);
        ClusterStatus.PairStatus pair = status == null ? null : status.findPair(pairId);
        return pair == null ? null : findMember(Role.PARTITION, pair.ownerPartitionId());
    }

    int getActivePairCount() {
        return partitions.values().stream()
                .mapToInt(PartitionNode::getActivePairCount)
                .sum();
    }

    /** Returns a description of a queue that is not empty or of memory that has not been returned, or null. */
    @Nullable
    String findUndrainedQueue() {
        for (Map.Entry<Member, PartitionNode> entry : partitions.entrySet()) {
            PartitionNode node = entry.getValue();
            if (node.getQueuedEntryCount() != 0 || node.getTransientBytes() != 0) {
                return entry.getKey().getName() + " has queuedEntryCount=" + node.getQueuedEntryCount()
                        + ", transientBytes=" + node.getTransientBytes();
            }
        }
        for (Map.Entry<Member, List<GatewayShard>> entry : gatewayShards.entrySet()) {
            for (GatewayShard shard : entry.getValue()) {
                if (shard.getBufferedRecordCount() != 0) {
                    return entry.getKey().getName() + " has bufferedRecordCount=" + shard.getBufferedRecordCount();
                }
            }
        }
        return null;
    }

    /** Applies to the replicas that start later. Without it, only other nodes can show that journal disks are old. */
    void enableWitnesses() {
        keepsWitnesses = true;
    }

    private SimulatedDisk getWitnessDisk(Member replica) {
        return world.getHost(replica.host() + "-witness").getDisk();
    }

    /** Also finds a member that was added at run time. */
    private @Nullable Member findMember(Role role, int index) {
        return catalog.withMembers(List.copyOf(processes.keySet()))
                .withMembersOf(catalog)
                .findMember(role, index);
    }

    private void startNode(Environment environment, Member member) {
        switch (member.role()) {
            case JOURNAL -> {
                JournalNode node = new JournalNode(environment, catalog, member, plan.journal());
                journals.put(member, node);
                node.setMarkRecord(world.getHost(member.host()).getBootRecord());
                if (keepsWitnesses) {
                    node.setWitness(getWitnessDisk(member).openDisk(), BootRecord.NONE);
                }
                node.start();
            }
            case PARTITION -> {
                PartitionNode node = new PartitionNode(
                        environment, catalog, member, plan.partition(), plan.journalClient(), this::notifyPhase);
                partitions.put(member, node);
                node.restoreFeedLimits(0);
                node.start();
            }
            case COORDINATOR -> {
                CoordinatorNode node = new CoordinatorNode(
                        environment,
                        // The traders derive their keys from the secret, so the registry does not list them.
                        catalog.withKeys(
                                KeyState.EMPTY.withSessionIdLimit(1_000).withUnregisteredRange(1)),
                        member,
                        apiKeys,
                        ensemble.connect(environment),
                        plan.coordinator());
                coordinators.put(member, node);
                node.start();
            }
            case FEED -> startFeed(environment, member);
            case GATEWAY -> gateways.put(member, new Gateway(environment, catalog, member, plan.gateway()));
            case ZOOKEEPER -> throw new IllegalArgumentException("cannot simulate member=" + member.getName());
        }
    }

    /** A real member knows its clusterId before it starts. Only a feed's logic uses it, to mark its segments. */
    private void startFeed(Environment environment, Member member) {
        new FeedNode(environment, catalog.withClusterId("0000000000000001"), member, apiKeys, plan.feed()).start();
    }

    private void startGatewayShards(SimulatedProcess process, Member member) {
        Gateway gateway = Objects.requireNonNull(gateways.get(member));
        List<GatewayShard> shards = new ArrayList<>();
        gatewayShards.put(member, shards);
        for (int count = 0; count < plan.gateway().shardCount(); count++) {
            process.startEnvironment(environment -> {
                GatewayShard shard = new GatewayShard(environment, catalog, gateway, apiKeys, shards.size());
                shards.add(shard);
                shard.start();
            });
        }
    }

    void notifyPhase(int pairId, MigrationPhase phase, int sourcePartitionId, int targetPartitionId) {
        LOG.info("migration phase: pairId={}, phase={}, targetPartitionId={}", pairId, phase, targetPartitionId);
        for (MigrationObserver observer : List.copyOf(migrationObservers)) {
            observer.onPhase(pairId, phase, sourcePartitionId, targetPartitionId);
        }
    }
}
