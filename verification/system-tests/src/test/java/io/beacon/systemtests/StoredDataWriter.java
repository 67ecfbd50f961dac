package io.beacon.systemtests;

import static java.util.Objects.requireNonNull;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.cluster.Json;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.systemtests.StoredDataFixture.Expected;
import io.beacon.systemtests.StoredDataFixture.ExpectedFixSession;
import io.beacon.systemtests.StoredDataFixture.ExpectedPair;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import quickfix.Message;
import quickfix.field.ExecID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;

/** Writes a {@link StoredDataFixture} with this release. tools/create_fixture.sh runs it. */
public final class StoredDataWriter {
    /** Small segments and intervals make a few thousand commands produce every kind of file. */
    private static final String CLUSTER = """
            secret_file: test-only-secret
            zones: 3
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 2
            spares: 0
            pairs: [{symbol: BTC-USD}, {symbol: ETH-USD, tick_size: 0.05, lot_size: 0.001}]
            processes: {all: {heap_mebibytes: 128}}
            settings:
              gateway: {shard_count: 1, max_queue_delay_millis: 60000}
              fix: {checkpoint_entry_count: 100, max_open_order_count: %d}
              partition: {checkpoint_entry_count: 200, warm_up_millis: 0}
              journal: {initial_segment_bytes: 32768, segment_bytes: 32768}
              checkpoint: {min_free_bytes: 0}
              feed: {segment_bytes: 32768, flush_interval_millis: 200, min_free_bytes: 0}
            """.formatted(StoredFeatures.MAX_FIX_ORDER_COUNT);

    private static final String SECRET = "test-only-secret-of-the-stored-data-fixture\n";
    private static final List<String> SYMBOLS = List.of("BTC-USD", "ETH-USD", "SOL-USD", StoredFeatures.FUNDED_SYMBOL);
    private static final List<String> REQUIRED_FILE_SUFFIXES = List.of(
            ".wal",
            ".lz4",
            ".checkpoint",
            ".segment",
            ".index",
            ".catalog",
            ".layout",
            "snapshot.0",
            "statistics",
            "last-commit",
            "cluster-id");
    private static final List<OrderType> ORDER_TYPES = List.of(
            OrderType.GOOD_TILL_CANCELLED, OrderType.POST_ONLY, OrderType.IMMEDIATE_OR_CANCEL, OrderType.FILL_OR_KILL);
    private static final List<SelfTradePrevention> PREVENTIONS = List.of(
            SelfTradePrevention.CANCEL_TAKER, SelfTradePrevention.CANCEL_MAKER, SelfTradePrevention.CANCEL_BOTH);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int ACCOUNT_COUNT = 3;
    private static final int ROUND_COMMAND_COUNT = 700;
    private static final int FIX_ORDER_COUNT = 20;
    private static final long MID_PRICE = 10_000;

    private final TestCluster cluster;
    private final Random random = new Random(1);
    private final List<String> apiKeys = new ArrayList<>();
    private final StoredFeatures features;
    private int lastClientOrderId;

    private StoredDataWriter(TestCluster cluster) {
        this.cluster = cluster;
        features = new StoredFeatures(cluster, apiKeys);
    }

    /** The arguments are an empty working directory and the archive to create. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Files.writeString(directory.resolve("test-only-secret"), SECRET);
        Files.writeString(directory.resolve(StoredDataFixture.CLUSTER_FILE), CLUSTER);
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            StoredDataWriter writer = new StoredDataWriter(cluster);
            Expected expected = writer.runWorkload();
            Files.writeString(directory.resolve(StoredDataFixture.EXPECTED_FILE), Json.formatJson(expected));
            CommandResult backup = TestCommands.runCommand(
                    cluster.file,
                    "journal",
                    "backup",
                    directory.resolve(StoredDataFixture.BACKUP_DIRECTORY).toString());
            if (backup.exitCode() != 0) {
                throw new IllegalStateException("the backup failed: output=" + backup.output());
            }
            if (!writer.features.isDeadlineRunning(
                    requireNonNull(expected.features()).deadlineKey())) {
                throw new IllegalStateException("cancel_all_after expired before the end of the workload");
            }
            Files.delete(cluster.file.getPath());
        }
        deleteProcessFiles(directory);
        List<Path> files = StoredDataFixture.listFiles(directory);
        for (String suffix : REQUIRED_FILE_SUFFIXES) {
            if (files.stream().noneMatch(file -> file.toString().endsWith(suffix))) {
                throw new IllegalStateException("the workload wrote no file of a kind: suffix=" + suffix);
            }
        }
        StoredDataFixture.createArchive(directory, Path.of(arguments[1]));
    }

    /** Covers a migration, a takeover, an added pair, a trading status, a revoked key, a FIX session and the StoredFeatures. */
    private Expected runWorkload() throws Exception {
        cluster.admin.setPolicyEnabled(false);
        cluster.admin.addPair(new AddPairRequest(SYMBOLS.get(2), null, null, new BigDecimal("0.001"), null));
        cluster.admin.waitUntilReady(TIMEOUT);
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            apiKeys.add(cluster.admin.createKey(accountId, false).key());
        }
        CreatedKey revokedKey = cluster.admin.createKey(ACCOUNT_COUNT + 1, false);
        cluster.admin.revokeKey(revokedKey.sessionId());
        String transferKey = features.addPairs();
        cluster.admin.waitUntilReady(TIMEOUT);
        features.writeCatalogCheckpoint();

