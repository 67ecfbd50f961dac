package io.beacon.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.coordinator.CoordinatorNode;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.coordinator.api.AdminService;
import io.beacon.feed.FeedNode;
import io.beacon.feed.FeedSettings;
import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.InMemoryEnsemble;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The production nodes of a small cluster in a simulated world. Feeds 1 and 2 serve BTC-USD, and feed 0 does not. */
final class SimulatedVenue {
    static final int BTC_PAIR_ID = 1;

    final SimulatedWorld world;
    final Catalog catalog;
    final ApiKeys apiKeys = new ApiKeys("test cluster secret".getBytes(UTF_8));
    final SimulatedProcess clientProcess;
    final GatewayShard[] gateways = new GatewayShard[2];
    final MarketDataServer[] marketDataServers = new MarketDataServer[3];

    private final Map<Member, SimulatedProcess> processes = new HashMap<>();
    private final Map<Member, FeedNode> feeds = new HashMap<>();
    private final Map<Member, Catalog> feedCatalogs = new HashMap<>();
    private final Map<Member, SharedStatistics> statisticsByMember = new HashMap<>();
    private final InMemoryEnsemble ensemble = new InMemoryEnsemble();
    private final String webSocketOverrides;
    private final String marketDataOverrides;
    private CoordinatorNode coordinator;

    SimulatedVenue(long seed) {
        this(seed, "{}", "{}");
    }

