package io.beacon.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.metrics.LatencyStage;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterSecrets;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MonitoringServerTest {
    private static final byte[] SECRET = "the secret of the test cluster".getBytes(UTF_8);
    private static final Metric COMMANDS = Metric.createCounter("test_commands", "Commands.", "pair");
    private static final Metric LATENCY = Metric.createHistogram("test_latency_seconds", "Latency.");

    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final NodeMonitor monitor = new NodeMonitor(Duration.ofMillis(10), Duration.ofMillis(500));
    private final HttpClient client =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private final List<NettyEnvironment> environments = new ArrayList<>();
    private volatile String notReadyReason;
    private MonitoringServer server;

    @BeforeEach
    void startServer() throws IOException {
        MetricSource source = new MetricSource() {
            @Override
            public String getNotReadyReason() {
                return notReadyReason;
            }

            @Override
            public void collectMetrics(MetricSink sink) {
                sink.addValue(COMMANDS, 21, "A\"B");
                sink.addHistogram(LATENCY, new double[] {0.5, 1}, new long[] {1, 2}, 2);
            }
        };
        for (String threadName : List.of("shard-0", "shard-1")) {
            NettyEnvironment environment = NettyEnvironment.start(threadName);
            environments.add(environment);
            environment.execute(() -> environment.addMetricSource(source));
            monitor.addEnvironment(threadName, environment);
        }
        server = new MonitoringServer(address, null, monitor, new ReadAccess(address, new ClusterSecrets(SECRET), ""));
    }

    @AfterEach
    void stopServer() {
        server.close();
        environments.forEach(NettyEnvironment::close);
    }

    @Test
    void shouldSumTheShardsAndEscapeLabels() throws Exception {
        waitForResponse("/ready", "200 ready");
        assertThat(sendRequest("/metrics"))
                .contains(
                        "beacon_test_commands_total{pair=\"A\\\"B\"} 42.0",
                        "beacon_test_latency_seconds_bucket{le=\"0.5\"} 2",
                        "beacon_test_latency_seconds_bucket{le=\"+Inf\"} 6",
                        "beacon_event_loop_busy_seconds_total{thread=\"shard-1\"}",
                        "jvm_memory_used_bytes");
        assertThat(sendRequest("/other")).startsWith("404");
    }

    @Test
    void shouldExportStageLatenciesAsTotalsAndByInterval() throws Exception {
        NettyEnvironment environment = environments.get(0);
        environment.execute(() -> {
            environment.recordLatency(LatencyStage.COMMIT, 1_000_000, 98);
            environment.recordLatency(LatencyStage.COMMIT, 20_000_000, 2);
        });
        waitForText("/latencies", ",shard-0,commit,100,1048,20000,20000");
        environment.execute(() -> environment.recordLatency(LatencyStage.COMMIT, 500_000, 1));
        waitForText("/latencies", ",shard-0,commit,1,500,500,500");
        waitForText("/metrics", "beacon_stage_latency_seconds_count{stage=\"commit\"} 101");
        assertThat(sendRequest("/metrics"))
                .contains("beacon_stage_latency_seconds_bucket{stage=\"commit\",le=\"0.001048576\"} 99");
        assertThat(monitor.handleRequest("/latencies", () -> false).status()).isEqualTo(401);
    }

    @Test
    void shouldAnswerWhileOtherRequestsAreIncomplete() throws Exception {
        waitForResponse("/health", "200 running");
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 40; index++) {
                sockets.add(new Socket(address.host(), address.port()));
                sockets.get(index).getOutputStream().write("GET /he".getBytes(UTF_8));
            }
            for (int index = 0; index < 20; index++) {
                assertThat(sendRequest("/other")).startsWith("404");
            }
        } finally {
            CloseHelper.closeAll(sockets);
        }
    }

    @Test
    void shouldGiveTheReasonWhileNotReady() throws Exception {
        notReadyReason = "loading the journal";
        waitForResponse("/ready", "503 loading the journal");
        waitForResponse("/health", "200 running");
        assertThat(sendRequest("/metrics")).contains("beacon_node_ready 0.0");
    }

    @Test
    void shouldAnswerWhileAnEventLoopIsBlocked() throws Exception {
        waitForResponse("/ready", "200 ready");
        CompletableFuture<Void> release = new CompletableFuture<>();
        environments.get(0).execute(release::join);
        try {
            waitForResponse("/health", "503 an event loop is stalled: thread=shard-0");
            assertThat(sendRequest("/ready")).startsWith("503");
            assertThat(sendRequest("/metrics")).contains("beacon_node_healthy 0.0", "beacon_test_commands_total");
        } finally {
            release.complete(null);
        }
        waitForResponse("/health", "200 running");
    }

    @Test
    void shouldRequireTheTokenExceptOnLoopback() {
        String authorization = "Bearer " + ReadAccess.createToken(SECRET);
        ReadAccess local = new ReadAccess(address, new ClusterSecrets(SECRET), "");
        assertThat(local.isAllowed("localhost:9", null)).isTrue();
        assertThat(local.isAllowed("console.example:9", null)).isFalse();
        assertThat(local.isAllowed(null, null)).isFalse();
        assertThat(local.isAllowed("localhost:9", "Bearer 00")).isFalse();
        ReadAccess remote = new ReadAccess(new Address("node.example", 9), new ClusterSecrets(SECRET), "");
        assertThat(remote.isAllowed("localhost:9", null)).isFalse();
        assertThat(remote.isAllowed("node.example:9", authorization)).isTrue();
        assertThat(monitor.handleRequest("/metrics", () -> false).status()).isEqualTo(401);
    }

    private void waitForText(String path, String expectedText) throws Exception {
        while (!sendRequest(path).contains(expectedText)) {
            Thread.sleep(10);
        }
    }

    private void waitForResponse(String path, String expectedPrefix) throws Exception {
        while (!sendRequest(path).startsWith(expectedPrefix)) {
            Thread.sleep(10);
        }
    }

    /** Returns the status code and the body. */
    private String sendRequest(String path) throws Exception {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
                HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
