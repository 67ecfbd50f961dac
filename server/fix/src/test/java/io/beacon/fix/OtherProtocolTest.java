package io.beacon.fix;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"F|11=request", "G|11=request|40=2|44=2|38=1"})
    void shouldNotChangeAnotherSessionsOrderThatTookTheIdentifier(String request) {
        CoreClient sibling = new CoreClient(venue, venue.createKey(2, 1));
        sibling.renameOrder(Order.createClientOrderId(1, 1), 7);
        first.expectMessage("150=5");
        venue.getProcess(venue.getGateway(0)).pause();
        first.sendMessage(request.substring(0, 1), request.substring(2) + "|41=bid|" + BUY);
        venue.runForMillis(2);
        sibling.renameOrder(7, 8);
        sibling.placeBid(7);
        venue.runForMillis(2);
        venue.getProcess(venue.getGateway(0)).resume();

        first.expectMessage("150=5|11=bid");
        first.expectMessage("35=9|11=request|39=0|58=ORDER_CHANGED retryable=true...");
        first.expectNoMessage();
        first.sendMessage("F", "11=retry|41=bid|" + BUY);
        first.expectMessage("150=4");
        RawClient seller = logOn(3);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=F|31=1.00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"F|11=request", "G|11=request|40=2|44=2|38=1"})
    void shouldNotCancelAnotherOrderOfTheSessionThatGotTheIdentifier(String request) {
        placeOrder(first, "other", BUY + "|44=1|38=1");
        CoreClient sibling = new CoreClient(venue, venue.createKey(2, 1));
        sibling.renameOrder(Order.createClientOrderId(1, 1), 7);
        first.expectMessage("150=5");
        venue.getProcess(venue.getGateway(0)).pause();
        first.sendMessage(request.substring(0, 1), request.substring(2) + "|41=bid|" + BUY);
        venue.runForMillis(2);
        sibling.renameOrder(7, 8);
        sibling.renameOrder(Order.createClientOrderId(1, 2), 7);
        venue.runForMillis(2);
        venue.getProcess(venue.getGateway(0)).resume();

        first.expectMessage("150=5|11=bid");
        first.expectMessage("150=5|11=other");
        first.expectMessage("35=9|11=request|39=0|58=ORDER_CHANGED retryable=true...");
        first.expectNoMessage();
        first.sendMessage("G", "11=retry|41=bid|40=2|44=3|38=1|" + BUY);
        first.expectMessage("150=5|11=retry|44=3.00");
        first.sendMessage("F", "11=cancel|41=retry|" + BUY);
        first.expectMessage("150=4|11=cancel|44=3.00");
    }

    @Test
    void shouldLogOnIfTheRegistryHasAnEpochThatTheSessionLogLacks() {
        first.disconnect();
        new CoreClient(venue, apiKey, -1).closeSession();
        RawClient client = sendLogon(0, apiKey, first.nextNumber, "|8013=Y");
        client.expectMessage("35=A");
        client.sendMessage("F", "11=cancel|41=bid|" + BUY);
        client.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldRejectAMassStatusThatWouldOmitAReportedOrderFromBeforeTheFirstLogon() {
        String otherKey = venue.createKey(2, 2);
        CoreClient other = new CoreClient(venue, otherKey);
        other.placeBid(7);
        other.closeSession();
        RawClient client = logOn(2);
        client.expectNoMessage();
        client.disconnect();
        other = new CoreClient(venue, otherKey);
        other.renameOrder(7, 8);
        other.renameOrder(8, 9);
        other.closeSession();

        client = sendLogon(0, otherKey, client.nextNumber, "");
        client.expectMessage("35=A");
        client.expectMessage("150=5|39=0");
        client.expectMessage("150=5|39=0");
        for (int count = 0; count < 4000; count++) { // Causes a checkpoint.
            client.sendMessage("AF", "584=all|585=7");
            client.expectMessage("35=j|58=STATUS_INCOMPLETE...");
        }
        restartGateways();
        client = sendLogon(0, otherKey, client.nextNumber, "");
        client.expectMessage("35=A");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("35=j|58=STATUS_INCOMPLETE...");

        new CoreClient(venue, venue.createKey(3, 2)).cancelOrder(9);
        client.expectMessage("150=4");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("35=8|911=0");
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
