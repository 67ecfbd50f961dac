package io.beacon.fix;

import org.junit.jupiter.api.AfterEach;

/** A simulated cluster per test, with small limits so that checkpoints and evictions occur. */
abstract class VenueTest {
    static final FixSettings SETTINGS = new FixSettings(1, "BEACON", 1024, 3000, 16, 2000, 20, 8);
    static final String BUY = "55=BTC-USD|54=1|60=<TIME>";
    static final String SELL = "55=BTC-USD|54=2|60=<TIME>";

    final SimulatedVenue venue = SimulatedVenue.startCluster(1, SETTINGS);

    @AfterEach
    void closeVenue() {
        venue.close();
    }

    RawClient connectClient(int gatewayIndex) {
        return new RawClient(venue, venue.getGateway(gatewayIndex).getFixAddress());
    }

    /** Logs on for the first time. The account has the session's number. */
    RawClient logOn(int sessionId) {
        RawClient client = sendLogon(0, venue.createKey(sessionId, sessionId), 1, "");
        client.expectMessage("35=A|34=1");
        return client;
    }

    RawClient sendLogon(int gatewayIndex, String apiKey, int sequenceNumber, String extraFields) {
        RawClient client = connectClient(gatewayIndex);
        client.nextNumber = sequenceNumber;
        client.sendMessage("A", "98=0|108=30|554=" + apiKey + extraFields);
        return client;
    }

    static void placeOrder(RawClient client, String clOrdId, String fields) {
        client.sendMessage("D", "11=" + clOrdId + "|40=2|" + fields);
        client.expectMessage("35=8|150=0|11=" + clOrdId);
    }
}
