package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.client.ClientException;
import io.beacon.client.ClientOptions;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.FeedClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.client.example.TradingExample;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StreamOutcomesEncoder;
import io.beacon.protocol.codec.SubscribeOutcomesDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The public client and the replay command against one cluster of real processes. */
@Timeout(value = 5, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JavaClientIT {
    private static final String SYMBOL = "BTC-USD";
    private static final AtomicInteger LAST_ACCOUNT_ID = new AtomicInteger();
    private static TestCluster cluster;

    @BeforeAll
    static void createCluster(@TempDir Path directory) {
        cluster = new TestCluster("""
                {gateways: 2, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD}]}
                """, directory);
    }

    @BeforeEach
    void startStoppedMembers() {
        cluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldRunExample() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        TradingExample.runExample(getGateways().get(0), createKey(), SYMBOL, new PrintStream(output, true, UTF_8));

        assertThat(output.toString(UTF_8).lines())
                .containsExactly(
                        "NEW_ORDER ACCEPTED reason=NONE remainingQuantity=200000000",
                        "REPLACE ACCEPTED reason=NONE remainingQuantity=100000000",
                        "CANCEL ACCEPTED reason=NONE remainingQuantity=0");
    }

    @Test
    void shouldResolveCommandsOfManyThreadsAcrossGatewayLoss() {
        ConcurrentLinkedQueue<Report> reports = new ConcurrentLinkedQueue<>();
        ConcurrentLinkedQueue<CompletableFuture<Report>> results = new ConcurrentLinkedQueue<>();
        try (BeaconClient client = BeaconClient.connect(getGateways(), createKey(), reports::add)) {
            Pair pair = client.getPair(SYMBOL);
            LongStream.rangeClosed(1, 20_000)
                    .parallel()
                    .forEach(orderId -> results.add(placeBid(client, pair, orderId)));
            results.element().join();
            cluster.processes.killMember(cluster.getMembers(Role.GATEWAY).get(0));

            List<Report> acks = new ArrayList<>();
            for (CompletableFuture<Report> result : results) {
                try {
                    acks.add(result.join());
                } catch (CompletionException e) {
                    assertThat(e).hasCauseInstanceOf(CommandRefusedException.class);
                }
            }

            assertThat(acks).allMatch(Report::isAccepted);
            assertThat(List.copyOf(reports))
                    .isEqualTo(acks.stream()
                            .sorted(Comparator.comparing(Report::sequence))
                            .toList());
            assertThat(client.listOrders(pair).join().remainingQuantity()).isEqualTo(acks.size());
        }
    }

    @Test
    void shouldTellUnsentCommandsFromCommandsWithUnknownStatus() throws InterruptedException {
        Member gateway = cluster.getMembers(Role.GATEWAY).get(0);
        ClientOptions options = ClientOptions.createDefault().withSendTimeout(Duration.ofMillis(500));
        BeaconClient client =
                BeaconClient.connect(List.of(gateway.getClientAddress()), createKey(), options, report -> {});
        Pair pair = client.getPair(SYMBOL);
        cluster.processes.pauseMember(gateway);
        CompletableFuture<Report> sent = placeBid(client, pair, 1);
        // Commands are sent to the paused gateway until the client notices its silence; later ones expire.
        List<CompletableFuture<Report>> later = new ArrayList<>();
        while (later.stream().noneMatch(CompletableFuture::isDone)) {
            later.add(placeBid(client, pair, 2 + later.size()));
            Thread.sleep(50);
        }
        CompletableFuture<Report> expired =
                later.stream().filter(CompletableFuture::isDone).findFirst().orElseThrow();

        client.close();
        cluster.processes.resumeMember(gateway);

        assertThatThrownBy(expired::join)
                .hasCauseInstanceOf(CommandRefusedException.class)
                .hasMessageContaining("sendTimeout");
        assertThatThrownBy(sent::join)
                .hasCauseInstanceOf(ClientException.class)
                .hasMessageContaining("status is unknown");
        assertThatThrownBy(placeBid(client, pair, 1)::join).hasCauseInstanceOf(CommandRefusedException.class);
    }

    @Test
    void shouldReportRefusedKeysAndSupersededSession() {
        assertThatThrownBy(() -> BeaconClient.connect(getGateways(), "invalid", report -> {}))
                .isInstanceOf(ClientException.class)
                .hasMessageContaining("AUTHENTICATION_FAILED");
        String key = createKey();
        try (FeedClient feed = new FeedClient(cluster.getClientAddresses(Role.FEED), key);
                BeaconClient first = BeaconClient.connect(getGateways(), key, report -> {});
                BeaconClient second = BeaconClient.connect(getGateways(), key, report -> {})) {
            assertThatThrownBy(feed.subscribeToOutcomes(1, 1, outcome -> {})::join)
                    .hasMessageContaining("AUTHENTICATION_FAILED");
            assertThatThrownBy(first.getTermination()::join).hasMessageContaining("SUPERSEDED");
            assertThatThrownBy(() -> second.getPair("ETH-USD")).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void shouldExitWithFailureWhenReplayFindsDifference() {
        assertThat(cluster.runReplay(SYMBOL).exitCode()).isZero();
        Member feed = cluster.getMembers(Role.FEED).get(0);
        cluster.processes.killMember(feed);
        MessageBuffer wrongOutcome = new MessageBuffer();
        wrongOutcome
                .beginMessage(new StreamOutcomesEncoder())
                .pairId(1)
                .outcomesCount(1)
                .next()
                .outcome()
                .sequence(1);
        ConnectionHandler wrongFeed = (connection, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == SubscribeOutcomesDecoder.TEMPLATE_ID) {
                connection.send(wrongOutcome.getBuffer(), wrongOutcome.getLength());
            }
        };

        try (NettyEnvironment environment = NettyEnvironment.start("wrong-feed")) {
            environment.execute(
                    () -> environment.listen(feed.getClientAddress(), ConnectionKind.CLIENT, () -> wrongFeed));
            CommandResult replay = cluster.runReplay("1");

            assertThat(replay.output()).contains("FAILED: outcome differs: pairId=1, sequence=1");
            assertThat(replay.exitCode()).isEqualTo(1);
        }
        assertThat(cluster.runReplay("ETH-USD"))
                .isEqualTo(new CommandResult(1, "beacon: the cluster has no pair ETH-USD\n"));
    }

    private static CompletableFuture<Report> placeBid(BeaconClient client, Pair pair, long clientOrderId) {
        return client.placeOrder(pair, Order.createLimitOrder(clientOrderId, Side.BUY, 1, 1));
    }

    private static List<Address> getGateways() {
        return cluster.getClientAddresses(Role.GATEWAY);
    }

    private static String createKey() {
        return cluster.admin.createKey(LAST_ACCOUNT_ID.incrementAndGet(), false).key();
    }
}
