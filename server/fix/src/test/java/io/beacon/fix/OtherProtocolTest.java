package io.beacon.fix;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OtherProtocolTest extends VenueTest {
    private final String apiKey = venue.createKey(1, 1);
    private final RawClient first = logOn(1);

    OtherProtocolTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 8, 100_000, 2000, 16_384, 1 << 20));
        placeOrder(first, "bid", BUY + "|44=1|38=1");
    }

    @Test
    void shouldLogOnAfterMoreOrdersOfAnotherProtocolThanFitInMemory() {
        int orderCount = 6000;
        first.disconnect();
        CoreClient other = new CoreClient(venue, apiKey);
        IntStream.rangeClosed(1, orderCount).forEach(other::placeBid);
        IntStream.rangeClosed(1, orderCount).forEach(other::cancelOrder);
        other.closeSession();

        RawClient client = sendLogon(0, apiKey, first.nextNumber, "");
        client.expectMessage("35=A");
        IntStream.rangeClosed(1, orderCount).forEach(index -> client.expectMessage("150=0|11=" + index));
        IntStream.rangeClosed(1, orderCount).forEach(index -> client.expectMessage("150=4|11=" + index));
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("911=1|11=bid");
    }

    @Test
    void shouldNotListAnotherSessionsOrderThatTheKeyReplaced() {
        first.disconnect();
        CoreClient sibling = new CoreClient(venue, venue.createKey(2, 1));
        sibling.placeBid(7);
        CoreClient other = new CoreClient(venue, apiKey);
        other.renameOrder(7, 8);
        other.closeSession();
        sibling.cancelOrder(8);

        RawClient client = sendLogon(0, apiKey, first.nextNumber, "");
        client.expectMessage("35=A");
        client.expectMessage("150=5");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("911=1|11=bid");
    }
}
