package io.beacon.fix;

import org.junit.jupiter.api.Test;

class ConnectionLimitTest extends VenueTest {
    @Test
    void shouldAcceptLogonWhileConnectionsWithoutLogonFillTheLimit() {
        RawClient earlier = logOn(1);
        for (int count = 0; count < 10 * SETTINGS.maxConnectionCount(); count++) {
            connectClient(0);
        }

        placeOrder(logOn(2), "ask", SELL + "|44=100|38=1");
        placeOrder(earlier, "bid", BUY + "|44=99|38=1");
    }
}
