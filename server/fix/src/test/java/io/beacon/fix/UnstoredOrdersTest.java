package io.beacon.fix;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The key has placed one more order through another protocol than the FIX session stores. */
class UnstoredOrdersTest extends VenueTest {
    private static final int MAX_OPEN_ORDER_COUNT = 2;

    private final String apiKey = venue.createKey(1, 1);
    private RawClient client = logOn(1);

    UnstoredOrdersTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 8, MAX_OPEN_ORDER_COUNT, 20, 8, 64 << 20));
        sendClosedOrders(client, 0, 1);
        client.disconnect();
        CoreClient other = new CoreClient(venue, apiKey);
        IntStream.rangeClosed(1, 3).forEach(index -> other.placeBid(index, index, 2));
        other.closeSession();
        logOnAgain();
        IntStream.rangeClosed(1, 3).forEach(index -> client.expectMessage("150=0|11=" + index));
    }

    @Test
    void shouldRejectAnIncompleteMassStatusAcrossCheckpointsUntilTheOrderCloses() {
        expectRejectedMassStatus();
        for (int count = 0; count < 50; count++) {
            client.sendMessage("AF", "584=other|585=1|55=ETH-USD");
            client.expectMessage("35=8|911=0");
        }
        restartGateways();
        logOnAgain();
        expectRejectedMassStatus();

        new CoreClient(venue, venue.createKey(2, 1)).cancelOrder(3);
        client.expectMessage("150=4|11=3");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("35=8|911=2");
    }

    @Test
    void shouldAnswerAMassStatusAfterAMassCancel() {
        client.sendMessage("q", "11=all|530=1|55=BTC-USD|60=<TIME>");
        client.sendMessage("AF", "584=all|585=7");
        venue.waitUntil(() -> client.hasMessage("911=0"));
    }

    @Test
    void shouldNotReportTheAverageOfOnlySomeFills() {
        RawClient seller = logOn(3);
        seller.sendMessage("D", "11=a|40=2|44=0.01|38=0.00000001|" + SELL);
        seller.sendMessage("D", "11=b|40=2|44=0.01|38=0.00000001|" + SELL);
        client.expectMessage("150=F|11=3|14=0.00000001|6=0.03");
        client.expectMessage("150=F|11=3|14=0.00000002|6=0");
    }

    @Test
    @ExpectedToFail(
            value = "a fill has neither the limit price nor the earlier fills",
            withExceptions = BrokenPromiseException.class)
    void shouldReportThePricesOfAnUnstoredOrder() {
        RawClient seller = logOn(3);
        seller.sendMessage("D", "11=a|40=2|44=0.01|38=0.00000001|" + SELL);
        seller.sendMessage("D", "11=b|40=2|44=0.01|38=0.00000001|" + SELL);
        client.expectMessage("150=F|11=3");
        String report = client.expectMessage("150=F|11=3");

        BrokenPromiseException.checkPromise(
                report.contains("|44=0.03|") && report.contains("|6=0.03|"),
                "the fill lacks Price or AvgPx: " + report);
    }

    @Test
    void shouldListAnOrderThatIsStoredAtALaterReport() {
        new CoreClient(venue, venue.createKey(2, 1)).cancelOrder(1);
        client.expectMessage("150=4|11=1");
        logOn(3).sendMessage("D", "11=a|40=2|44=0.01|38=0.00000001|" + SELL);
        client.expectMessage("150=F|11=3");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("35=8|911=2");
    }

    private void logOnAgain() {
        client = sendLogon(0, apiKey, client.nextNumber, "");
        client.expectMessage("35=A");
    }

    private void expectRejectedMassStatus() {
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("35=j|379=all|58=STATUS_INCOMPLETE retryable=false...");
    }
}
