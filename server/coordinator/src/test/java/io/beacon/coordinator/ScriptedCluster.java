package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.InMemoryEnsemble;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Three real coordinators among scripted nodes in a simulated world. Partitions 0 to 2 are shared and 3 and 4 are
 * spares. Pairs 1 to 9 trade 3,000 commands per second; pair p is at home on partition (p - 1) / 3.
 */
public final class ScriptedCluster {
    public static final byte[] SECRET = "the secret of the scripted cluster".getBytes(UTF_8);
    public static final int PAIR_COUNT = 9;
    /** The fault suites run a second time with this property. See pom.xml. */
    static final boolean DEFAULT_STANDBYS = Boolean.getBoolean("beacon.defaultStandbys");

    record TakeoverOrder(int pairId, int partitionId) {}

    /** What the journal would hold, and the traders' demand. */
    public static final class PairLog {
        public List<Integer> disabledAccountIds = List.of();
        public long accessRevision;
        public long statusRevision;
        public long epoch;
        double sequence;
        public double commandsPerSecond;
        double workPerCommand = 1;
        public long sizeBytes;
        boolean growing;
        long replayWorkCount;
        /** Runs on each partition that has just replayed or matched the pair's entries. */
        Consumer<ScriptedPartition> onApply = partition -> {};

        public TradingStatus tradingStatus = TradingStatus.OPEN;
    }

    public final SimulatedWorld world;
    public final InMemoryEnsemble ensemble = new InMemoryEnsemble();
    public final Set<TakeoverOrder> takeoverOrders = new LinkedHashSet<>();
    public final List<CoordinatorClient> gatewayShards = new ArrayList<>();
    public Catalog fileCatalog = createCatalog().withClusterId("00000000000000aa");
    ClusterSecrets secrets = new ClusterSecrets(SECRET);
    /** Without DEFAULT_STANDBYS only a large pair has a standby, so that the others exercise recovery without one. */
    CoordinatorSettings settings = DEFAULT_STANDBYS
            ? CoordinatorSettings.createDefault()
            : YamlFiles.applyOverrides(
                    CoordinatorSettings.createDefault(),
                    YamlFiles.parseTree("{recovery_target_millis: 250, max_standby_count_per_partition: 2}", "test"),
                    "test",
                    "coordinator");

    long snapshotMillis = 200;
    long cutoverMillis = 2;

    private final Map<Integer, PairLog> logs = new TreeMap<>();
    private final Map<String, SimulatedProcess> processes = new HashMap<>();
    private final Map<Integer, ScriptedPartition> partitions = new TreeMap<>();
    private final Map<Integer, CoordinatorNode> coordinators = new TreeMap<>();