    /** The overrides are sections of a cluster file. */
    SimulatedVenue(long seed, String webSocketOverrides, String marketDataOverrides) {
        this.webSocketOverrides = webSocketOverrides;
        this.marketDataOverrides = marketDataOverrides;
        world = new SimulatedWorld(seed);
        List<Member> members = new ArrayList<>();
        addMembers(members, Role.COORDINATOR, 1);
        addMembers(members, Role.JOURNAL, 3);
        addMembers(members, Role.FEED, marketDataServers.length);
        addMembers(members, Role.PARTITION, 2);
        addMembers(members, Role.GATEWAY, gateways.length);
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(0),
                PairDefinition.createDefault(BTC_PAIR_ID, "BTC-USD", 0, 0),
                new PairDefinition(
                        2, "WIDE-USD", 0, 1, new BigDecimal("0.05"), BigDecimal.ONE, 1000, 1, Long.MAX_VALUE, 99, 999));
        catalog = new Catalog(0, members, pairs, 2, List.of(), List.of());
        clientProcess = world.startProcess("client", environment -> {});
        members.forEach(this::startMember);
        waitUntil(() -> callAdmin(
                admin -> admin.getLeadership().leader() && admin.getStatus().ready()));
    }

    Member getMember(Role role, int index) {
        return catalog.findMember(role, index);
    }

    SimulatedProcess getProcess(Role role, int index) {
        return processes.get(getMember(role, index));
    }

    /** No other node learns of the pairs. */
    void addPairsToMarketData(int feedIndex, int pairCount) {
        Member feed = getMember(Role.FEED, feedIndex);
        Catalog current = feedCatalogs.getOrDefault(feed, catalog);
        List<PairDefinition> pairs = new ArrayList<>(current.pairs());
        for (int index = 0; index < pairCount; index++) {
            pairs.add(PairDefinition.createDefault(pairs.size(), "ADDED-" + index, 0, 0));
        }
        feedCatalogs.put(feed, current.withPairs(pairs).withVersion(current.version() + 1));
    }

    /** Only the market data of the feed uses the catalog. */
    void changeMarketDataCatalog(int feedIndex, UnaryOperator<Catalog> change) {
        feedCatalogs.compute(getMember(Role.FEED, feedIndex), (feed, current) -> change.apply(current));
    }

    /** The account has the identifier of the session. */
    String createKey(int sessionId) {
        return apiKeys.createKey(new ApiKeys.Identity(sessionId, sessionId, false));
    }

    JsonClient connectClient(Role role, int index) {
        JsonClient client = new JsonClient(this, getMember(role, index).getWebSocketAddress());
        client.waitForHandshake();
        return client;
    }

    JsonClient logIn(int sessionId) {
        JsonClient client = connectClient(Role.GATEWAY, 0);
        client.sendText("{'type':'login','api_key':'" + createKey(sessionId) + "'}");
        client.expectMessage("{'type':'login_accepted'}");
        return client;
    }

    /** Returns the migration's identifier. */
    long startMigration(int pairId, int targetPartitionId) {
        return callAdmin(admin -> admin.migratePair(pairId, targetPartitionId)).migrationId();
    }

    void waitForMigration(long migrationId) {
        waitUntil(() -> callAdmin(admin -> admin.getMigration(migrationId).isCompleted()));
    }

    <T> T callAdmin(Function<AdminService, T> request) {
        List<T> answers = new ArrayList<>();
        getProcess(Role.COORDINATOR, 0).execute(() -> answers.add(request.apply(coordinator.getAdmin())));
        return answers.get(0);
    }

    void runForMillis(long millis) {
        world.runFor(MILLISECONDS.toNanos(millis));
    }

    void waitUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 30_000 && !condition.getAsBoolean(); millis++) {
            runForMillis(1);
        }
        assertThat(condition.getAsBoolean())
                .as("condition within 30 simulated seconds")
                .isTrue();
    }

    void startMember(Member member) {
        statisticsByMember.put(member, new SharedStatistics());
        SimulatedProcess process = world.startProcess(member.host(), environment -> startNode(environment, member));
        processes.put(member, process);
        if (member.role() == Role.JOURNAL) {
            process.startEnvironment(environment ->
                    new CheckpointServer(environment, member, CheckpointSettings.createDefault()).start());
        } else if (member.role() == Role.FEED) {
            MarketDataSettings settings = applyOverrides(MarketDataSettings.createDefault(), marketDataOverrides);
            process.startEnvironment(environment -> {
                marketDataServers[member.index()] = new MarketDataServer(
                        environment, () -> feedCatalogs.getOrDefault(member, catalog), member, settings);
                marketDataServers[member.index()].setStatistics(statisticsByMember.get(member));
                marketDataServers[member.index()].setLeaderCheck(
                        () -> feeds.containsKey(member) && feeds.get(member).hasLeader());
                marketDataServers[member.index()].start();
            });
        }
    }

    private void startNode(Environment environment, Member member) {
        switch (member.role()) {
            case JOURNAL -> new JournalNode(environment, catalog, member, JournalSettings.createDefault()).start();
            case PARTITION -> {
                PartitionSettings settings = applyOverrides(
                        PartitionSettings.createDefault(),
                        "{reserve_mebibytes: 1, spare_reserve_mebibytes: 1, checkpoint_entry_count: 300}");
                new PartitionNode(environment, catalog, member, settings).start();
            }
            case FEED -> {
                FeedNode feed = new FeedNode(environment, catalog, member, apiKeys, FeedSettings.createDefault());
                feed.setCatalogListener(received -> feedCatalogs.put(member, received));
                feed.setMarketDataProblemSource(() -> {
                    MarketDataServer server = marketDataServers[member.index()];
                    return server == null ? null : server.getDegradedReason();
                });
                feed.setStatistics(statisticsByMember.get(member));
                feed.start();
                feeds.put(member, feed);
            }
            case COORDINATOR -> {
                coordinator = new CoordinatorNode(
                        environment,
                        // The traders derive their keys from the secret, so the registry does not list them.
                        catalog.withKeys(
                                KeyState.EMPTY.withSessionIdLimit(1_000).withUnregisteredRange(1)),
                        member,
                        apiKeys,
                        ensemble.connect(environment),
                        CoordinatorSettings.createDefault());
                coordinator.start();
            }
            default -> {
                GatewayShard shard =
                        new GatewayShard(environment, catalog, member, apiKeys, GatewaySettings.createDefault());
                gateways[member.index()] = shard;
                shard.start();
                WebSocketSettings settings = applyOverrides(WebSocketSettings.createDefault(), webSocketOverrides);
                new WebSocketAdapter(environment, shard, settings).start(member.getWebSocketAddress());
            }
        }
    }

    private static void addMembers(List<Member> members, Role role, int count) {
        for (int index = 0; index < count; index++) {
            members.add(new Member(role, index, role.getLabel() + "-" + index, 1000, false));
        }
    }

    private static <T extends Record> T applyOverrides(T defaults, String yaml) {
        return YamlFiles.applyOverrides(defaults, YamlFiles.parseTree(yaml, "test"), "test", "settings");
    }
}
