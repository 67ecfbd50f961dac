package io.beacon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Json;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CatalogUpdateEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Two real gateways with scripted partitions, feeds and a coordinator that only sends catalogs. Partition N starts as
 * the owner of pair N, for the registry (0) and the trading pairs 1 and 2. Partition 3 owns nothing.
 */
final class ScriptedCluster {
    static final int GATEWAY_COUNT = 2;
    static final int PARTITION_COUNT = 4;
    static final int SPARE_PARTITION_ID = 3;

    final SimulatedWorld world;
    KeyState keyState = KeyState.EMPTY;
    KeyState catalogKeys = KeyState.EMPTY;
    int featureLevel = Feature.NEWEST_LEVEL;
    final ApiKeys apiKeys = new ApiKeys(new ClusterSecrets("test cluster secret".getBytes(UTF_8)), () -> keyState);
    final List<ScriptedPartition> partitions = new ArrayList<>();
    final List<ScriptedFeed> feeds = new ArrayList<>();
    final GatewayShard[] gateways = new GatewayShard[GATEWAY_COUNT];
    final SimulatedProcess[] gatewayProcesses = new SimulatedProcess[GATEWAY_COUNT];
    final SimulatedProcess clientProcess;
    final List<Integer> revokedSessionIds = new ArrayList<>();
    final List<Integer> disabledAccountIds = new ArrayList<>();

    private final Map<Integer, ScriptedPair> pairs = new TreeMap<>();
    private final List<Member> members = new ArrayList<>();
    private final List<PairDefinition> definitions = new ArrayList<>();
    private final List<Connection> coordinatorConnections = new ArrayList<>();
    private final SimulatedProcess coordinatorProcess;
    private final GatewaySettings settings;
    private long catalogVersion;
    private boolean drainsFirstGateway;

    ScriptedCluster() {
        this(1, Map.of());
    }

