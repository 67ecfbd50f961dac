package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.cluster.Role;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Connects WebSocket clients that share no code with the server to a cluster of real processes. */
@Timeout(240)
class WebSocketClientsIT {
    private static final Path EXAMPLE_DIRECTORY = Path.of("../..", "examples", "node");
    private static final String CLUSTER = """
            {pairs: [{symbol: BTC-USD}, {symbol: ETH-USD}], partitions: 1, spares: 1, gateways: 1, feeds: 1,
             coordinators: 1, zookeepers: 1, settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory);
        cluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldRunTheNodeExample() throws Exception {
        assertExampleOutput(
                "accepted new_order",
                "accepted list_orders",
                "open_order buy 0.25000000 BTC-USD at 100.50",
                "accepted cancel");
    }

    @Test
    void shouldEndTheNodeExampleSuccessfullyIfItsOrderFills() throws Exception {
        placeSellOrder(1, "BTC-USD", "100", "0.25");

        assertExampleOutput(
                "accepted new_order",
                "fill buy 0.25000000 BTC-USD at 100.00",
                "accepted list_orders",
                "the order ended before the cancel");
    }

    private static void assertExampleOutput(String... expectedLines) throws Exception {
        Prerequisites.requireProgram(
                Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "node"))),
                "Node.js is not installed");
        Prerequisites.requireProgram(
                Files.isDirectory(EXAMPLE_DIRECTORY.resolve("node_modules/ws")),
                "the ws package is not installed: run npm --prefix examples/node ci");
        ProcessBuilder builder = new ProcessBuilder("node", "trade.js", getUrl(Role.GATEWAY))
                .directory(EXAMPLE_DIRECTORY.toFile())
                .redirectErrorStream(true);
        builder.environment()
                .put("BEACON_API_KEY", cluster.admin.createKey(1, false).key());

        Process example = builder.start();
        if (!example.waitFor(60, SECONDS)) {
            example.toHandle().destroyForcibly();
        }

        assertThat(new String(example.getInputStream().readAllBytes(), UTF_8).lines())
                .containsExactly(expectedLines);
        assertThat(example.waitFor()).isZero();
    }

    @Test
    void shouldPublishTheBookAcrossAMigrationAndAFeedRestart() throws Exception {
        String subscription = "{'type':'subscribe','symbol':'ETH-USD','channel':'book'}";
        Client subscriber = new Client(Role.FEED);
        subscriber.sendText(subscription);
        subscriber.readMessage("subscribed");
        assertThat(subscriber.readMessage("snapshot").required("asks")).isEmpty();
        placeOrder(1);
        JsonNode beforeMigration = subscriber.readMessage("update");

        long migrationId = cluster.admin.migratePair(2, null).migrationId();
        assertThat(cluster.admin
                        .waitUntilFinished(migrationId, Duration.ofMinutes(1))
                        .isCompleted())
                .isTrue();
        placeOrder(2);

        JsonNode afterMigration = subscriber.readMessage("update");
        assertThat(afterMigration.required("previous_sequence")).isEqualTo(beforeMigration.required("sequence"));
        assertThat(afterMigration.required("asks")).hasToString("[[\"2000.25\",\"3.00000000\"]]");

        cluster.processes.killMember(cluster.getMembers(Role.FEED).get(0));
        cluster.processes.awaitReady(
                () -> cluster.admin.getNotReadyReason() == null ? "the killed feed is still reported as ready" : null,
                Duration.ofMinutes(1));
        cluster.start();
        Client restarted = new Client(Role.FEED);
        restarted.sendText(subscription);
        restarted.readMessage("subscribed");
        assertThat(restarted.readMessage("snapshot").required("asks")).isEqualTo(afterMigration.required("asks"));
    }

    private static void placeOrder(int clientOrderId) throws Exception {
        placeSellOrder(clientOrderId, "ETH-USD", "2000.25", "1.5");
    }

    private static void placeSellOrder(int clientOrderId, String symbol, String price, String quantity)
            throws Exception {
        Client trader = new Client(Role.GATEWAY);
        trader.sendText("{'type':'login','api_key':'"
                + cluster.admin.createKey(2, false).key() + "'}");
        trader.readMessage("login_accepted");
        trader.sendText("{'type':'new_order','request_id':1,'symbol':'" + symbol + "','side':'sell','client_order_id':"
                + clientOrderId + ",'price':'" + price + "','quantity':'" + quantity + "'}");
        trader.readMessage("accepted");
        trader.socket.sendClose(WebSocket.NORMAL_CLOSURE, "").get();
    }

    private static String getUrl(Role role) {
        return "ws://" + cluster.getMembers(role).get(0).getWebSocketAddress();
    }

    private static final class Client implements WebSocket.Listener {
        private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final StringBuilder fragments = new StringBuilder();
        private final WebSocket socket;

        Client(Role role) throws Exception {
            socket = HttpClient.newHttpClient()
                    .newWebSocketBuilder()
                    .buildAsync(URI.create(getUrl(role)), this)
                    .get();
        }

        void sendText(String json) throws Exception {
            socket.sendText(json.replace('\'', '"'), true).get();
        }

        JsonNode readMessage(String expectedType) throws Exception {
            String text = messages.poll(60, SECONDS);
            assertThat(text).startsWith("{\"type\":\"" + expectedType + "\"");
            return new ObjectMapper().readTree(text);
        }

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence data, boolean last) {
            fragments.append(data);
            if (last) {
                if (fragments.indexOf("\"heartbeat\"") < 0) {
                    messages.add(fragments.toString());
                }
                fragments.setLength(0);
            }
            source.request(1);
            return null;
        }
    }
}