        sendCommands();
        cluster.admin.waitUntilFinished(cluster.admin.migratePair(1, 1).migrationId(), TIMEOUT);
        sendCommands();
        cluster.processes.killMember(cluster.file.getMember("partition-1"));
        cluster.start();
        List<String> ordersAfterAuction = features.startAuction();
        waitForTradeStatistics();
        String deadlineKey = features.startDeadline();
        sendCommands();
        ExpectedFixSession fixSession = runFixSession();
        cluster.admin.setTradingStatus(2, TradingStatus.CANCEL_ONLY);
        StoredFeatures.Expected expectedFeatures = features.completeState(transferKey, ordersAfterAuction, deadlineKey);

        List<ExpectedPair> pairs = new ArrayList<>();
        for (String symbol : SYMBOLS) {
            pairs.add(recordPair(symbol));
        }
        pairs.add(recordPair(StoredFeatures.AUCTION_SYMBOL));
        return new Expected(
                apiKeys, revokedKey.key(), pairs, cluster.admin.getMigrations().size(), fixSession, expectedFeatures);
    }

    /** A feed saves them once a minute. */
    private void waitForTradeStatistics() {
        Path file =
                cluster.file.getDataDirectory(cluster.file.getMember("feed-0")).resolve("outcomes/statistics");
        cluster.processes.awaitReady(() -> Files.exists(file) ? null : "the file is missing: path=" + file, TIMEOUT);
    }

    private void sendCommands() {
        List<BeaconClient> clients = apiKeys.stream().map(this::connectClient).toList();
        for (int index = 0; index < ROUND_COMMAND_COUNT; index++) {
            BeaconClient client = clients.get(random.nextInt(clients.size()));
            sendCommand(client, client.getPair(SYMBOLS.get(Math.max(0, random.nextInt(-2, SYMBOLS.size())))));
        }
        clients.forEach(BeaconClient::close);
    }

    private void sendCommand(BeaconClient client, Pair pair) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long price = MID_PRICE + random.nextInt(-5, 15) * (side == Side.BUY ? -1L : 1L);
        long quantity = random.nextInt(1, 50);
        long recentId = Math.max(1, lastClientOrderId - random.nextInt(8));
        long newId = ++lastClientOrderId;
        int percentile = random.nextInt(100);
        Order limitOrder = Order.createLimitOrder(newId, side, price, quantity)
                .withOrderType(ORDER_TYPES.get(Math.max(0, random.nextInt(-4, ORDER_TYPES.size()))))
                .withSelfTradePrevention(PREVENTIONS.get(random.nextInt(PREVENTIONS.size())));
        if (percentile < 65) {
            client.placeOrder(pair, limitOrder).join();
        } else if (percentile < 70) {
            client.placeOrder(pair, Order.createMarketOrder(newId, side, quantity))
                    .join();
        } else if (percentile < 85) {
            client.replaceOrder(pair, recentId, 0, price, quantity).join();
        } else if (percentile < 99) {
            client.cancelOrder(pair, recentId).join();
        } else {
            client.cancelAllOrders(pair, side).join();
        }
    }

    /** Rests bids that no other order reaches, and logs out. */
    private ExpectedFixSession runFixSession() throws Exception {
        String apiKey = cluster.admin.createKey(ACCOUNT_COUNT + 2, false).key();
        List<String> execIds = new ArrayList<>();
        try (FixConnection connection =
                new FixConnection(cluster.getMembers(Role.GATEWAY).get(0).getFixAddress(), 1)) {
            connection.sendLogon(apiKey);
            for (int index = 0; index < FIX_ORDER_COUNT; index++) {
                connection.sendMessage(
                        MsgType.ORDER_SINGLE,
                        "11=bid-" + index + "|55=BTC-USD|54=1|40=2|44=1|38=1|60=20270101-00:00:00");
                execIds.add(connection.readMessage().getString(ExecID.FIELD));
            }
            connection.sendMessage(MsgType.LOGOUT, "");
            Message logout = connection.readMessage();
            int nextGatewaySequence = logout.getHeader().getInt(MsgSeqNum.FIELD) + 1;
            return new ExpectedFixSession(
                    apiKey, connection.getNextSequence(), nextGatewaySequence, execIds, "BTC-USD", "bid-0");
        }
    }

    private ExpectedPair recordPair(String symbol) throws Exception {
        int pairId;
        long lastSequence;
        try (BeaconClient client = connectClient(apiKeys.get(0))) {
            pairId = client.getPair(symbol).pairId();
            lastSequence = client.listOrders(client.getPair(symbol)).join().sequence();
        }
        PairStatus status = requireNonNull(cluster.admin.getStatus().findPair(pairId));
        return new ExpectedPair(
                pairId,
                symbol,
                status.tradingStatus(),
                lastSequence,
                StoredDataFixture.readFills(cluster, pairId, lastSequence),
                StoredDataFixture.readOpenOrders(cluster, apiKeys, symbol));
    }

    private BeaconClient connectClient(String apiKey) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {});
    }

    /** Logs and process identifier files name this machine's paths. */
    private static void deleteProcessFiles(Path directory) throws IOException {
        for (Path file : StoredDataFixture.listFiles(directory)) {
            if (file.toString().endsWith(".log") || file.endsWith(".pid")) {
                Files.delete(file);
            }
        }
    }
}
