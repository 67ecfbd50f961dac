package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.getVerifiedCount;
import static io.beacon.systemtests.TestCommands.runPassingScenario;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecType;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** FIX clients on a cluster of real processes. */
class FixIT {
    private static final String CLUSTER = """
            {pairs: [{symbol: BTC-USD}], partitions: 1, spares: 1, gateways: 2, coordinators: 1, zookeepers: 1, feeds: 1,
             settings: {gateway: {shard_count: 1}}}
            """;

    private static final String SCENARIO = """
            cluster:
              {pairs: 4, partitions: 2, spares: 1, gateways: 2, coordinators: 1, zookeepers: 1,
               settings: {gateway: {shard_count: 1}, fix: {retained_id_count: 200, checkpoint_entry_count: 2000}}}
            duration_seconds: 8
            max_extension_seconds: 60
            warmup_seconds: 2
            drain_timeout_seconds: 60
            sessions:
              - {name: binary, count: 4, pairs_per_session: 2}
              - {name: fix, protocol: fix, count: 6, pairs_per_session: 2, sessions_per_account: 2}
              - {name: fix-makers, protocol: fix, count: 2, cancel_on_disconnect: true}
            flows: [{per_second: 250}]
            events:
              - {at_seconds: 2, action: reconnect}
              - {at_seconds: 7, action: mass_cancel}
            faults:
              - {at_seconds: 4, pairs: 1, migrate: true, phase: cutover, role: gateway, index: 0, action: kill, duration_seconds: 1}
            """;

    private static final int ORDER_COUNT = 1500;

    @TempDir
    Path directory;

