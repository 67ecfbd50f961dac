package io.beacon.systemtests;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.YamlFiles;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import io.beacon.sink.SinkHeartbeat;
import io.beacon.systemtests.ApiClient.AccountStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sink and the API after failures of the database and the feeds. */
class ReaderFailuresIT extends ReaderFixture {
    private static final int UNSERVED_PAIR_ID = 11;

    @Test
    void shouldCopyAgainWhatTheDatabaseHasLostOfAnIdlePair() throws Exception {
        startSink();
        executeTrades("LOST", 2);
        waitForTrades("LOST", 2);

        executeSql("""
                WITH lost AS (
                    UPDATE beacon.pairs SET last_sequence = 0, last_timestamp_nanos = 0 WHERE symbol = 'LOST' RETURNING pair_id
                ), trades AS (DELETE FROM beacon.trades WHERE pair_id IN (TABLE lost)),
                    orders AS (DELETE FROM beacon.orders WHERE pair_id IN (TABLE lost)),
                    candles AS (DELETE FROM beacon.candles WHERE pair_id IN (TABLE lost))
                DELETE FROM beacon.account_pairs WHERE pair_id IN (TABLE lost)
                """);

        waitForTrades("LOST", 2);
    }

    /** PostgreSQL has no timeout for a connection that stops in the middle of a statement. */
    @Test
    void shouldReplaceASinkThatHoldsItsLocksWithoutATimeout() throws Exception {
        startSink();
        executeTrades("LOCKED", 1);
        waitForTrades("LOCKED", 1);
        killProcesses();
        try (Connection lostSink = new Database(database.url, Map.of()).openConnection();
                Statement statement = lostSink.createStatement()) {
            statement.execute("SET idle_in_transaction_session_timeout = 0");
            statement.execute("UPDATE beacon.pairs SET last_sequence = last_sequence + 1 WHERE symbol = 'LOCKED'");

            startSink();
            executeTrades("LOCKED", 1);

            waitForTrades("LOCKED", 2);
        }
    }

