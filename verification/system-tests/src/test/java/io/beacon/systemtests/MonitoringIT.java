package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminTokens;
import io.beacon.monitoring.ReadAccess;
import io.beacon.protocol.codec.Side;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The monitoring endpoints and the console of one cluster of real processes. */
@Timeout(value = 5, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitoringIT {
    private static final int ORDER_COUNT = 100_000;
    private static final int BATCH_SIZE = 500;
    private static final HttpClient HTTP_CLIENT =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private static TestCluster cluster;

    /** Without standbys, the cap on the snapshot transfer keeps a migration of BTC-USD running until the test aborts it. */
    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(StallTolerantSettings.applyToCluster("""
                {gateways: 1, partitions: 1, spares: 1, journals: 3, feeds: 1, coordinators: 2, zookeepers: 1, zones: 3,
                 pairs: [{symbol: BTC-USD}, {symbol: ETH-USD}],
                 settings: {partition: {warm_up_millis: 500, snapshot_bytes_per_second: 50000, progress_timeout_millis: 30000},
                            coordinator: {max_standby_count_per_partition: 0}, gateway: {max_queue_delay_millis: 30000}}}
                """), directory);
        cluster.start();
        cluster.admin.setPolicyEnabled(false);
        try (BeaconClient client = connectClient()) {
            Pair pair = client.getPair("BTC-USD");
            for (long firstId = 1; firstId <= ORDER_COUNT; firstId += BATCH_SIZE) {
                LongStream.range(firstId, firstId + BATCH_SIZE)
                        .mapToObj(id -> client.placeOrder(pair, Order.createLimitOrder(id, Side.BUY, id, id)))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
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
    void shouldExportEveryDocumentedMetricAndThoseOfTheAlertRules() throws Exception {
        waitForResponse(findLeader(), "/metrics", "beacon_pair_resting_orders{pair=\"BTC-USD\"} " + ORDER_COUNT);
        waitForResponse(
                cluster.file.getMember("gateway-0"),
                "/metrics",
                "beacon_gateway_ack_latency_seconds_count " + ORDER_COUNT);
        Set<String> exportedNames = new TreeSet<>();
        for (Member member : cluster.file.getCatalog().members()) {
            waitForResponse(member, "/health", "200 running");
            waitForResponse(member, "/ready", "200 ready");
            String metrics = sendRequest(member, "/metrics");
            assertThat(metrics).contains("beacon_node_info{member=\"" + member.getName() + "\"");
            exportedNames.addAll(findNames("# TYPE (beacon_\\w+)", metrics));
        }
        // ReaderOperationIT has the metrics of the sink and the API.
        assertThat(findNames(
                        "(beacon_(?!sink_|api_)\\w+)", Files.readString(Path.of("../../deploy/prometheus/alerts.yml"))))
                .isNotEmpty()
                .isSubsetOf(exportedNames);
        // These two exist only during a migration.
        exportedNames.addAll(List.of("beacon_migration_lag_entries", "beacon_migration_throttle_per_second"));
        assertThat(findNames("`(beacon_\\w+)", Files.readString(Path.of("../../docs/monitoring.md"))))
                .isEqualTo(exportedNames);
    }

    @Test
    void shouldReportAnUnavailablePairOnTheGatewayAndTheLeader() throws Exception {
        Member leader = findLeader();
        cluster.getMembers(Role.PARTITION).forEach(cluster.processes::killMember);
        waitForResponse(cluster.file.getMember("gateway-0"), "/ready", "503 no route");
        waitForResponse(cluster.file.getMember("gateway-0"), "/health", "200 running");
        waitForResponse(leader, "/metrics", "beacon_pair_available{pair=\"ETH-USD\"} 0.0");
    }

    @Test
    void shouldMigrateAndAbortInTheConsoleAndFollowTheLeader() throws Exception {
        try (Browser browser = new Browser()) {
            Member firstLeader = findLeader();
            browser.driver.get(firstLeader.formatHttpOrigin(false));
            browser.waitForText("#pairs", "100,000");
            assertThat(browser.getText("#summary")).containsPattern("worst p99 [\\d.]+ m?s on BTC-USD");
            assertThat(browser.takeErrors()).isEmpty();

            browser.clickElement("[data-action=migrate][data-id='2']");
            submitToken(browser, "00");
            browser.waitForText("#sign-in-error", "belongs to another cluster");
            submitToken(browser, ReadAccess.createToken(cluster.file.readSecret()));
            browser.waitForText("#sign-in", "Sign out");
            migratePair(browser, "ETH-USD");
            browser.waitForText("#notice", "needs the admin token");
            assertThat(cluster.admin.getMigrations()).isEmpty();

            browser.clickElement("#notice");
            browser.clickElement("#sign-in");
            browser.clickElement("#sign-in");
            String token = AdminTokens.createToken(cluster.file.readSecret());
            submitToken(browser, token);
            browser.waitForText("#sign-in", "Sign out");
            migratePair(browser, "ETH-USD");
            browser.waitForText("#summary", "Moved ETH-USD");

            // The page stays on the killed coordinator's origin, and calls the new leader.
            cluster.processes.killMember(firstLeader);
            browser.waitForText("#cluster-state", "Leader: coordinator-" + (1 - firstLeader.index()));
            browser.waitForText("#problems", firstLeader.getName());
            migratePair(browser, "BTC-USD");
            browser.waitForText("#migration .current", "snapshot");
            browser.saveScreenshot("console-live");
            browser.clickElement("[data-action=abort]");
            browser.waitForText("#history", "aborted: requested");
            assertThat(cluster.admin.getMigrations())
                    .map(migration ->
                            migration.symbol() + " " + migration.progress().phase())
                    .containsExactly("ETH-USD COMPLETED", "BTC-USD ABORTED");

            int ownerId = cluster.admin.getStatus().findPair(1).ownerPartitionId();
            cluster.processes.killMember(cluster.getMembers(Role.PARTITION).get(ownerId));
            browser.waitForText("#summary section:nth-child(2) .headline", "Took over");
            browser.waitForText("#summary", "partition-" + ownerId + " → " + (1 - ownerId));

            Object urls = browser.driver.executeScript(
                    "return location.href + performance.getEntriesByType('resource').map(entry => entry.name)");
            assertThat((String) urls).contains("/v1/overview").doesNotContain(token);
            assertThat(browser.driver.getPageSource()).doesNotContain(token);
        }
    }

    private static BeaconClient connectClient() {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                cluster.admin.createKey(1, false).key(),
                report -> {});
    }

    private static Member findLeader() {
        return cluster.file.getMember(cluster.admin.getStatus().coordinator());
    }

    private static void submitToken(Browser browser, String token) {
        browser.typeText("#token", token);
        browser.clickElement("#sign-in-form .primary");
    }

    private static void migratePair(Browser browser, String symbol) throws InterruptedException {
        browser.typeText("#pair-filter", symbol);
        browser.waitForText("#pairs [data-action=migrate]:enabled", "Migrate");
        browser.clickElement("#pairs [data-action=migrate]");
        browser.waitForText("#migrate-title", symbol);
        browser.clickElement("#migrate-form .primary");
    }

    private static Set<String> findNames(String regex, String text) {
        return new TreeSet<>(Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList());
    }

    private static void waitForResponse(Member member, String path, String expectedText) throws Exception {
        for (int attemptCount = 0;
                attemptCount < 300 && !sendRequest(member, path).contains(expectedText);
                attemptCount++) {
            Thread.sleep(100);
        }
        assertThat(sendRequest(member, path)).as(member.getName()).contains(expectedText);
    }

    /** Returns the status code and the body. */
    private static String sendRequest(Member member, String path) throws Exception {
        HttpResponse<String> response = HTTP_CLIENT.send(
                HttpRequest.newBuilder(URI.create(member.formatHttpOrigin(false) + path))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
