package io.beacon.fix;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pairs' group loses the cancels of orders that the key placed over another protocol. The session's log is intact. */
class ReopenedOrdersTest extends VenueTest {
    private static final int MAX_OPEN_ORDER_COUNT = 2;

    ReopenedOrdersTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 8, MAX_OPEN_ORDER_COUNT, 20, 8, 64 << 20), 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {MAX_OPEN_ORDER_COUNT, MAX_OPEN_ORDER_COUNT + 1})
    void shouldReportAndListThemOrRejectTheMassStatus(int orderCount) {
        String apiKey = venue.createKey(1, 1);
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, 1);
        client.disconnect();
        CoreClient other = new CoreClient(venue, apiKey);
        for (int clientOrderId = 1; clientOrderId <= orderCount; clientOrderId++) {
            other.placeBid(clientOrderId);
        }
        other.closeSession();
        SimulatedBackup backup = new SimulatedBackup(venue, 1, 2);
        client = logOnAgain(client);
        client.sendMessage("q", "11=all|530=1|55=BTC-USD|60=<TIME>");
        venue.runForMillis(500);
        client.disconnect();
        backup.restoreGroups();

        client = logOnAgain(client);
        client.expectMessage("11=1|150=D|39=0|58=JOURNAL_LOSS");
        client.expectMessage("11=2|150=D|39=0|58=JOURNAL_LOSS");
        restartGateways();
        client = logOnAgain(client);
        if (orderCount > MAX_OPEN_ORDER_COUNT) {
            client.sendMessage("AF", "584=all|585=7");
            client.expectMessage("35=j|58=STATUS_INCOMPLETE...");
            new CoreClient(venue, venue.createKey(2, 1)).cancelOrder(orderCount);
            client.expectMessage("150=4|11=" + orderCount);
        }
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("911=2|11=1");
        client.expectMessage("911=2|11=2");
    }

    private RawClient logOnAgain(RawClient previous) {
        RawClient client = sendLogon(0, venue.createKey(1, 1), previous.nextNumber, "");
        client.expectMessage("35=A");
        return client;
    }
}