    @Test
    void shouldRefuseAStoredPairThatARestoreHasDiscarded() throws Exception {
        Process sink = startSink();
        int accountId = ++lastAccountId;

        executeSql("""
                INSERT INTO beacon.pairs (pair_id, symbol, tick_size, lot_size, last_sequence, last_timestamp_nanos)
                VALUES (99, 'DISCARDED', 1, 1, 5, 1);
                INSERT INTO beacon.account_pairs VALUES (%d, 99, 0, 0, 0, 0)
                """.formatted(accountId));

        assertThat(sink.waitFor(CONDITION_TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
        assertThat(sink.exitValue()).isEqualTo(1);
        assertThat(sinkLog).content().contains("beacon: cannot continue DISCARDED");
        ApiClient api = startApi();
        String key = new AdminClient(cluster.file).createKey(accountId, false).key();
        waitUntil(() -> api.sendRequest("fills", key).body().contains("the database has a discarded history"));
    }

    /** If each request tried to start the pool, one would fail per second. */
    @Test
    void shouldFailConcurrentRequestsIfTheDatabaseStopsBeforeTheFirstQuery() throws Exception {
        ApiClient api = startApi();
        database.killServer();
        try {
            Callable<HttpResponse<String>> request = () -> api.sendRequest("trades?symbol=FIRST", null);
            for (Future<HttpResponse<String>> response : executor.invokeAll(
                    Collections.nCopies(140, request), CONDITION_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                assertThat(response.get().statusCode()).isEqualTo(503);
            }
        } finally {
            database.startServer();
        }
    }

    /** Paused backends are as silent as a lost machine, and the server's new connections stand for the promoted standby. */
    @Test
    void shouldNotFailOneRequestForEachConnectionToALostDatabase() throws Exception {
        startSink();
        ApiClient api = startApi();
        api.getJson("trades?symbol=FIRST", null);
        String selectBackends = "SELECT pid FROM pg_stat_activity WHERE application_name = 'beacon api'";
        waitUntil(() -> database.queryRows(selectBackends).size() == 10);
        String backendIds = String.join(" ", database.queryRows(selectBackends));
        try {
            sendSignal("STOP", backendIds);
            int failureCount = 0;
            while (api.sendRequest("trades?symbol=FIRST", null).statusCode() != 200) {
                assertThat(++failureCount).isLessThan(5);
            }
        } finally {
            sendSignal("CONT", backendIds);
        }
    }

    /** The last three trades get the time that an owner with a slower clock would have given them. */
    @Test
    void shouldPageTradesThatHaveAnEarlierTimeThanTheCursor() throws Exception {
        startSink();
        ApiClient api = startApi();
        executeTrades("PAGED", 3);
        waitForTrades("PAGED", 3);
        String path = "trades?symbol=PAGED&since=0&limit=2";
        JsonNode page = api.getJson(path, null);
        executeTrades("PAGED", 3);

        List<String> expectedIds = backdateLastTrades("PAGED", 6, 3);

        List<String> tradeIds = new ArrayList<>(page.required("data").findValuesAsText("id"));
        while (!page.required("cursor").isNull()) {
            page = api.getJson(path + "&cursor=" + page.required("cursor").textValue(), null);
            tradeIds.addAll(page.required("data").findValuesAsText("id"));
        }
        assertThat(tradeIds).containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    @Test
    void shouldListTheLastTradeFirstIfItHasAnEarlierTime() throws Exception {
        startSink();
        ApiClient api = startApi();
        executeTrades("NEWEST", 5);

        List<String> tradeIds = backdateLastTrades("NEWEST", 5, 3);

        assertThat(api.readAllPages("trades?symbol=NEWEST&limit=2", null))
                .map(trade -> trade.required("id").textValue())
                .containsExactlyElementsOf(tradeIds);

        // A cursor of an earlier release can be one of the order by time.
        JsonNode firstPage = api.getJson("trades?symbol=NEWEST&limit=4", null);
        String cursor = firstPage.required("cursor").textValue().replaceFirst("-0$", "");
        assertThat(api.getJson("trades?symbol=NEWEST&cursor=" + cursor, null).required("data"))
                .map(trade -> trade.required("id").textValue())
                .containsExactly(tradeIds.get(4), tradeIds.get(0), tradeIds.get(1), tradeIds.get(2));
    }

    @Test
    void shouldListTheLastFillFirstIfItHasAnEarlierTime() throws Exception {
        startSink();
        ApiClient api = startApi();
        String key = createReadOnlyKey(lastAccountId + 1);
        executeTrades("FILLED", 7);

        List<String> tradeIds = backdateLastTrades("FILLED", 7, 3);

        for (int limit = 1; limit <= 7; limit++) {
            for (String path : List.of("fills?", "fills?until=4102444800000&", "trades?until=4102444800000&")) {
                assertThat(listIds(api, path + "symbol=FILLED&limit=" + limit, key))
                        .as("path=%s, limit=%d", path, limit)
                        .isEqualTo(tradeIds);
            }
        }
    }

    @Test
    void shouldListTheLastOpenOrderFirstIfItHasAnEarlierTime() throws Exception {
        startSink();
        ApiClient api = startApi();
        try (BeaconClient client = connectClient()) {
            for (int clientOrderId = 1; clientOrderId <= 5; clientOrderId++) {
                placeOrder(client, "FILLED", Order.createLimitOrder(clientOrderId, Side.BUY, 1, 1));
            }
        }
        String orders = "SELECT order_id FROM beacon.orders WHERE account_id = " + lastAccountId + " ORDER BY 1 DESC";
        waitUntil(() -> database.queryRows(orders).size() == 5);

        executeSql("UPDATE beacon.orders SET created_time = created_time - interval '1 hour' WHERE order_id IN ("
                + orders + " LIMIT 2)");

        assertThat(listIds(api, "orders?symbol=FILLED&limit=2", createReadOnlyKey(lastAccountId)))
                .isEqualTo(database.queryRows(orders));
    }

    private static List<String> listIds(ApiClient api, String path, String key) throws Exception {
        return api.readAllPages(path, key).stream()
                .map(item -> item.required("id").textValue())
                .toList();
    }

    @Test
    void shouldAnnounceThatNewPairsAreDelayedWhileTheSinkIsStopped() throws Exception {
        startSink();
        killProcesses();
        int buyerAccountId = lastAccountId + 1;
        try (AccountStream stream = startApi().openStream(ApiClient.createLogin(createReadOnlyKey(buyerAccountId)))) {
            assertThat(stream.readMessage().required("type").asText()).isEqualTo("login_accepted");

            executeTrades("UNCOPIED", 1);

            int heartbeatCount = 0;
            String type = stream.readMessage().required("type").asText();
            while (type.equals("heartbeat")) {
                checkPromise(++heartbeatCount < 8, "the stream has only heartbeats after the account's fill");
                type = stream.readMessage().required("type").asText();
            }
            assertThat(type).isEqualTo("new_pairs_delayed");

            startSink();

            Set<String> missingTypes = new HashSet<>(Set.of("new_pairs_resumed", "fill"));
            while (!missingTypes.isEmpty()) {
                type = stream.readMessage().required("type").asText();
                assertThat(type).isNotEqualTo("disconnect");
                missingTypes.remove(type);
            }
        }
    }

    @Test
    void shouldAnnounceAStoppedSinkBeforeTheFirstHeartbeat() throws Exception {
        startSink();
        killProcesses();
        executeSql("UPDATE beacon.sink_heartbeats SET time = now() - interval '1 minute'");

        try (AccountStream stream = startApi().openStream(ApiClient.createLogin(createReadOnlyKey(++lastAccountId)))) {
            assertThat(readUntilAnyType(stream, "new_pairs_delayed", "heartbeat"))
                    .isEqualTo("new_pairs_delayed");
        }
    }

    @Test
    void shouldAnnounceThatNewPairsAreDelayedWhileNoFeedServesAPair() throws Exception {
        startSink();
        waitUntil(this::isSinkRunning);
        try (AccountStream stream = openStreamAndTradeWithoutFeed()) {
            assertThat(readUntilAnyType(stream, "new_pairs_delayed", "fill")).isEqualTo("new_pairs_delayed");

            runCommand("cluster start");

            readUntilAnyType(stream, "fill");
        } finally {
            runCommand("cluster start");
        }
    }

    @Test
    void shouldNotResumeNewPairsBeforeAStartedSinkHasCopiedThem() throws Exception {
        startSink();
        killProcesses();
        executeSql("DELETE FROM beacon.sink_heartbeats");
        try (AccountStream stream = openStreamAndTradeWithoutFeed()) {
            readUntilAnyType(stream, "new_pairs_delayed");

            startSink();

            for (int messageCount = 0; messageCount < 20; messageCount++) {
                checkPromise(
                        !stream.readMessage().required("type").asText().equals("new_pairs_resumed"),
                        "new_pairs_resumed precedes the account's fill");
            }

            runCommand("cluster start");

            readUntilAnyType(stream, "new_pairs_resumed");
        } finally {
            runCommand("cluster start");
        }
    }

    /** The stream's account then has its first fill on a pair whose only feed is stopped. */
    private AccountStream openStreamAndTradeWithoutFeed() throws Exception {
        AccountStream stream = startApi().openStream(ApiClient.createLogin(createReadOnlyKey(lastAccountId + 1)));
        assertThat(stream.readMessage().required("type").asText()).isEqualTo("login_accepted");
        new AdminClient(cluster.file).getCatalog().getFeeds(UNSERVED_PAIR_ID).forEach(cluster.processes::killMember);
        executeTrades("UNSERVED", 1);
        return stream;
    }

    /** Returns the type of the first message that has one of expectedTypes. */
    private static String readUntilAnyType(AccountStream stream, String... expectedTypes) throws Exception {
        for (int messageCount = 0; messageCount < 2 * CONDITION_TIMEOUT_SECONDS; messageCount++) {
            JsonNode message = stream.readMessage();
            String type = message.required("type").asText();
            assertThat(type).as(message.toString()).isNotEqualTo("disconnect");
            if (List.of(expectedTypes).contains(type)) {
                return type;
            }
        }
        throw new AssertionError("the stream has no message of expectedTypes=" + List.of(expectedTypes));
    }

    private boolean isSinkRunning() throws SQLException {
        try (Connection connection = new Database(database.url, Map.of()).openConnection()) {
            return SinkHeartbeat.isCurrent(SinkHeartbeat.readLagMillis(connection));
        }
    }

    @Test
    void shouldRequireAHeartbeatOfEveryConnectionOfEveryShard() throws Exception {
        startSink();
        killProcesses();
        executeSql("""
                DELETE FROM beacon.sink_heartbeats;
                INSERT INTO beacon.sink_heartbeats VALUES (2, 0, 1, 0, 'infinity'), (2, 0, 2, 0, 'infinity'), (2, 0, 2, 1, 'infinity'),
                    (2, 1, 2, 0, 'infinity'), (2, 1, 2, 1, now() - interval '4 s')
                """);
        try (Connection connection = new Database(database.url, Map.of()).openConnection()) {
            assertThat(SinkHeartbeat.isCurrent(SinkHeartbeat.readLagMillis(connection)))
                    .isFalse();

            executeSql("UPDATE beacon.sink_heartbeats SET time = 'infinity'");

            assertThat(SinkHeartbeat.isCurrent(SinkHeartbeat.readLagMillis(connection)))
                    .isTrue();
        }
    }

    @Test
    void shouldCopyAndServeAPairThatOnlyAnAddedFeedStores() throws Exception {
        startSink();
        ApiClient api = startApi();
        runCommand("member add feed 127.0.0.1:" + FreePorts.findRange(Member.PORT_COUNT));
        runCommand("cluster start");
        List<String> symbols = List.of("ADDED-1", "ADDED-2", "ADDED-3"); // One for each feed.
        for (String symbol : symbols) {
            runCommand("pair add " + symbol);
            executeTrades(symbol, 1);
        }

        waitForTrades("ADDED-_", symbols.size());
        for (String symbol : symbols) {
            waitUntil(() -> api.sendRequest("trades?symbol=" + symbol, null).statusCode() == 200
                    && api.sendRequest("book?symbol=" + symbol, null).statusCode() == 200);
        }
    }

    @Test
    void shouldContinueAfterARotationOfTheSecret() throws Exception {
        startSink();
        ApiClient api = startApi();
        executeTrades("ROTATED", 1);
        waitForTrades("ROTATED", 1);
        String key =
                new AdminClient(cluster.file).createKey(++lastAccountId, false).key();

        runCommand("secret stage");
        runCommand("secret commit");
        executeTrades("ROTATED", 1);

        waitForTrades("ROTATED", 2);
        waitUntil(() -> api.sendRequest("orders", key).statusCode() == 200);
    }

    /** The sink's machine has the staged secret, and commits it only after the feeds' machine. */
    @Test
    void shouldContinueWhileOnlyAnotherMachineHasCommittedTheSecret(@TempDir Path machine) throws Exception {
        runCommand("secret stage");
        Path secretFile = cluster.file.getSecretFile();
        Files.copy(secretFile, machine.resolve("secret"));
        Files.copy(Path.of(secretFile + ".next"), machine.resolve("secret.next"));
        Path otherFile = cluster.file.getPath().resolveSibling("other-machine.yaml");
        ObjectNode document = YamlFiles.parseTree(Files.readString(cluster.file.getPath()), "cluster");
        Files.writeString(
                otherFile,
                document.put("secret_file", machine.resolve("secret").toString())
                        .toString());
        processes.add(database.createReaderProcess(ClusterFile.readFile(otherFile), "sink", "postgres")
                .redirectError(sinkLog.toFile())
                .start());
        executeTrades("STAGED", 1);
        waitUntil(this::hasSchema);
        waitForTrades("STAGED", 1);

        runCommand("secret commit");
        runCommand("pair add COMMITTED"); // Its subscription needs a new login.
        executeTrades("COMMITTED", 1);

        waitForTrades("COMMITTED", 1);
    }

    /** The 200 logins that need the stopped feed take over 2 minutes if only 8 of them can wait at a time. */
    @Test
    void shouldAcceptAStreamWhileOtherAccountsWaitForAnUnavailablePair() throws Exception {
        startSink();
        String blockedKey = createReadOnlyKey(executeTrades("FIRST", 1));
        String otherKey = createReadOnlyKey(executeTrades("SECOND", 1));
        waitForTrades("FIRST", 1);
        waitForTrades("SECOND", 1);
        killProcesses();
        List<Member> blockedFeeds = cluster.file.getCatalog().getFeeds(1);
        assertThat(blockedFeeds).containsExactly(cluster.file.getMember("feed-1"));
        cluster.processes.killMember(blockedFeeds.get(0));
        List<AccountStream> streams = new ArrayList<>();
        try {
            ApiClient api = startApi();
            Callable<Boolean> logInOtherAccount = () -> {
                try (AccountStream stream = api.openStream(ApiClient.createLogin(otherKey))) {
                    return stream.readMessage().required("type").asText().equals("login_accepted");
                }
            };
            waitUntil(logInOtherAccount);
            while (streams.size() < 200) {
                streams.add(api.openStream(ApiClient.createLogin(blockedKey)));
            }
            assertThat(streams.get(0).readMessage().required("code").asText()).isEqualTo("unavailable");

            checkPromise(
                    succeedsWithin(10, logInOtherAccount), "the other account's login was not accepted within 10 s");
        } finally {
            CloseHelper.closeAll(streams);
            cluster.start();
        }
    }

    private static void sendSignal(String name, String processIds) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + processIds)
                        .start()
                        .waitFor())
                .isZero();
    }

    /**
     * Waits for tradeCount trades, and gives the last backdatedCount of them the times of an owner with a slower clock.
     * Returns the identifiers of all of them, the last one first.
     */
    private List<String> backdateLastTrades(String symbol, int tradeCount, int backdatedCount) throws Exception {
        waitForTrades(symbol, tradeCount);
        String trades = "beacon.trades JOIN beacon.pairs USING (pair_id) WHERE symbol = '" + symbol
                + "' ORDER BY sequence DESC";
        executeSql("""
                UPDATE beacon.trades SET time = time - interval '1 hour', timestamp_nanos = timestamp_nanos - 3600000000000
                WHERE (pair_id, sequence) IN (SELECT pair_id, sequence FROM %s LIMIT %d);
                DELETE FROM beacon.candles;
                INSERT INTO beacon.candles
                SELECT pair_id, duration, date_bin(duration, time, 'epoch'), min(sequence), max(sequence), 1, 1, 1, 1, sum(quantity)
                FROM beacon.trades, unnest('{1 minute, 1 hour}'::interval[]) duration GROUP BY 1, 2, 3
                """.formatted(trades, backdatedCount));
        return database.queryRows("SELECT sequence FROM " + trades);
    }

    private boolean succeedsWithin(int timeoutSeconds, Callable<Boolean> action) throws Exception {
        Future<Boolean> result = executor.submit(action);
        try {
            return result.get(timeoutSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            result.cancel(true);
            return false;
        }
    }
}
