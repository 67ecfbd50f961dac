package io.beacon.fix;

import java.util.UUID;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster per test, with small limits so that checkpoints and evictions occur. */
abstract class VenueTest {
    static final FixSettings SETTINGS = new FixSettings(1, "BEACON", 1024, 3000, 16, 2000, 20, 8, 64 << 20);
    static final String BUY = "55=BTC-USD|54=1|60=<TIME>";
    static final String SELL = "55=BTC-USD|54=2|60=<TIME>";

    SimulatedVenue venue;

    VenueTest() {
        this(SETTINGS);
    }

    VenueTest(FixSettings settings) {
        this(settings, 1);
    }

    VenueTest(FixSettings settings, int groupCount) {
        this(SimulatedVenue.startCluster(1, settings, groupCount));
    }

    VenueTest(SimulatedVenue venue) {
        this.venue = venue;
    }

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

    void restartGateways() {
        for (int index = 0; index < 2; index++) {
            venue.getProcess(venue.getGateway(index)).kill();
            venue.startMember(venue.getGateway(index));
        }
        venue.runForMillis(1000);
    }

    static String formatUuid(int index) {
        return new UUID(0, index).toString();
    }

    /** Sends immediate-or-cancel orders that find no counterparty, with the ClOrdIDs of {@link #formatUuid}. */
    static void sendClosedOrders(RawClient client, int firstIndex, int orderCount) {
        for (int batchStart = 0; batchStart < orderCount; batchStart += 100) {
            int batchEnd = Math.min(orderCount, batchStart + 100);
            for (int index = batchStart; index < batchEnd; index++) {
                client.sendMessage("D", "11=" + formatUuid(firstIndex + index) + "|40=2|59=3|44=1|38=1|" + BUY);
            }
            for (int index = batchStart; index < batchEnd; index++) {
                client.expectMessage("150=0");
                client.expectMessage("150=4");
            }
        }
    }

    /** Places bids at the price 1, whose ClOrdIDs count from 0. */
    static void placeBids(RawClient client, int orderCount) {
        for (int index = 0; index < orderCount + 100; index++) {
            if (index < orderCount) {
                client.sendMessage("D", "11=" + index + "|40=2|44=1|38=1|" + BUY);
            }
            if (index >= 100) {
                client.expectMessage("150=0");
            }
        }
    }

    static void placeOrder(RawClient client, String clOrdId, String fields) {
        client.sendMessage("D", "11=" + clOrdId + "|40=2|" + fields);
        client.expectMessage("35=8|150=0|11=" + clOrdId);
    }
}
