package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.FeedClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's pair-wide commands, replay of recent fills, and drop copy. */
@Timeout(value = 5, unit = MINUTES)
class TraderFeaturesIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 2, partitions: 1, spares: 0, pairs: 1,
             settings: {partition: {warm_up_millis: 0}, gateway: {shard_count: 1}}}
            """;

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(CLUSTER, directory);
        cluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldCopyTheReportsOfOneAccountAcrossAFeedFailureAndReplayRecentFills() throws Exception {
        String readOnlyKey = TestCommands.runCommand(cluster.file, "key", "create", "1", "--read-only")
                .output()
                .strip();
        String makerKey = createKey(1);
        BlockingQueue<Report> copies = new LinkedBlockingQueue<>();
        try (FeedClient feed = new FeedClient(cluster.getClientAddresses(Role.FEED), readOnlyKey);
                BeaconClient maker = connectClient(makerKey, report -> {});
                BeaconClient colleague = connectClient(createKey(1), report -> {});
                BeaconClient taker = connectClient(createKey(2), report -> {})) {
            Pair pair = feed.listPairs().get().get(0);
            assertThat(pair).isEqualTo(maker.getPair("PAIR-1"));
            CompletableFuture<Void> subscription = feed.subscribeToDropCopy(pair.pairId(), 1, copies::add);
            Report ack = placeOrder(maker, pair, 1, Side.SELL);
            assertThat(copies.take()).isEqualTo(ack);

            cluster.processes.restartMember(cluster.file.getMember("feed-0"));
            placeOrder(taker, pair, 1, Side.BUY);
            Report colleagueAck = colleague.cancelOrder(pair, 1).get();
            Report fill = copies.take();
            assertThat(fill.outcomeType()).isEqualTo(OutcomeType.FILL);
            assertThat(copies.take()).isEqualTo(colleagueAck);

            BlockingQueue<Report> newCopies = new LinkedBlockingQueue<>();
            var unused = feed.subscribeToDropCopy(pair.pairId(), 0, newCopies::add);
            while (newCopies.isEmpty()) {
                colleague.cancelOrder(pair, 1).get();
            }
            assertThat(newCopies.take().sequence()).isGreaterThan(colleagueAck.sequence());

            List<Report> replayed = new CopyOnWriteArrayList<>();
            Instant since = Instant.ofEpochSecond(0, ack.timestampNanos() + 1);
            try (BeaconClient restarted = BeaconClient.connect(
                    cluster.getClientAddresses(Role.GATEWAY),
                    makerKey,
                    ClientOptions.createDefault(),
                    since,
                    replayed::add)) {
                assertThat(replayed).containsExactly(fill);
                assertThat(restarted.listOrders(pair).get().isAccepted()).isTrue();
            }

            assertThatThrownBy(() -> feed.subscribeToOutcomes(pair.pairId(), 1, copies::add)
                            .get())
                    .hasMessageContaining("readOnlyKey=true");
            assertThatThrownBy(() -> connectClient(readOnlyKey, report -> {}).close())
                    .hasMessageContaining("read-only");
            cluster.admin.revokeKey(Integer.parseInt(readOnlyKey.split("\\.", -1)[1]));
            assertThatThrownBy(subscription::get).hasMessageContaining("KEY_REVOKED");
        }
    }

    @Test
    void shouldListAndCancelOnAllPairsIncludingOneThatTheClientHasNotSeen() throws Exception {
        try (BeaconClient client = connectClient(createKey(3), report -> {})) {
            int pairId = cluster.admin
                    .addPair(new AddPairRequest("NEW-USD", null, null, null, null))
                    .pairId();
            cluster.start();
            try (BeaconClient colleague = connectClient(createKey(3), report -> {})) {
                for (Pair pair : colleague.getPairs()) {
                    placeOrder(colleague, pair, 1, Side.BUY);
                }
            }

            assertThat(client.listOrders().get()).map(Report::remainingQuantity).containsExactly(1L, 1L);
            assertThat(client.cancelAllOrders(Side.NONE).get())
                    .map(Report::isAccepted)
                    .containsExactly(true, true);
            assertThat(client.listOrders().get()).map(Report::remainingQuantity).containsExactly(0L, 0L);

            cluster.admin.setTradingStatus(pairId, TradingStatus.HALTED);
            cluster.processes.awaitReady(
                    () -> {
                        client.refreshPairs();
                        return client.getPair("NEW-USD").tradingStatus() == TradingStatus.HALTED
                                ? null
                                : "the pair is listed as open";
                    },
                    Duration.ofSeconds(30));
            cluster.admin.setTradingStatus(pairId, TradingStatus.OPEN);
        }
    }

    private static String createKey(int accountId) {
        return cluster.admin.createKey(accountId, false).key();
    }

    private static BeaconClient connectClient(String key, Consumer<Report> listener) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, listener);
    }

    private static Report placeOrder(BeaconClient client, Pair pair, long clientOrderId, Side side) throws Exception {
        return client.placeOrder(pair, Order.createLimitOrder(clientOrderId, side, 100, 1))
                .get();
    }
}
