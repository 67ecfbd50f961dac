package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.ApiClient.AccountStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The API must agree with the exports, the allowances and the traders' own reports after a migration and kills of the sink and a feed. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RestApiIT {
    private final Random random = new Random(2);
    private final List<Process> processes = new ArrayList<>();
    private final List<Report> firstAccountReports = Collections.synchronizedList(new ArrayList<>());

    private PostgresServer database;
    private TestCluster cluster;
    private ApiClient api;
    private BeaconClient first;
    private BeaconClient second;
    private String firstKey;
    private Process sink;
    private long lastClientOrderId;

    @BeforeAll
    @Timeout(300)
    void startVenue(@TempDir Path clusterDirectory, @TempDir Path databaseDirectory) throws Exception {

        database = new PostgresServer(databaseDirectory);
        cluster = new TestCluster(StallTolerantSettings.applyToCluster("""
                {gateways: 1, partitions: 2, spares: 0, journals: 3, feeds: 2, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD, tick_size: 0.5, lot_size: 0.001, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2500},
                         {symbol: IDLE}, {symbol: ETH/USD}],
                 settings: {partition: {warm_up_millis: 0}}}
                """), clusterDirectory);
        cluster.start();
        sink = startProcess("sink", "postgres");
        api = startApi("--max-requests-per-second=100000");
        firstKey = cluster.admin.createKey(1, false).key();
        first = BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), firstKey, firstAccountReports::add);
        second = connectClient(2);
        for (String number : List.of("1", "2")) {
            runCommand("funds grant BTC-USD --base 100000 --quote 9000000 --account " + number + " --transfer-number "
                    + number);
        }
        sendCommands();
        waitUntilStored("BTC-USD");
        sendCommands();
        sink.destroyForcibly().waitFor();
        runCommand("pair migrate BTC-USD");
        api.getJson("book?symbol=BTC-USD", null);
        cluster.processes.killMember(cluster.getMembers(Role.FEED).get(0));
        sink = startProcess("sink", "postgres");
        runCommand("funds recall BTC-USD --quote 7.5 --account 1 --transfer-number 3");
        sendCommands();
        waitUntilStored("BTC-USD");
    }

    @AfterAll
    void stopVenue() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        CloseHelper.closeAll(first, second, cluster, database);
    }

    @Test
    void shouldPageTheExportedTradesInBothDirections() throws Exception {
        List<String> expected = new ArrayList<>(exportRows("trades").stream()
                .map(row -> String.join(",", row[2], row[3], row[4], row[5].toLowerCase(Locale.ROOT)))
                .toList());
        assertThat(selectFields(
                        api.readAllPages("trades?symbol=BTC-USD&limit=37&since=0", null),
                        "id",
                        "price",
                        "amount",
                        "side"))
                .hasSizeGreaterThan(500)
                .isEqualTo(expected);
        Collections.reverse(expected);
        assertThat(selectFields(
                        api.readAllPages("trades?symbol=BTC-USD&limit=37", null), "id", "price", "amount", "side"))
                .isEqualTo(expected);
        assertThat(api.readAllPages("trades?symbol=BTC-USD&until=1000", null)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1m, 60000", "15m, 900000", "1h, 3600000", "1d, 86400000"})
    void shouldDeriveCandlesFromTheTrades(String timeframe, long durationMillis) throws Exception {
        Map<Long, List<JsonNode>> tradesByStart =
                api.readAllPages("trades?symbol=BTC-USD&limit=1000&since=0", null).stream()
                        .collect(Collectors.groupingBy(
                                trade -> trade.get("timestamp").asLong() / durationMillis * durationMillis,
                                TreeMap::new,
                                Collectors.toList()));
        List<String> expected = new ArrayList<>();
        tradesByStart.forEach((start, trades) -> {
            List<BigDecimal> prices =
                    selectFields(trades, "price").stream().map(BigDecimal::new).toList();
            BigDecimal volume = selectFields(trades, "amount").stream()
                    .map(BigDecimal::new)
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            expected.add("[%d,\"%s\",\"%s\",\"%s\",\"%s\",\"%s\"]"
                    .formatted(
                            start,
                            prices.get(0),
                            Collections.max(prices),
                            Collections.min(prices),
                            prices.get(prices.size() - 1),
                            volume));
        });
        String path = "candles?symbol=BTC-USD&timeframe=" + timeframe;
        assertThat(api.getJson(path, null).required("data"))
                .map(JsonNode::toString)
                .isEqualTo(expected);
        assertThat(api.getJson(path + "&limit=1", null).required("data"))
                .map(JsonNode::toString)
                .containsExactly(expected.get(expected.size() - 1));
    }

    @Test
    void shouldServeMarketsTickersAndTheBook() throws Exception {
        assertThat(selectFields(api.getJson("markets", null).required("data"), "symbol", "base", "quote", "taker"))
                .containsExactly("BTC-USD,BTC,USD,0.0025", "IDLE,null,null,0", "ETH/USD,ETH,USD,0");
        TreeMap<BigDecimal, BigDecimal> asks = new TreeMap<>();
        exportRows("book").stream()
                .filter(row -> row[2].equals("SELL"))
                .forEach(row -> asks.merge(new BigDecimal(row[3]), new BigDecimal(row[4]), BigDecimal::add));
        long sequence = waitUntilStored("BTC-USD");
        assertThat(waitUntilCurrent("book?symbol=BTC-USD&limit=2", "BTC-USD", sequence)
                        .requiredAt("/data/asks"))
                .map(level -> level.get(0).asText() + "=" + level.get(1).asText())
                .hasSize(2)
                .isEqualTo(
                        asks.entrySet().stream().limit(2).map(Object::toString).toList());
        assertThat(waitUntilCurrent("tickers?symbol=BTC-USD", "BTC-USD", sequence)
                        .requiredAt("/data/0/ask")
                        .asText())
                .isEqualTo(asks.firstKey().toString());
        List<String[]> trades = exportRows("trades");
        String[] lastTrade = trades.get(trades.size() - 1);
        BigDecimal volume = trades.stream().map(row -> new BigDecimal(row[4])).reduce(BigDecimal.ZERO, BigDecimal::add);
        waitUntilCurrent("tickers", "IDLE", 0);
        assertThat(selectFields(
                        waitUntilCurrent("tickers", "BTC-USD", Long.parseLong(lastTrade[2]))
                                .required("data"),
                        "symbol",
                        "last",
                        "baseVolume"))
                .contains("BTC-USD," + lastTrade[3] + "," + volume, "IDLE,null,0");
    }

    @Test
    void shouldShowAnAccountOnlyItsOwnFillsOrdersAndFunds() throws Exception {
        assertThat(selectFields(api.readAllPages("fills?since=0&limit=61", firstKey), "id", "order", "takerOrMaker"))
                .isEqualTo(exportRows("trades").stream()
                        .map(row -> row[2] + "," + (row[6].equals("1") ? row[7] + ",maker" : row[10] + ",taker"))
                        .toList());
        List<JsonNode> orders = api.readAllPages("orders?symbol=BTC-USD&limit=7", firstKey);
        assertThat(selectFields(orders, "price", "remaining", "id", "clientOrderId"))
                .hasSizeGreaterThan(7)
                .containsExactlyInAnyOrderElementsOf(exportRows("book").stream()
                        .filter(row -> row[5].equals("1"))
                        .map(row -> String.join(",", row[3], row[4], row[6], row[7]))
                        .toList());
        JsonNode expected = new ObjectMapper()
                .readTree(runCommand("funds show BTC-USD --account 1 --json"))
                .requiredAt("/accounts/0");
        JsonNode allowance = api.getJson("allowances", firstKey).requiredAt("/data/0");
        for (String asset : List.of("base", "quote")) {
            assertThat(new BigDecimal(allowance.get(asset).get("free").asText()))
                    .isEqualByComparingTo(expected.get("free_" + asset).asText());
            assertThat(new BigDecimal(allowance.get(asset).get("used").asText()))
                    .isEqualByComparingTo(expected.get("reserved_" + asset).asText());
        }

        String otherKey = createReadOnlyKey(9);
        for (String path : List.of("fills", "orders", "allowances", "fills?symbol=BTC-USD")) {
            assertThat(api.getJson(path, otherKey).required("data")).isEmpty();
            assertThat(getErrorCode(path, null)).isEqualTo("authentication_failed");
            assertThat(getErrorCode(path, otherKey.replace(".9.r.", ".1.r."))).isEqualTo("authentication_failed");
        }
        String orderPath = "order?symbol=BTC-USD&id=" + orders.get(0).get("id").asText();
        assertThat(api.getJson(orderPath, firstKey).required("data")).isEqualTo(orders.get(0));
        assertThat(getErrorCode(orderPath, otherKey)).isEqualTo("unknown_order");
    }

    @Test
    void shouldFindACancelledOrderUnlessItWasARequote() throws Exception {
        long replacedOrderId;
        try (BeaconClient client = connectClient(4)) {
            Pair pair = client.getPair("ETH/USD");
            for (int clientOrderId = 1; clientOrderId <= 11; clientOrderId++) {
                client.placeOrder(pair, Order.createLimitOrder(clientOrderId, Side.BUY, 100, 5))
                        .join();
                client.cancelOrder(pair, clientOrderId).join();
            }
            replacedOrderId = client.placeOrder(pair, Order.createLimitOrder(12, Side.BUY, 100, 5))
                    .join()
                    .orderId();
            client.replaceOrder(pair, 12, 8, 100, 5).join();
            for (int clientOrderId : List.of(7, 9)) {
                client.placeOrder(pair, Order.createLimitOrder(clientOrderId, Side.BUY, 200, 5))
                        .join();
                client.cancelOrder(pair, clientOrderId).join();
            }
            client.placeOrder(pair, Order.createLimitOrder(7, Side.BUY, 300, 5)).join();
            client.placeOrder(pair, Order.createLimitOrder(6, Side.BUY, 300, 5)).join();
            client.replaceOrder(pair, 6, 13, 300, 5).join();
        }
        waitUntilStored("ETH/USD");
        String key = createReadOnlyKey(4);
        assertThat(selectFields(
                        List.of(api.getJson("order?symbol=ETH%2FUSD&clientOrderId=10", key)
                                .required("data")),
                        "status",
                        "cancelReason",
                        "price",
                        "amount"))
                .containsExactly("canceled,requested,1.00,0.00000005");
        assertThat(getErrorCode("order?symbol=ETH/USD&clientOrderId=11", key)).isEqualTo("unknown_order");
        assertThat(getErrorCode("order?symbol=ETH/USD&clientOrderId=9", key))
                .as("the last order with a reused identifier is a requote")
                .isEqualTo("unknown_order");
        assertThat(getErrorCode("order?symbol=ETH/USD&clientOrderId=6", key))
                .as("the last order with a reused identifier has another one now")
                .isEqualTo("unknown_order");
        assertThat(api.getJson("order?symbol=ETH/USD&clientOrderId=7", key)
                        .requiredAt("/data/price")
                        .textValue())
                .isEqualTo("3.00");
        assertThat(api.getJson("order?symbol=ETH/USD&clientOrderId=8", key)
                        .requiredAt("/data/id")
                        .asLong())
                .isEqualTo(replacedOrderId);
    }

    @Test
    void shouldShowARevokedKeyNothing() throws Exception {
        String key = createReadOnlyKey(1);
        assertThat(api.getJson("fills", key).required("data")).isNotEmpty();
        try (AccountStream stream = api.openStream(ApiClient.createLogin(key))) {
            stream.readUntilType("login_accepted");
            runCommand("key revoke " + key.split("\\.", -1)[1]);
            assertThat(getErrorCode("fills", key)).isEqualTo("authentication_failed");
            assertThat(stream.readUntilType("disconnect").required("code").asText())
                    .isEqualTo("authentication_failed");
        }
        for (String refusedKey : List.of(key, firstKey, "", "é")) {
            try (AccountStream stream = api.openStream(ApiClient.createLogin(refusedKey))) {
                assertThat(stream.readMessage().required("code").asText()).isEqualTo("authentication_failed");
            }
        }
    }

    @Test
    void shouldStreamEveryReportOnceAcrossResumes() throws Exception {
        List<String> expected = List.copyOf(firstAccountReports).stream()
                .map(report ->
                        report.sequence() + "," + report.outcomeType().name().toLowerCase(Locale.ROOT))
                .toList();
        ObjectNode login = ApiClient.createLogin(createReadOnlyKey(1));
        ObjectNode cursors = login.putObject("cursors");
        ObjectNode timestamps = login.putObject("cursor_timestamps");
        List<JsonNode> reports = new ArrayList<>();
        while (reports.size() < expected.size()) {
            try (AccountStream stream = api.openStream(login)) {
                for (int index = 0; index < 1000 && reports.size() < expected.size(); index++) {
                    JsonNode message = stream.readMessage();
                    assertThat(message.get("type").asText()).as("%s", message).isNotEqualTo("disconnect");
                    if (message.has("symbol")) {
                        cursors.set(message.get("symbol").asText(), message.get("sequence"));
                        timestamps.set(message.get("symbol").asText(), message.get("timestamp_nanos"));
                    }
                    if (message.has("command")) {
                        reports.add(message);
                    }
                }
            }
        }
        assertThat(selectFields(reports, "sequence", "type"))
                .hasSizeGreaterThan(2000)
                .isEqualTo(expected);

        timestamps.put("BTC-USD", "1");
        try (AccountStream stream = api.openStream(login)) {
            assertThat(stream.readUntilType("disconnect").required("code").asText())
                    .isEqualTo("history_discarded");
        }
        timestamps.removeAll();
        try (AccountStream stream = api.openStream(login)) {
            assertThat(stream.readMessage().path("code").asText()).isEqualTo("invalid_field");
        }
    }

    @Test
    void shouldStreamAFirstOrderOnAPairToEveryConnection() throws Exception {
        ObjectNode login = ApiClient.createLogin(createReadOnlyKey(5));
        try (AccountStream one = api.openStream(login);
                AccountStream other = api.openStream(login);
                BeaconClient client = connectClient(5)) {
            assertThat(one.readUntilType("login_accepted").required("cursors")).isEmpty();
            other.readUntilType("login_accepted");
            Report ack = client.placeOrder(client.getPair("ETH/USD"), Order.createLimitOrder(1, Side.SELL, 900, 5))
                    .join();
            assertThat(one.readUntilType("accepted").required("sequence").asLong())
                    .isEqualTo(ack.sequence());
            assertThat(other.readUntilType("accepted").required("sequence").asLong())
                    .isEqualTo(ack.sequence());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "trades, missing_field",
        "trades?symbol=X%27--, unknown_pair",
        "book?symbol=%00, unknown_pair",
        "trades?symbol=%FF, invalid_field",
        "trades?symbol=BTC-USD&limit=1001, invalid_field",
        "trades?symbol=BTC-USD&cursor=x, invalid_field",
        "fills?since=9999999999999999999, invalid_field",
        "fills?account=2, unknown_field",
        "fills?limit=1&limit=2, invalid_field",
        "candles?symbol=BTC-USD&timeframe=2m, invalid_field",
        "order?symbol=BTC-USD, missing_field"
    })
    void shouldNameTheCauseOfAnInvalidRequest(String path, String expectedCode) throws Exception {
        assertThat(getErrorCode(path, firstKey)).isEqualTo(expectedCode);
    }

    /** A position of another history has another timestamp. */
    @Test
    void shouldRefuseADiscardedHistoryWhileTheSinkIsStopped() throws Exception {
        sink.destroyForcibly().waitFor();
        String update =
                "UPDATE beacon.pairs SET last_timestamp_nanos = last_timestamp_nanos + %d WHERE pair_id = 1 RETURNING 1";
        database.queryRows(update.formatted(1));
        try {
            ApiClient restarted = startApi("--max-requests-per-second=100");
            for (String path : List.of("fills", "trades?symbol=BTC-USD")) {
                assertThat(restarted.sendRequest(path, firstKey).body())
                        .contains("the database has a discarded history");
            }
            assertThat(restarted.getJson("trades?symbol=ETH/USD", null).required("data"))
                    .isEmpty();
        } finally {
            database.queryRows(update.formatted(-1));
            sink = startProcess("sink", "postgres");
        }
    }

    @Test
    void shouldLimitTheRequestRate() throws Exception {
        ApiClient limited = startApi("--max-requests-per-second=1");
        List<Integer> statuses = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            statuses.add(limited.sendRequest("markets", null).statusCode());
        }
        assertThat(statuses).contains(429);
        assertThat(limited.getJson("markets", null).required("data")).hasSize(3);
    }

    private void sendCommands() {
        for (int index = 0; index < 1200; index++) {
            BeaconClient client = random.nextBoolean() ? first : second;
            Pair pair = client.getPair("BTC-USD");
            Order order = Order.createLimitOrder(
                    ++lastClientOrderId,
                    random.nextBoolean() ? Side.BUY : Side.SELL,
                    random.nextLong(195, 206),
                    random.nextLong(1, 5000));
            var result = index % 5 == 0
                    ? client.cancelOrder(pair, random.nextLong(1, lastClientOrderId + 1))
                    : client.placeOrder(pair, order);
            if (index % 10 == 0 || index > 1150) {
                result.exceptionally(refusal -> null).join();
            }
        }
    }

    private long waitUntilStored(String symbol) throws Exception {
        long sequence = second.cancelOrder(second.getPair(symbol), Long.MAX_VALUE)
                .join()
                .sequence();
        waitUntilCurrent("trades?symbol=" + symbol, symbol, sequence);
        return sequence;
    }

    private JsonNode waitUntilCurrent(String path, String symbol, long sequence) throws Exception {
        JsonNode response = api.getJson(path, null);
        for (; response.required("sequences").path(symbol).asLong(-1) < sequence; response = api.getJson(path, null)) {
            Thread.sleep(50);
        }
        return response;
    }

    private static List<String> selectFields(Iterable<JsonNode> items, String... names) {
        List<String> rows = new ArrayList<>();
        items.forEach(item -> rows.add(
                Stream.of(names).map(name -> item.required(name).asText()).collect(Collectors.joining(","))));
        return rows;
    }

    private String getErrorCode(String path, String key) throws Exception {
        return api.getJson(path, key).required("code").asText();
    }

    private List<String[]> exportRows(String kind) {
        return runCommand("export " + kind + " BTC-USD")
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }

    private String createReadOnlyKey(int accountId) {
        return runCommand("key create " + accountId + " --read-only")
                .lines()
                .filter(line -> line.startsWith("bk1."))
                .findFirst()
                .orElseThrow();
    }

    private String runCommand(String command) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private BeaconClient connectClient(int accountId) {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                cluster.admin.createKey(accountId, false).key(),
                report -> {});
    }

    private ApiClient startApi(String option) throws Exception {
        String address = "127.0.0.1:" + FreePorts.findRange(1);
        assertThat(startProcess("api", "--listen=" + address, option)
                        .inputReader()
                        .readLine())
                .startsWith("Serving");
        return new ApiClient(address);
    }

    private Process startProcess(String... arguments) throws IOException {
        Process process = database.createReaderProcess(cluster.file, arguments)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        processes.add(process);
        return process;
    }
}
