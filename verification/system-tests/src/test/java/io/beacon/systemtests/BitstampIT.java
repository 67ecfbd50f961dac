package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.beacon.client.BeaconClient;
import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real exchange data must yield the exchange's own trades and book, through migrations and a full restart. */
class BitstampIT {
    /** Tests run in this module's directory; the data is in ../shared/data from the repository root. */
    private static final Path DATA_DIRECTORY = Path.of("../../../shared/data/bitstamp-btcusd-2026-05-02")
            .toAbsolutePath()
            .normalize();

    private static final String SYMBOL = "BTC-USD";
    private static final String CLUSTER = """
            {gateways: 1, partitions: 2, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
             pairs: [{symbol: BTC-USD, partition: 0, tick_size: 1, lot_size: 0.00000001}]}
            """;
    private static final int MIGRATION_COUNT = 3;
    private static final int MAX_UNRESOLVED_COUNT = 2000;
    /** The capture has no accounts. Orders that trade use one per side, so that no trade is a self-trade. */
    private static final int ACCOUNT_COUNT = 3;

    private final List<BeaconClient> clients = new ArrayList<>();
    private final BlockingQueue<Report> openOrders = new LinkedBlockingQueue<>();
    private final ArrayDeque<CompletableFuture<Report>> unresolved = new ArrayDeque<>();
    private BeaconClient lastClient;

    @Test
    @Timeout(value = 10, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldReproduceTradesAndBook(@TempDir Path directory) throws Exception {
        if (!Files.isDirectory(DATA_DIRECTORY)) {
            System.err.println("BitstampIT is skipped: the capture is not at " + DATA_DIRECTORY);
            abort("the capture is not at " + DATA_DIRECTORY);
        }
        BitstampCapture capture = new BitstampCapture(DATA_DIRECTORY);
        assertThat(capture.trades).hasSize(284);
        assertThat(capture.restingOrderIds).hasSize(6494);

        try (TestCluster cluster = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory)) {
            cluster.start();
            cluster.admin.setPolicyEnabled(false);
            connectClients(cluster);
            Report lastAck = submitCapture(cluster, capture);

            List<Report> fills = readFills(cluster, lastAck);
            assertThat(pairFills(fills)).isEqualTo(capture.trades);
            assertThat(fills.stream().map(Report::epoch).distinct()).hasSizeGreaterThan(1);
            assertThat(lastAck.partitionId()).isEqualTo(MIGRATION_COUNT % 2);
            List<Report> book = listOpenOrders();
            assertThat(book.stream().map(Report::clientOrderId).sorted().toList())
                    .isEqualTo(capture.restingOrderIds.stream().sorted().toList());
            assertReplayPasses(cluster);

            closeClients();
            cluster.processes.stop();
            cluster.start();
            connectClients(cluster);

            assertThat(listOpenOrders().stream().map(BitstampIT::getOrderFields).toList())
                    .isEqualTo(book.stream().map(BitstampIT::getOrderFields).toList());
            assertReplayPasses(cluster);
        } finally {
            closeClients();
        }
    }

    private void connectClients(TestCluster cluster) {
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            String key = cluster.admin.createKey(accountId, false).key();
            clients.add(BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, report -> {
                if (report.outcomeType() == OutcomeType.OPEN_ORDER) {
                    openOrders.add(report);
                }
            }));
        }
    }

    private void closeClients() {
        clients.forEach(BeaconClient::close);
        clients.clear();
    }

    /** Each part after the first is sent while the pair migrates. Returns the ack of a command after the capture. */
    private Report submitCapture(TestCluster cluster, BitstampCapture capture) {
        Pair pair = clients.get(0).getPair(SYMBOL);
        int partCount = MIGRATION_COUNT + 1;
        int commandCount = capture.commands.size();
        for (int part = 0; part < partCount; part++) {
            long migrationId = part == 0
                    ? 0
                    : cluster.admin.migratePair(pair.pairId(), part % 2).migrationId();
            for (int i = commandCount * part / partCount; i < commandCount * (part + 1) / partCount; i++) {
                submitCommand(pair, capture, capture.commands.get(i));
            }
            if (part > 0) {
                assertThat(cluster.admin
                                .waitUntilFinished(migrationId, Duration.ofMinutes(1))
                                .isCompleted())
                        .isTrue();
            }
        }
        waitForAcks(0);
        return clients.get(0).cancelOrder(pair, 1).join();
    }

    private void submitCommand(Pair pair, BitstampCapture capture, BitstampCapture.Command command) {
        boolean traded = capture.tradedOrderIds.contains(command.orderId());
        BeaconClient client = clients.get(!traded ? 0 : command.side() == Side.BUY ? 1 : 2);
        // Only the commands of one session are ordered, so a change of session waits for all acks.
        waitForAcks(client == lastClient ? MAX_UNRESOLVED_COUNT : 0);
        lastClient = client;
        unresolved.add(
                command.order() == null
                        ? client.cancelOrder(pair, command.orderId())
                        : client.placeOrder(pair, command.order()));
    }

    private void waitForAcks(int maxUnresolvedCount) {
        while (unresolved.size() > maxUnresolvedCount) {
            unresolved.removeFirst().join();
        }
    }

    private static List<Report> readFills(TestCluster cluster, Report lastAck) {
        List<Report> fills = new ArrayList<>();
        CompletableFuture<List<Report>> result = new CompletableFuture<>();
        try (FeedClient feed = new FeedClient(
                cluster.getClientAddresses(Role.FEED),
                cluster.admin.createKey(9, true).key())) {
            CompletableFuture<Void> subscription = feed.subscribeToOutcomes(lastAck.pairId(), 1, outcome -> {
                if (outcome.outcomeType() == OutcomeType.FILL) {
                    fills.add(outcome);
                } else if (outcome.sequence() == lastAck.sequence()) {
                    result.complete(List.copyOf(fills));
                }
            });
            CompletableFuture.anyOf(subscription, result).join();
        }
        return result.join();
    }

    private static List<BitstampCapture.Trade> pairFills(List<Report> fills) {
        List<BitstampCapture.Trade> trades = new ArrayList<>();
        for (int i = 0; i < fills.size(); i += 2) {
            Report maker = fills.get(i);
            Report taker = fills.get(i + 1);
            assertThat(maker.placement()).isEqualTo(Placement.RESTING);
            assertThat(List.of(taker.price(), taker.quantity())).containsExactly(maker.price(), maker.quantity());
            trades.add(new BitstampCapture.Trade(
                    taker.clientOrderId(), maker.clientOrderId(), maker.price(), maker.quantity()));
        }
        return trades;
    }

    private List<Report> listOpenOrders() throws InterruptedException {
        List<Report> orders = new ArrayList<>();
        for (BeaconClient client : clients) {
            long orderCount = client.listOrders(client.getPair(SYMBOL)).join().remainingQuantity();
            for (long i = 0; i < orderCount; i++) {
                orders.add(openOrders.take());
            }
        }
        return orders;
    }

    private static List<Object> getOrderFields(Report order) {
        return List.of(order.orderId(), order.clientOrderId(), order.side(), order.price(), order.remainingQuantity());
    }

    private static void assertReplayPasses(TestCluster cluster) {
        CommandResult replay = cluster.runReplay(SYMBOL);
        System.out.print(replay.output());
        assertThat(replay.output())
                .containsPattern("trades +284\\R")
                .containsPattern("resting orders +6,494\\R")
                .contains("PASSED");
        assertThat(replay.exitCode()).isZero();
    }
}