    /** settingOverrides has the keys of the cluster file. */
    ScriptedCluster(long seed, Map<String, Integer> settingOverrides) {
        world = new SimulatedWorld(seed);
        Map<?, ?> defaults = Json.parseJson(Json.formatJson(GatewaySettings.createDefault()), Map.class);
        assertThat(defaults.keySet().containsAll(settingOverrides.keySet())).isTrue();
        Map<Object, Object> values = new HashMap<>(defaults);
        values.putAll(settingOverrides);
        settings = Json.parseJson(Json.formatJson(values), GatewaySettings.class);
        for (int pairId = 0; pairId <= 2; pairId++) {
            addPair(pairId, pairId);
        }
        for (int index = 0; index < PARTITION_COUNT; index++) {
            addPartition();
        }
        for (int index = 0; index < 2; index++) {
            feeds.add(new ScriptedFeed(world, addMember(Role.FEED, index), pairs));
        }
        Member coordinator = addMember(Role.COORDINATOR, 0);
        coordinatorProcess = world.startProcess(
                coordinator.host(),
                environment -> environment.listen(
                        coordinator.getInternalAddress(), ConnectionKind.INTERNAL, Coordinator::new));
        clientProcess = world.startProcess("client", environment -> {});
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            addMember(Role.GATEWAY, index);
            startGateway(index);
        }
        waitUntil(() -> gateways[0].getNotReadyReason() == null && gateways[1].getNotReadyReason() == null);
    }

    ScriptedPair getPair(int pairId) {
        return pairs.get(pairId);
    }

    Address getGatewayAddress(int index) {
        return createCatalog().getMembers(Role.GATEWAY).get(index).getClientAddress();
    }

    /** The session's accountId equals its sessionId. */
    String createKey(int sessionId) {
        return apiKeys.createKey(new ApiKeys.Identity(sessionId, sessionId, false));
    }

    /** Makes the registry start with pairId among the session's used pairs. Requires that the session has not logged in. */
    void recordUsedPair(int sessionId, int pairId) {
        byte[] entry = new byte[Records.ENTRY_LENGTH];
        new EntryEncoder()
                .wrap(new UnsafeBuffer(entry), 0)
                .entryType(EntryType.SESSION_USE)
                .sessionId(sessionId)
                .accountId(sessionId)
                .clientOrderId(1L << pairId);
        getPair(Records.SESSION_REGISTRY_PAIR_ID).uncommittedEntries.add(entry);
    }

    void loseRegistry() {
        pairs.put(Records.SESSION_REGISTRY_PAIR_ID, new ScriptedPair(Records.SESSION_REGISTRY_PAIR_ID, 0));
    }

    void addPair(int pairId, int ownerPartitionId) {
        pairs.put(pairId, new ScriptedPair(pairId, ownerPartitionId));
        definitions.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, ownerPartitionId));
    }

    void setSymbol(int pairId, String symbol) {
        definitions.set(pairId, PairDefinition.createDefault(pairId, symbol, 0, getPair(pairId).ownerPartitionId));
    }

    void addPartition() {
        partitions.add(new ScriptedPartition(world, addMember(Role.PARTITION, partitions.size()), pairs));
    }

    void startGateway(int index) {
        startGateway(index, 0);
    }

    /** Runs only the shard with shardIndex. */
    void startGateway(int index, int shardIndex) {
        Catalog catalog = createCatalog();
        Member member = catalog.getMembers(Role.GATEWAY).get(index);
        gatewayProcesses[index] = world.startProcess(member.host(), environment -> {
            gateways[index] = new GatewayShard(
                    environment, catalog, new Gateway(environment, catalog, member, settings), apiKeys, shardIndex);
            gateways[index].start();
        });
    }

    void publishCatalog() {
        catalogVersion++;
        if (!catalogKeys.lostRanges().isEmpty()) {
            AccessLists lists = AccessLists.copyFromCatalog(createCatalog());
            partitions.forEach(partition -> partition.announceAccessLists(lists));
            runForMillis(5);
        }
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new CatalogUpdateEncoder()).json(Json.formatJson(createCatalog()));
        coordinatorProcess.execute(() -> coordinatorConnections.forEach(
                connection -> connection.send(message.getBuffer(), message.getLength())));
        runForMillis(5);
    }

    void drainFirstGateway() {
        drainsFirstGateway = true;
        publishCatalog();
    }

    /** The source commits what it has, without publishing it, and names the target, which stays inactive. */
    void sealPair(int pairId, int targetPartitionId) {
        ScriptedPair pair = getPair(pairId);
        ScriptedPartition source = partitions.get(pair.ownerPartitionId);
        pair.commitEntries(Integer.MAX_VALUE);
        pair.ownerPartitionId = targetPartitionId;
        pair.epoch = Epochs.getNextHandoffEpoch(pair.epoch);
        pair.active = false;
        source.sendRoute(pairId, targetPartitionId, pair.epoch);
    }

    void activatePair(int pairId) {
        ScriptedPair pair = getPair(pairId);
        pair.active = true;
        pair.committing = true;
        pair.publishing = true;
        partitions.get(pair.ownerPartitionId).sendRoute(pairId, pair.ownerPartitionId, pair.epoch);
    }

    void migratePair(int pairId, int targetPartitionId) {
        sealPair(pairId, targetPartitionId);
        activatePair(pairId);
    }

    /** The previous owner says nothing, and its uncommitted entries are lost. */
    void takeOverPair(int pairId, int partitionId) {
        ScriptedPair pair = getPair(pairId);
        pair.uncommittedEntries.clear();
        pair.ownerPartitionId = partitionId;
        pair.epoch = Epochs.getNextTermEpoch(pair.epoch);
        activatePair(pairId);
    }

    /** Lets the partitions act on switches that a test has changed, then runs the world. */
    void runForMillis(long millis) {
        wakePartitions();
        world.runFor(MILLISECONDS.toNanos(millis));
    }

    void waitUntil(BooleanSupplier condition) {
        wakePartitions();
        assertThat(world.runUntil(condition, SECONDS.toNanos(30)))
                .as("condition within 30 simulated seconds")
                .isTrue();
    }

    void assertNoBufferedRecords() {
        runForMillis(20);
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            if (gatewayProcesses[index].isAlive()) {
                assertThat(gateways[index].getBufferedRecordCount()).isZero();
            }
        }
    }

    private void wakePartitions() {
        partitions.forEach(partition -> partition.process.execute(() -> {}));
    }

    private Member addMember(Role role, int index) {
        Member member = new Member(role, index, role.getLabel() + "-" + index, 1000, false);
        members.add(member);
        return member;
    }

    private Catalog createCatalog() {
        Catalog catalog = new Catalog(
                        catalogVersion,
                        List.copyOf(members),
                        List.copyOf(definitions),
                        2,
                        List.copyOf(revokedSessionIds),
                        List.copyOf(disabledAccountIds))
                .withKeys(catalogKeys)
                .withMinFeatureLevel(featureLevel);
        return drainsFirstGateway
                ? MemberChanges.setGatewayDraining(catalog, catalog.findMember(Role.GATEWAY, 0), true)
                : catalog;
    }

    private final class Coordinator implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            coordinatorConnections.add(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
    }
}
