package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SessionMemoryTest extends VenueTest {
    private static final int RETAINED_ID_COUNT = 2000;
    private static final String LIMIT_TEXT = "58=SESSION_MEMORY_LIMIT retryable=true";

    SessionMemoryTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 8, 100_000, RETAINED_ID_COUNT, 16_384, 1 << 20));
    }

    @Test
    void shouldDiscardOldStatusesButDetectEveryDuplicate() {
        for (int sessionId = 1; sessionId <= 8; sessionId++) {
            sendClosedOrders(logOn(sessionId), 0, RETAINED_ID_COUNT);
        }
        restartGateways();
        List<RawClient> clients = new ArrayList<>();
        for (int sessionId = 1; sessionId <= 8; sessionId++) {
            clients.add(logOnAgain(1, sessionId));
        }

        for (RawClient client : clients) { // Statuses take memory only once a request has loaded them.
            for (int index = 0; index < RETAINED_ID_COUNT; index += 50) {
                client.sendMessage("H", "55=BTC-USD|54=1|11=" + formatUuid(index));
                client.expectMessage("150=I");
            }
        }

        for (RawClient client : clients) {
            client.sendMessage("D", "97=Y|11=" + formatUuid(0) + "|40=1|38=1|" + BUY);
            client.expectMessage("150=8|58=DUPLICATE_CL_ORD_ID...");
            client.sendMessage("H", "55=BTC-USD|54=1|11=" + formatUuid(0));
            client.expectMessage("150=I|58=STATUS_DISCARDED...");
            client.sendMessage("H", "55=BTC-USD|54=1|11=" + formatUuid(RETAINED_ID_COUNT - 1));
            client.expectMessage("150=I|39=4");
        }
    }

    @Test
    void shouldKeepTheEarlierIdentifiersOfAnOpenOrderWhenStatusesAreDiscarded() {
        RawClient client = logOn(1);
        placeOrder(client, "0", BUY + "|44=1|38=1");
        for (int index = 1; index <= 2; index++) {
            client.sendMessage("G", "11=" + index + "|41=" + (index - 1) + "|40=2|44=1|38=1|" + BUY);
            client.expectMessage("150=5");
        }
        sendClosedOrders(client, 0, RETAINED_ID_COUNT - 10);
        for (int sessionId = 2; sessionId <= 6; sessionId++) {
            sendClosedOrders(logOn(sessionId), 0, RETAINED_ID_COUNT);
        }
        client.sendMessage("H", "55=BTC-USD|54=1|11=" + formatUuid(0));
        client.expectMessage("58=STATUS_DISCARDED...");
        client.sendMessage("F", "11=cancel|41=1|" + BUY);
        client.expectMessage("150=4");
    }

    @Test
    void shouldTimeOutTheLogoutOfASessionAtItsMemoryLimit() {
        String otherPair = "55=ETH-USD|54=1|60=<TIME>";
        RawClient client = logOn(1);
        placeOrder(client, "other", otherPair + "|44=1|38=1");
        placeOrdersUntilLimit(client);
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1)).kill();

        client.sendMessage("F", "11=unanswered|41=other|" + otherPair);
        client.sendMessage("F", "11=held|41=0|" + BUY);
        client.sendMessage("5", "");
        venue.runForMillis(10_500);

        assertThat(client.isClosed()).isTrue();
        client.expectMessage(
                "35=5|58=UNAVAILABLE retryable=true: the next logon has the results of unansweredCount=1...");
    }

    @Test
    void shouldRejectNewOrdersOfLargeSessionsAndServeTheirCancelsAndOtherSessions() {
        List<RawClient> clients = List.of(logOn(1), logOn(2));
        clients.forEach(SessionMemoryTest::placeOrdersUntilLimit);

        placeOrder(logOn(3), "a", BUY + "|44=1|38=1");
        for (RawClient client : clients) {
            client.sendMessage("F", "11=cancel|41=0|" + BUY);
            client.expectMessage("150=4");
        }
    }

    @Test
    void shouldDisconnectOnlyTheLargestSessionWhenLogonsExceedTheBudget() {
        RawClient largestClient = logOnAgain(1, 1);
        placeOrdersUntilLimit(largestClient);
        largestClient.disconnect();
        List<RawClient> clients = List.of(logOn(2), logOn(3), logOn(4));
        for (RawClient client : clients) {
            for (int index = 0; index < 450; index++) {
                placeOrder(client, "" + index, BUY + "|44=1|38=1");
            }
        }

        sendLogon(0, venue.createKey(1, 1), 1, "|141=Y").expectClose("SESSION_MEMORY_LIMIT retryable=true");

        assertThat(clients).noneMatch(RawClient::isClosed);
        restartGateways();
        largestClient = logOnAgain(1, 1);
        largestClient.sendMessage("F", "11=cancel|41=0|" + BUY);
        largestClient.expectMessage("150=4");
    }

    @Test
    void shouldDelayMassCancelsOfAllPairsThatTogetherExceedTheBudget() {
        int pairCount = 100;
        for (int index = 2; index < pairCount; index++) {
            AddPairRequest request = new AddPairRequest("NEW-" + index, null, null, null, null);
            venue.waitUntil(venue.callAdmin(admin -> admin.addPair(request))::isDone);
        }
        List<RawClient> clients =
                IntStream.rangeClosed(1, 8).mapToObj(this::logOn).toList();
        venue.runForMillis(1000);
        clients.forEach(client -> client.sendMessage("q", "11=all|530=7|60=<TIME>"));
        for (RawClient client : clients) {
            IntStream.range(0, pairCount).forEach(index -> client.expectMessage("35=r|531=7"));
        }
    }

    @Test
    void shouldServeTheCancelOfALimitedSessionDuringContinuousFills() {
        RawClient client = logOn(1);
        placeOrdersUntilLimit(client);
        RawClient seller = logOnAgain(1, 2);
        venue.world.getNetwork().setLatencyNanos(3_000_000, 3_100_000);
        for (int index = 0; index < 300; index++) {
            seller.sendMessage("D", "11=" + index + "|40=2|44=1|38=0.001|" + SELL);
            venue.runForMillis(1);
            if (index == 100) {
                client.sendMessage("F", "11=cancel|41=1|" + BUY);
            }
        }
        assertThat(client.hasMessage("11=cancel")).isTrue();
    }

    @Test
    void shouldDelayABurstOfTenTimesTheBudget() {
        RawClient client = logOn(1);
        for (int index = 0; index < 10_000; index++) {
            client.sendMessage("D", "11=" + index + "|40=1|38=1|" + BUY);
        }
        for (int index = 0; index < 10_000; index++) {
            client.expectMessage("150=0|11=" + index);
            client.expectMessage("150=4|11=" + index);
        }
    }

    @Test
    void shouldBoundTheQueueAfterAGapByBytes() {
        RawClient client = logOn(1);
        client.nextNumber = 3;
        for (int index = 0; index < 100; index++) {
            client.sendMessage("0", "627=500" + "|628=a".repeat(500));
        }
        venue.runForMillis(500);
        assertThat(client.hasMessage("35=5")).isTrue();
    }

    /** At one iteration per skipped number, this would take 2 * 10^12 iterations. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldApplyASequenceResetInConstantTime() {
        RawClient client = logOn(1);
        for (int index = 0; index < 1000; index++) {
            int newNumber = 2_000_000_000 + 10 * index;
            client.sendMessage("4", (index % 2 == 0 ? "" : "123=Y|") + "36=" + newNumber);
            client.nextNumber = newNumber;
        }
        placeOrder(client, "a", BUY + "|44=1|38=1");
        client.sendMessage("2", "7=1|16=2000000000");
        client.expectMessage("35=4|36=2");
        client.expectMessage("35=8|43=Y|11=a");
    }

    private RawClient logOnAgain(int gatewayIndex, int sessionId) {
        RawClient client = sendLogon(gatewayIndex, venue.createKey(sessionId, sessionId), 1, "|141=Y");
        client.expectMessage("35=A");
        return client;
    }

    private static void placeOrdersUntilLimit(RawClient client) {
        String response = "";
        int orderCount = 0;
        for (; orderCount < 5000 && !response.contains("|150=8|"); orderCount++) {
            client.sendMessage("D", "11=" + orderCount + "|40=2|44=1|38=1|" + BUY);
            response = client.expectMessage("35=8");
        }
        assertThat(response).contains(LIMIT_TEXT);
        assertThat(orderCount).isGreaterThan(500);
    }
}
