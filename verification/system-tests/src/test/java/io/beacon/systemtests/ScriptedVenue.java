package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.beacon.cluster.FundsRules;
import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.ClusterStatus.NodeStatus;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.admin.ClusterStatus.PartitionStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.api.ConsoleFiles;
import io.beacon.coordinator.status.FailoverLog;
import io.beacon.monitoring.HttpResult;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Serves the console with a fixed state of 400 pairs, 42 partitions and 20 gateways, in which pair 7 surges. */
final class ScriptedVenue implements AutoCloseable {
    private static final int HOT_PAIR_ID = 7;
    private static final int SHARED_PARTITION_COUNT = 40;
    static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long EPOCH = Epochs.createEpoch(3, 1);

    private final HttpServer server;
    private final String hotSymbol;
    private final String operatorText;
    private final Map<Integer, Long> ratesByPairId = new ConcurrentHashMap<>();
    private final Semaphore overviewRequests = new Semaphore(0);
    final List<Overview.Takeover> takeovers =
            new CopyOnWriteArrayList<>(List.of(new Overview.Takeover(12, "P12-USD", 11, 12, NOW_MILLIS - 300_000)));
    final Map<Integer, Integer> worstP99MicrosByPairId = new ConcurrentHashMap<>();
    final Map<String, HttpResult> resultsByPath = new ConcurrentHashMap<>();
    final List<String> abortPaths = new CopyOnWriteArrayList<>();
    final Set<Integer> migratingPairIds = new CopyOnWriteArraySet<>(Set.of(HOT_PAIR_ID));
    final Set<Integer> stoppedDelistedPairIds = new CopyOnWriteArraySet<>();
    volatile boolean catalogCommitted = true;
    volatile Consumer<ObjectNode> overviewChange = overview -> {};
    volatile boolean idle;
    volatile boolean tokenRequired;

