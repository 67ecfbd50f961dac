package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.bench.websocket.TranscriptRecorder;
import io.beacon.client.BeaconClient;
import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.Order;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.client.Pair;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairIndex;
import io.beacon.cluster.Role;
import io.beacon.history.HistoryFile;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the TypeScript client against real processes. */
@Timeout(240)
class TypeScriptClientIT {
    private static final Path PACKAGE_DIRECTORY = Path.of("../../libraries/typescript-client");

    private final List<Process> scripts = new ArrayList<>();
    private TestCluster cluster;

    @TempDir
    Path directory;

    @AfterEach
    void killScripts() {
        scripts.forEach(Process::destroyForcibly);
    }

    @Test
    void shouldPassTheHistoryCheckWhileGatewaysAreKilledAndRunTheExample() throws Exception {
        Prerequisites.requireProgram(
                Files.exists(PACKAGE_DIRECTORY.resolve("dist/index.js")),
                "run npm --prefix libraries/typescript-client ci");
        try (TestCluster nodes = new TestCluster("""
                {pairs: [{symbol: BTC-USD}, {symbol: ETH-USD}], partitions: 1, spares: 0, gateways: 2, feeds: 1,
                 coordinators: 1, zookeepers: 1, settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}
                """, directory)) {
            cluster = nodes;
            cluster.start();
            List<Process> traders =
                    List.of(startScript("test/record-session.js", 1), startScript("test/record-session.js", 2));
            waitForGeneration(traders, 1);
            for (Member gateway : cluster.getMembers(Role.GATEWAY)) {
                cluster.processes.killMember(cluster.getMembers(Role.FEED).get(0));
                cluster.start();
                cluster.processes.killMember(gateway);
                waitForGeneration(traders, gateway.index() + 2);
            }
            for (Process trader : traders) {
                trader.getOutputStream().close();
            }
            assertThat(traders).allMatch(trader -> trader.onExit().join().exitValue() == 0);

            verifyHistory();
            verifyExample();
            assertThat(startScript("test/cancel-timeouts.js", 5).waitFor()).isZero();
        }
    }

    private static void waitForGeneration(List<Process> traders, int generation) {
        for (Process trader : traders) {
            assertThat(trader.inputReader(UTF_8).lines().anyMatch(line -> Integer.parseInt(line) >= generation))
                    .isTrue();
        }
    }

    private void verifyHistory() throws Exception {
        Catalog catalog = cluster.admin.getCatalog();
        Path historyDirectory = Files.createDirectory(directory.resolve("history"));
        try (HistoryFile history = HistoryFile.create(historyDirectory, 0, 1);
                BeaconClient client = connectClient()) {
            for (int accountId = 1; accountId <= 2; accountId++) {
                TranscriptRecorder recorder =
                        new TranscriptRecorder(history.createWriter(), new PairIndex(() -> catalog));
                for (String message : Files.readAllLines(getTranscriptFile(accountId))) {
                    recorder.recordMessage(message);
                }
            }
            for (Pair pair : List.of(client.getPair("BTC-USD"), client.getPair("ETH-USD"))) {
                recordStream(
                        history.createWriter(),
                        pair,
                        client.cancelOrder(pair, 1).join().sequence());
            }
        }
        TestCommands.CommandResult result = TestCommands.runCommand("verify", historyDirectory.toString());
        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    private void recordStream(HistoryWriter writer, Pair pair, long lastSequence) throws InterruptedException {
        String key = cluster.admin.createKey(3, true).key();
        CountDownLatch complete = new CountDownLatch(1);
        OutcomeSubscriber.Listener listener = (pairId, partitionId, epoch, outcome) -> {
            writer.recordStreamOutcome(0, 0, pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
            if (outcome.sequence() == lastSequence) {
                complete.countDown();
            }
        };
        try (NettyEnvironment environment = NettyEnvironment.start("subscriber")) {
            ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
            environment.execute(new OutcomeSubscriber(
                    context, cluster.getClientAddresses(Role.FEED), key, pair.pairId(), 1, listener)::start);
            complete.await();
        }
    }

    /** The bot joins a bid, and reports the fill of its order. */
    private void verifyExample() throws Exception {
        try (BeaconClient client = connectClient()) {
            Pair pair = client.getPair("BTC-USD");
            Process bot = startScript("examples/quote.js", 4);
            for (long orderId = 1; !bot.inputReader(UTF_8).ready(); orderId += 2) {
                client.placeOrder(pair, Order.createLimitOrder(orderId, Side.BUY, 10_000, 1))
                        .join();
                assertThat(bot.waitFor(1200, TimeUnit.MILLISECONDS)).isFalse();
                client.cancelOrder(pair, orderId).join();
                client.placeOrder(pair, Order.createMarketOrder(orderId + 1, Side.SELL, 5))
                        .join();
            }
            assertThat(bot.inputReader(UTF_8).readLine()).isEqualTo("buy 0.00000005 at 100.00");
        }
    }

    private BeaconClient connectClient() {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                cluster.admin.createKey(3, false).key(),
                report -> {});
    }

    private Process startScript(String name, int accountId) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "node",
                        name,
                        formatUrls(Role.GATEWAY),
                        formatUrls(Role.FEED),
                        getTranscriptFile(accountId).toString())
                .directory(PACKAGE_DIRECTORY.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment()
                .put("BEACON_API_KEY", cluster.admin.createKey(accountId, false).key());
        Process script = builder.start();
        scripts.add(script);
        return script;
    }

    private Path getTranscriptFile(int accountId) {
        return directory.resolve("account-" + accountId + ".jsonl");
    }

    private String formatUrls(Role role) {
        return cluster.getMembers(role).stream()
                .map(member -> "ws://" + member.getWebSocketAddress())
                .collect(joining(","));
    }
}
