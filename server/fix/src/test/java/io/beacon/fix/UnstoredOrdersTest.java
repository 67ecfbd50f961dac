package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.math.BigDecimal;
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
    void shouldReportThePricesOfAnUnstoredOrder() {
        RawClient seller = logOn(3);
        sellLot(seller, "a");
        client.expectMessage("150=F|11=3|14=0.00000001|44=0.03|6=0.03");
        restartGateways();
        logOnAgain();
        sellLot(logOn(4), "b");
        client.expectMessage("150=F|11=3|14=0.00000002|44=0.03|6=0.03");
    }

    @Test
    void shouldReportThePricesOfATakerBeyondTheLimit() {
        RawClient seller = logOn(3);
        placeOrder(seller, "a", "44=0.10|38=0.00000001|" + SELL);
        placeOrder(seller, "b", "44=0.20|38=0.00000001|" + SELL);
        client.disconnect();
        CoreClient other = new CoreClient(venue, apiKey, 2);
        other.placeBid(4, 30, 2);
        other.closeSession();

        logOnAgain();

        client.expectMessage("150=0|11=4");
        client.expectMessage("150=F|11=4|44=0.30|6=0.1");
        client.expectMessage("150=F|11=4|44=0.30|6=0.15");
    }

    @Test
    void shouldNotReportTheAverageOfOnlySomeFills() {
        assertThat(fillOrderTwiceBeyondTheReserve()).contains("|14=0.00000002|", "|6=0|", "|44=9.00|");
    }

    @Test
    @ExpectedToFail(
            value = "a fill does not have the order's earlier fills",
            withExceptions = BrokenPromiseException.class)
    void shouldReportTheAveragePriceBeyondTheReserve() {
        String report = fillOrderTwiceBeyondTheReserve();

        BrokenPromiseException.checkPromise(report.contains("|6=9|"), "the fill lacks AvgPx: " + report);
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

    /** Returns the report of the second fill of an order that follows TRADING_ORDER_RESERVE_COUNT partially filled ones. */
    private String fillOrderTwiceBeyondTheReserve() {
        RawClient seller = logOn(3);
        client.disconnect();
        CoreClient other = new CoreClient(venue, apiKey, 2);
        for (int index = 0; index <= OrderTable.TRADING_ORDER_RESERVE_COUNT; index++) {
            other.placeBid(10 + index, 900 - OrderTable.TRADING_ORDER_RESERVE_COUNT + index, 2);
            venue.runForMillis(50);
            sellLot(seller, "first-" + index);
        }
        sellLot(seller, "second");
        other.closeSession();
        logOnAgain();
        for (int index = 0; index <= OrderTable.TRADING_ORDER_RESERVE_COUNT; index++) {
            client.expectMessage("150=0");
            int priceTicks = 900 - OrderTable.TRADING_ORDER_RESERVE_COUNT + index;
            client.expectMessage("150=F|14=0.00000001|6="
                    + BigDecimal.valueOf(priceTicks, 2).stripTrailingZeros().toPlainString());
        }
        return client.expectMessage("150=F");
    }

    private static void sellLot(RawClient seller, String clOrdId) {
        placeOrder(seller, clOrdId, "44=0.01|38=0.00000001|" + SELL);
        seller.expectMessage("150=F");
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