    /** operatorText appears as a problem, as a replica's reason and in each explanation. */
    ScriptedVenue(String hotSymbol, String operatorText) throws IOException {
        this.hotSymbol = hotSymbol;
        this.operatorText = operatorText;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.findRange(1)), 0);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    String getUrl() {
        return "http://" + FreePorts.LOOPBACK_HOST + ":" + server.getAddress().getPort() + "/";
    }

    /** Returns once the page has rendered the rate. */
    void setPairRate(int pairId, long commandsPerSecond) throws InterruptedException {
        ratesByPairId.put(pairId, commandsPerSecond);
        waitForRendering();
    }

    /** The page has rendered the current state once it sends its request after next. */
    void waitForRendering() throws InterruptedException {
        overviewRequests.drainPermits();
        overviewRequests.acquire(2);
    }

    void stopServer() {
        server.stop(0);
    }

    @Override
    public void close() {
        stopServer();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (path.endsWith("/abort")) {
            abortPaths.add(path);
            migratingPairIds.removeIf(pairId -> path.equals("/v1/pairs/" + pairId + "/abort"));
        }
        HttpResult result = resultsByPath.getOrDefault(path, ConsoleFiles.findFile(path));
        if (result == null) {
            Object body =
                    path.equals("/v1/overview") ? createChangedOverview() : createHistory(path.equals("/v1/traffic"));
            boolean refused = tokenRequired && !exchange.getRequestHeaders().containsKey("Authorization");
            result = new HttpResult(
                    refused ? 401 : 200,
                    "application/json",
                    Json.formatJson(body).getBytes(UTF_8));
        }
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", result.contentType());
            exchange.sendResponseHeaders(result.status(), result.body().length);
            exchange.getResponseBody().write(result.body());
        }
    }

    private ObjectNode createChangedOverview() {
        ObjectNode overview = Json.parseJson(Json.formatJson(createOverview()), ObjectNode.class);
        overviewChange.accept(overview);
        return overview;
    }

    private Overview createOverview() {
        overviewRequests.release();
        List<PairStatus> pairs = IntStream.rangeClosed(0, catalogCommitted ? 400 : -1)
                .mapToObj(this::createPair)
                .toList();
        List<NodeStatus> nodes = new ArrayList<>();
        addNodes(nodes, "gateway", 20);
        addNodes(nodes, "partition", 42);
        addNodes(nodes, "journal", 24);
        addNodes(nodes, "feed", 4);
        addNodes(nodes, "coordinator", 3);
        List<MigrationRecord> migrations = IntStream.range(0, catalogCommitted ? 50 : 0)
                .mapToObj(this::createMigration)
                .toList();
        ClusterStatus status = new ClusterStatus(
                false,
                "coordinator-0",
                true,
                true,
                1,
                List.of("journal-19: " + operatorText),
                nodes,
                IntStream.range(0, 42)
                        .mapToObj(partitionId -> createPartition(partitionId, pairs))
                        .toList(),
                pairs,
                migrations.stream().filter(migration -> !migration.isFinished()).toList(),
                true,
                List.of(),
                List.of(
                        new ZoneStatus("east-a", List.of("journal-19"), 0, false, 130, 9_000, true, List.of()),
                        new ZoneStatus(
                                "east-b",
                                List.of("journal-20"),
                                1,
                                false,
                                270,
                                9_000,
                                false,
                                List.of("journal groups [6] would have no quorum"))));
        FailoverLog failovers = new FailoverLog();
        takeovers.forEach(failovers::addTakeover);
        return new Overview(
                NOW_MILLIS,
                status,
                new Overview.Traffic(-1, 2100, 61_000, 20_000, 9000, 61_000, 14_000),
                pairs.stream()
                        .map(pair -> pair.hot()
                                ? new Overview.Traffic(pair.pairId(), 31_000, 84_000, 20_000, 9000, 84_000, 14_000)
                                : new Overview.Traffic(
                                        pair.pairId(),
                                        1800,
                                        4200,
                                        0,
                                        0,
                                        worstP99MicrosByPairId.getOrDefault(pair.pairId(), 9000),
                                        0))
                        .toList(),
                migrations,
                3,
                List.of(new Overview.MigrationImpact(100, 84_000, 4800, 14_000)),
                takeovers,
                failovers.listFailovers(),
                List.of(),
                List.of(),
                NOW_MILLIS - 3_600_000,
                20,
                List.of("zookeeper-0"),
                Map.of("zookeeper-0", "east-b"),
                LongStream.range(0, 8).map(group -> 300 * group).boxed().toList());
    }

    private void addNodes(List<NodeStatus> nodes, String role, int count) {
        for (int index = 0; index < count; index++) {
            String name = role + "-" + index;
            boolean ready = !name.equals("journal-19");
            nodes.add(new NodeStatus(
                    name, role, index, name + ".example:10000", true, ready, false, ready ? null : operatorText));
        }
    }

    private PairStatus createPair(int pairId) {
        boolean delisted = stoppedDelistedPairIds.contains(pairId);
        boolean hot = pairId == HOT_PAIR_ID;
        int partitionId = pairId % SHARED_PARTITION_COUNT;
        return new PairStatus(
                pairId,
                hot ? hotSymbol : "P" + pairId + "-USD",
                pairId % 8,
                partitionId,
                partitionId,
                EPOCH,
                !delisted,
                delisted ? "no owner yet" : null,
                delisted ? "DELISTED" : "OPEN",
                hot,
                hot ? 200_000 : ratesByPairId.getOrDefault(pairId, idle ? 0 : 2000 + pairId * 37L % 1900),
                0,
                1,
                hot ? 2_100_000 : 4000,
                1,
                -1,
                hot ? 100 : 0,
                hot ? new FundsRules(true, 1_000, 2_000, 0) : null,
                false,
                null);
    }

    private static PartitionStatus createPartition(int partitionId, List<PairStatus> pairs) {
        List<PairStatus> owned = pairs.stream()
                .filter(pair -> pair.ownerPartitionId() == partitionId)
                .toList();
        long rate = owned.stream().mapToLong(PairStatus::commandsPerSecond).sum();
        return new PartitionStatus(
                partitionId,
                partitionId >= SHARED_PARTITION_COUNT,
                true,
                false,
                rate / 250_000.0,
                0.5,
                rate,
                0,
                owned.stream().map(PairStatus::pairId).toList(),
                List.of());
    }

    /** Migration 0 is in catch-up, and the others are older. */
    private MigrationRecord createMigration(int index) {
        long startNanos = (NOW_MILLIS - 2500 - index * 240_000L) * 1_000_000;
        MigrationRecord.Progress progress = new MigrationRecord.Progress(
                MigrationPhase.CATCH_UP,
                "NONE",
                startNanos,
                startNanos + 20_000_000,
                startNanos + 400_000_000,
                0,
                0,
                2_100_000,
                200_000,
                64_000_000,
                0,
                48_211,
                230_000,
                191_000,
                true);
        int pairId = HOT_PAIR_ID + index;
        return new MigrationRecord(
                100L - index,
                pairId,
                createPair(pairId).symbol(),
                pairId % SHARED_PARTITION_COUNT,
                40,
                EPOCH,
                true,
                MigrationRecord.Trigger.SURGE,
                operatorText,
                startNanos,
                startNanos,
                migratingPairIds.contains(pairId)
                        ? progress
                        : progress.withEnd(MigrationPhase.ABORTED, "NO_PROGRESS", startNanos + 2_400_000_000L));
    }

    private static Overview.TrafficHistory createHistory(boolean venue) {
        return new Overview.TrafficHistory(
                LongStream.range(0, 600)
                        .map(second -> NOW_MILLIS - (599 - second) * 1000)
                        .toArray(),
                IntStream.range(0, 600)
                        .map(second -> (venue ? 1_180_000 : 0) + (second < 594 ? 3000 : 200_000))
                        .toArray(),
                IntStream.range(0, 600)
                        .map(second -> second < 597 ? 3500 + second * 7919 % 900 : venue ? 61_000 : 84_000)
                        .toArray(),
                IntStream.range(0, 600).map(second -> second < 598 ? 0 : 7000).toArray(),
                List.of(),
                List.of());
    }
}
