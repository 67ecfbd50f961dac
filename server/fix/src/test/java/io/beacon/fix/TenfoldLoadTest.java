package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test offers ten times a memory budget of a FIX thread. */
class TenfoldLoadTest extends VenueTest {
    private static final int BUDGET_BYTES = 2 << 20;
    private static final int OPEN_ORDER_BYTES = 512;
    private static final int WINDOW_ORDER_COUNT = 16;
    private static final int BUDGET_ORDER_COUNT = BUDGET_BYTES / OPEN_ORDER_BYTES;

    TenfoldLoadTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 8, 100_000, 2000, 16_384, BUDGET_BYTES));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void shouldAcceptOnlyTheOpenOrdersThatFitAndServeASmallSession(int sessionCount) {
        List<RawClient> clients =
                IntStream.rangeClosed(1, sessionCount).mapToObj(this::logOn).toList();

        int acceptedCount = 0;
        for (RawClient client : clients) {
            acceptedCount += offerOrders(client, 10 * BUDGET_ORDER_COUNT / sessionCount);
            clients.forEach(idleClient -> idleClient.sendMessage("0", ""));
        }

        assertThat(acceptedCount).isBetween(BUDGET_ORDER_COUNT / 2, BUDGET_ORDER_COUNT);
        placeOrder(logOn(sessionCount + 1), "small", BUY + "|44=1|38=1");
        for (RawClient client : clients) {
            client.sendMessage("F", "11=cancel|41=0|" + BUY);
            assertThat(readReport(client)).contains("|150=4|");
        }
    }

    @Test
    void shouldReportAFillOfEveryOrderAndServeACancelOnAFullThread() {
        List<RawClient> clients =
                IntStream.rangeClosed(1, 5).mapToObj(this::logOn).toList();
        RawClient largestClient = clients.get(0);
        String otherBid = "55=ETH-USD|54=1|60=<TIME>";
        placeOrder(largestClient, "other", otherBid + "|44=1|38=1");
        int orderCount = clients.stream()
                .map(client -> offerOrders(client, BUDGET_ORDER_COUNT / 2))
                .toList()
                .get(0);
        RawClient seller = sendLogon(1, venue.createKey(9, 9), 1, "");
        seller.expectMessage("35=A");
        placeOrder(seller, "ask", SELL + "|44=1|38=" + orderCount);
        largestClient.sendMessage("F", "11=cancel|41=other|" + otherBid);
        for (int index = 0; index < orderCount; index++) {
            assertThat(readReport(largestClient)).contains("|150=F|", "|11=" + index + "|");
            if (index == orderCount / 2) { // Fills the other bid if its cancel still waits behind the fills.
                seller.sendMessage("D", "11=probe|40=2|59=3|44=1|38=1|55=ETH-USD|54=2|60=<TIME>");
            }
        }
        largestClient.expectMessage("150=4|11=cancel");
        assertThat(clients).noneMatch(RawClient::isClosed);
    }

    @Test
    void shouldReloadTheDiscardedStateOfDisconnectedSessions() {
        int orderCount = BUDGET_ORDER_COUNT / 4;
        for (int sessionId = 1; sessionId <= 40; sessionId++) {
            RawClient client = logOn(sessionId);
            assertThat(offerOrders(client, orderCount)).isEqualTo(orderCount);
            client.disconnect();
        }

        cancelFirstOrder(0, 1);
    }

    @Test
    void shouldResendALongRangeToAClientThatPausesReading() {
        // A resend pauses at 1 MiB of unsent messages. Each order has two reports of over 256 bytes.
        int orderCount = (10 << 20) / (2 * 256);
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, orderCount);

        client.setReadPaused(true);
        client.sendMessage("2", "7=2|16=0");
        venue.runForMillis(2000);
        client.setReadPaused(false);

        for (int index = 0; index < 2 * orderCount; index++) {
            assertThat(client.readMessage()).contains("|43=Y|", "|11=" + formatUuid(index / 2) + "|");
        }
    }

    /** Returns the number of accepted orders. The window is small, so that unsent reports do not use the budget. */
    private static int offerOrders(RawClient client, int orderCount) {
        int acceptedCount = 0;
        int sentCount = 0;
        for (int responseCount = 0; responseCount < orderCount; responseCount++) {
            for (; sentCount < Math.min(orderCount, responseCount + WINDOW_ORDER_COUNT); sentCount++) {
                client.sendMessage("D", "11=" + sentCount + "|40=2|44=1|38=1|" + BUY);
            }
            String response = readReport(client);
            assertThat(response).contains("|35=8|").containsAnyOf("|150=0|", "|58=SESSION_MEMORY_LIMIT retryable=true");
            acceptedCount += response.contains("|150=0|") ? 1 : 0;
        }
        return acceptedCount;
    }

    /** Skips heartbeats. */
    private static String readReport(RawClient client) {
        String message = client.readMessage();
        return message.contains("|35=0|") ? readReport(client) : message;
    }

    private void cancelFirstOrder(int gatewayIndex, int sessionId) {
        RawClient client = sendLogon(gatewayIndex, venue.createKey(sessionId, sessionId), 1, "|141=Y");
        client.expectMessage("35=A");
        client.sendMessage("F", "11=cancel|41=0|" + BUY);
        assertThat(readReport(client)).contains("|150=4|");
    }
}