    ScriptedCluster(long seed) {
        world = new SimulatedWorld(seed);
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            getLog(pairId).commandsPerSecond = 3_000;
        }
    }

    /** Returns a ready cluster whose policy has learned the baseline rates. */
    public static ScriptedCluster startCluster(long seed) {
        return startCluster(new ScriptedCluster(seed));
    }

    static ScriptedCluster startCluster(ScriptedCluster cluster) {
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.waitUntilReady();
        cluster.runMillis(3_000);
        cluster.takeoverOrders.clear();
        return cluster;
    }

    static Member createMember(Role role, int index, boolean spare) {
        return new Member(role, index, role.getLabel() + "-" + index, 9_000, spare);
    }

    void startMember(Member member) {
        processes.put(member.getName(), world.startProcess(member.host(), environment -> {
            switch (member.role()) {
                case COORDINATOR -> {
                    CoordinatorNode node = new CoordinatorNode(
                            environment,
                            fileCatalog,
                            member,
                            new ApiKeys(secrets, () -> KeyState.EMPTY),
                            ensemble.connect(environment),
                            settings);
                    coordinators.put(member.index(), node);
                    node.start();
                }
                case PARTITION -> partitions.put(member.index(), new ScriptedPartition(this, environment, member));
                case JOURNAL ->
                    new JournalNode(environment, fileCatalog, member, JournalSettings.createSmall()).start();
                case GATEWAY -> {
                    gatewayShards.clear();
                    for (int shard = 0; shard < 2; shard++) {
                        gatewayShards.add(new CoordinatorClient(
                                environment, fileCatalog, member, 1, new CoordinatorClient.Listener() {}));
                    }
                }
                default -> {
                    var unused = new CoordinatorClient(
                            environment, fileCatalog, member, 1, new CoordinatorClient.Listener() {});
                }
            }
        }));
    }

    public void restartMembers(Role role) {
        for (Member member : fileCatalog.getMembers(role)) {
            getProcess(member.getName()).kill();
            startMember(member);
        }
    }

    /** Makes every partition report that status for the journal group. */
    void reportGroupStatus(int journalGroupId, PeerStatus status) {
        PeerStatuses statuses = new PeerStatuses();
        statuses.setStatus(Role.JOURNAL, journalGroupId, status);
        for (Member partition : fileCatalog.getMembers(Role.PARTITION)) {
            getProcess(partition.getName())
                    .execute(() -> statuses.broadcastReport(getPartition(partition.index()).client::broadcast));
        }
    }

    public SimulatedProcess getProcess(String memberName) {
        return processes.get(memberName);
    }

    public ScriptedPartition getPartition(int partitionId) {
        return partitions.get(partitionId);
    }

    boolean isPartitionAlive(int partitionId) {
        return getProcess("partition-" + partitionId).isAlive();
    }

    public PairLog getLog(int pairId) {
        return logs.computeIfAbsent(pairId, key -> new PairLog());
    }

    /** Returns the live partition that owns the pair in the log's epoch, or -1. */
    public int getOwnerId(int pairId) {
        for (var entry : partitions.entrySet()) {
            ScriptedPartition.Copy copy = entry.getValue().copies.get(pairId);
            if (copy != null
                    && copy.role == PairRole.OWNER
                    && copy.epoch == getLog(pairId).epoch
                    && isPartitionAlive(entry.getKey())) {
                return entry.getKey();
            }
        }
        return -1;
    }

    public List<Integer> getOwnerIds(int... pairIds) {
        return Arrays.stream(pairIds).mapToObj(this::getOwnerId).toList();
    }

    /** Returns the name of a running coordinator that considers itself the leader, or null. */
    public String findLeaderName() {
        CoordinatorNode leader = findLeader();
        return leader == null ? null : leader.getAdmin().getLeadership().coordinator();
    }

    public ClusterStatus getStatus() {
        return callAdmin(AdminService::getStatus);
    }

    ClusterStatus getStatus(int coordinatorIndex) {
        return coordinators.get(coordinatorIndex).getAdmin().getStatus();
    }

    List<MigrationRecord> getMigrations() {
        return callAdmin(AdminService::getMigrations);
    }

    /** Runs an operation on the leader's environment, and rethrows its exception outside of it. */
    public <T> T callAdmin(Function<AdminService, T> operation) {
        waitUntil("a leader", () -> findLeader() != null);
        AtomicReference<T> result = new AtomicReference<>();
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        getProcess(findLeaderName()).execute(() -> {
            try {
                result.set(operation.apply(findLeader().getAdmin()));
            } catch (RuntimeException e) {
                failure.set(e);
            }
        });
        if (failure.get() != null) {
            throw failure.get();
        }
        return result.get();
    }

    public <T> T completeRequest(Function<AdminService, CompletableFuture<T>> operation) {
        CompletableFuture<T> result = callAdmin(operation);
        waitUntil("the admin response", result::isDone);
        return result.join();
    }

    MigrationRecord waitUntilFinished(MigrationRecord migration) {
        Function<AdminService, MigrationRecord> read = admin -> admin.getMigration(migration.migrationId());
        waitUntil("the migration's end", () -> callAdmin(read).isFinished());
        return callAdmin(read);
    }

    public void waitUntilReady() {
        waitUntil("a ready cluster", () -> findLeader() != null && getStatus().ready());
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        for (int elapsedMillis = 0; elapsedMillis < 60_000 && !condition.getAsBoolean(); elapsedMillis += 5) {
            runMillis(5);
        }
        assertThat(condition.getAsBoolean()).as(description).isTrue();
    }

    public void runMillis(long durationMillis) {
        world.runFor(MILLISECONDS.toNanos(durationMillis));
    }

    private CoordinatorNode findLeader() {
        for (var entry : coordinators.entrySet()) {
            SimulatedProcess process = getProcess("coordinator-" + entry.getKey());
            if (process.isAlive()
                    && !process.isPaused()
                    && entry.getValue().getAdmin().getLeadership().leader()) {
                return entry.getValue();
            }
        }
        return null;
    }

    private static Catalog createCatalog() {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            members.add(createMember(Role.COORDINATOR, index, false));
            members.add(createMember(Role.JOURNAL, index, false));
        }
        for (int index = 0; index < 5; index++) {
            members.add(createMember(Role.PARTITION, index, index >= 3));
        }
        members.add(createMember(Role.GATEWAY, 0, false));
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) / 3));
        }
        return new Catalog(0, members, pairs, 1, List.of(), List.of());
    }

    /** Marks the disks as `journal restore` does, and waits until the leader has recorded that. */
    public void markJournalRestored() throws IOException {
        for (Member replica : fileCatalog.getMembers(Role.JOURNAL)) {
            world.getHost(replica.host())
                    .getDisk()
                    .openDisk()
                    .openFile("journal/wal/restored")
                    .close();
        }
        restartMembers(Role.JOURNAL);
        restartMembers(Role.COORDINATOR);
        waitUntil(
                "a lost range",
                () -> !gatewayShards.get(0).getCatalog().keys().lostRanges().isEmpty());
    }

    /** Waits for the suspension of logins that follows a restore, and ends it. */
    public void confirmRestore() {
        waitUntil(
                "suspended logins",
                () -> findLeader() != null
                        && getStatus().problems().equals(List.of(ClusterStatus.SUSPENDED_LOGINS_PROBLEM)));
        completeRequest(AdminService::confirmAccess);
        waitUntilReady();
    }
}