    @Test
    @Timeout(400)
    void shouldFillEachOrderOfAStockInitiatorOnceAcrossAMigrationAndAGatewayKill() throws Exception {
        try (TestCluster cluster = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory)) {
            cluster.start();
            List<Member> gateways = cluster.getMembers(Role.GATEWAY);
            ApiKeys apiKeys = new ApiKeys(cluster.file.readSecret());
            String buyerKey = apiKeys.createKey(new ApiKeys.Identity(1, 1, false));
            String sellerKey = apiKeys.createKey(new ApiKeys.Identity(2, 2, false));
            try (Trader buyer = new Trader("BUYER", buyerKey, gateways.get(0), gateways.get(1));
                    Trader seller = new Trader("SELLER", sellerKey, gateways.get(1), gateways.get(0))) {
                seller.session.send(createOrder("ask", Side.SELL, 2 * ORDER_COUNT));
                assertThat(seller.takeReport().getChar(ExecType.FIELD)).isEqualTo(ExecType.NEW);
                String firstId = UUID.randomUUID().toString();
                buyer.session.send(createOrder(firstId, Side.BUY, 1));
                assertThat(buyer.takeReport().getChar(ExecType.FIELD)).isEqualTo(ExecType.NEW);
                assertThat(buyer.takeReport().getChar(OrdStatus.FIELD)).isEqualTo(OrdStatus.FILLED);

                int filledCount = 1 + checkReports(buyer, sendOrdersDuringFaults(cluster, buyer));
                assertThat(buyer.logonCount.get())
                        .as(
                                "the logons, of which the first belongs in this log:%n%s",
                                Files.readString(cluster.processes.getLogFile(gateways.get(0))))
                        .isGreaterThan(1);
                assertThat(filledCount).isGreaterThan(1);

                Message duplicate = createOrder(firstId, Side.BUY, 1);
                duplicate.getHeader().setBoolean(PossResend.FIELD, true);
                buyer.session.send(duplicate);
                Message status = buyer.takeReport();
                assertThat(status.getChar(ExecType.FIELD)).isEqualTo(ExecType.ORDER_STATUS);
                assertThat(status.getChar(OrdStatus.FIELD)).isEqualTo(OrdStatus.FILLED);
                checkSellerFills(seller, filledCount);
                assertThat(buyer.reports).isEmpty();
            }
            for (Member gateway : gateways) {
                assertThat(Files.readString(cluster.processes.getLogFile(gateway)))
                        .contains("logon: sessionId=1")
                        .doesNotContain(buyerKey, sellerKey, "after an exception", "cannot load a FIX session");
            }
        }
    }

    @Test
    @Timeout(400)
    void shouldVerifyAMixedLoadAcrossAMigrationAndAGatewayKill() throws IOException {
        JsonNode report = runPassingScenario(SCENARIO, directory);

        assertThat(getVerifiedCount(report, "trade_count")).isPositive();
        assertThat(getVerifiedCount(report, "login_count")).isGreaterThan(12);
    }

    private static List<String> sendOrdersDuringFaults(TestCluster cluster, Trader buyer) throws InterruptedException {
        List<String> clOrdIds = new ArrayList<>();
        long migrationId = 0;
        Member gateway = cluster.getMembers(Role.GATEWAY).get(0);
        for (int index = 0; index < ORDER_COUNT; index++) {
            clOrdIds.add(UUID.randomUUID().toString());
            buyer.session.send(createOrder(clOrdIds.get(index), Side.BUY, 1));
            Thread.sleep(index % 10 == 0 ? 10 : 0);
            if (index == ORDER_COUNT / 3) {
                migrationId = cluster.admin.migratePair(1, 1).migrationId();
            } else if (index == 2 * ORDER_COUNT / 3 + 9) {
                cluster.processes.killMember(gateway);
            }
        }
        assertThat(cluster.admin
                        .waitUntilFinished(migrationId, Duration.ofMinutes(1))
                        .isCompleted())
                .isTrue();
        return clOrdIds;
    }

    /** Requires one answer per order, in order, and one fill after each ack. Returns the number of fills. */
    private static int checkReports(Trader buyer, List<String> clOrdIds) throws Exception {
        int filledCount = 0;
        for (String clOrdId : clOrdIds) {
            Message answer = buyer.takeReport();
            assertThat(answer.getString(ClOrdID.FIELD)).isEqualTo(clOrdId);
            if (answer.getChar(ExecType.FIELD) == ExecType.REJECTED) {
                assertThat(answer.getString(Text.FIELD)).contains("retryable=true");
                continue;
            }
            assertThat(answer.getChar(ExecType.FIELD)).isEqualTo(ExecType.NEW);
            Message fill = buyer.takeReport(clOrdId);
            assertThat(fill.getChar(OrdStatus.FIELD)).isEqualTo(OrdStatus.FILLED);
            filledCount++;
        }
        return filledCount;
    }

    /** The answer to the cancel follows every fill, so it shows that there are no further ones. */
    private static void checkSellerFills(Trader seller, int expectedCount) throws Exception {
        Message cancel = createRequest(MsgType.ORDER_CANCEL_REQUEST, "cancel", Side.SELL);
        cancel.setString(OrigClOrdID.FIELD, "ask");
        seller.session.send(cancel);
        for (int count = 1; count <= expectedCount; count++) {
            assertThat(seller.takeReport().getDecimal(CumQty.FIELD)).isEqualByComparingTo(BigDecimal.valueOf(count));
        }
        Message cancelled = seller.takeReport();
        assertThat(cancelled.getChar(ExecType.FIELD)).isEqualTo(ExecType.CANCELED);
        assertThat(cancelled.getDecimal(CumQty.FIELD)).isEqualByComparingTo(BigDecimal.valueOf(expectedCount));
    }

    private static Message createOrder(String clOrdId, char side, int quantity) {
        Message order = createRequest(MsgType.ORDER_SINGLE, clOrdId, side);
        order.setChar(OrdType.FIELD, OrdType.LIMIT);
        order.setString(Price.FIELD, "1.25");
        order.setInt(OrderQty.FIELD, quantity);
        return order;
    }

    private static Message createRequest(String type, String clOrdId, char side) {
        Message request = new Message();
        request.getHeader().setString(MsgType.FIELD, type);
        request.setString(ClOrdID.FIELD, clOrdId);
        request.setString(Symbol.FIELD, "BTC-USD");
        request.setChar(Side.FIELD, side);
        request.setField(new TransactTime());
        return request;
    }

    /** QuickFIX/J's own socket initiator, with the configuration of docs/fix.md. */
    private static final class Trader extends ApplicationAdapter implements AutoCloseable {
        private final BlockingQueue<Message> reports = new LinkedBlockingQueue<>();
        private final ArrayDeque<Message> skippedReports = new ArrayDeque<>();
        private final AtomicInteger logonCount = new AtomicInteger();
        private final SocketInitiator initiator;
        private final Session session;

        Trader(String compId, String apiKey, Member firstGateway, Member secondGateway)
                throws IOException, ConfigError {
            String page = Files.readString(Path.of("../../docs/fix.md"));
            int start = page.indexOf("[SESSION]");
            String configuration = page.substring(start, page.indexOf("```", start))
                    .replace(
                            "Port=10005", "Port=" + firstGateway.getFixAddress().port())
                    .replace(
                            "Port1=10013",
                            "Port1=" + secondGateway.getFixAddress().port())
                    .replace("=CLIENT", "=" + compId)
                    .replace("API_KEY", apiKey);
            SessionSettings settings =
                    new SessionSettings(new ByteArrayInputStream(configuration.getBytes(ISO_8859_1)));
            initiator = new SocketInitiator(
                    this,
                    new MemoryStoreFactory(),
                    settings,
                    new CompositeLogFactory(new LogFactory[0]),
                    new DefaultMessageFactory());
            initiator.start();
            session = Session.lookupSession(initiator.getSessions().get(0));
        }

        Message takeReport() throws InterruptedException {
            return skippedReports.isEmpty() ? receiveReport() : skippedReports.removeFirst();
        }

        /** Returns the next report about an order. A refusal of a later order may come before it. */
        Message takeReport(String clOrdId) throws InterruptedException, FieldNotFound {
            for (Message report : skippedReports) {
                if (report.getString(ClOrdID.FIELD).equals(clOrdId)) {
                    skippedReports.remove(report);
                    return report;
                }
            }
            skippedReports.addLast(receiveReport());
            return takeReport(clOrdId);
        }

        private Message receiveReport() throws InterruptedException {
            return requireNonNull(reports.poll(2, TimeUnit.MINUTES), "no report within 2 minutes");
        }

        @Override
        public void onLogon(SessionID id) {
            logonCount.incrementAndGet();
        }

        @Override
        public void fromApp(Message message, SessionID id) {
            reports.add(message);
        }

        @Override
        public void close() {
            initiator.stop(true);
        }
    }
}
