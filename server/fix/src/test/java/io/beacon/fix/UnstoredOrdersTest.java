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
        assertThat(fillTakerThatRestsBeyondTheReserve()).contains("|6=0|");
    }

    /** Returns the report of the order's second fill. */
    private String fillTakerThatRestsBeyondTheReserve() {
        RawClient seller = logOn(3);
        CoreClient other = fillReserve(seller);
        placeOrder(seller, "ask", "44=9.50|38=0.00000001|" + SELL);
        other.placeBid(1000, 1000, 2);
        other.closeSession();
        reportReserve();
        client.expectMessage("150=0|11=1000");
        client.expectMessage("150=F|11=1000|6=9.5");
        writeCheckpoints();

        sellLot(logOn(4), "second");

        return client.expectMessage("150=F|11=1000|14=0.00000002|44=10.00");
    }

    @Test
    void shouldNotReportTheLimitAsTheAverageAfterAReplace() {
        RawClient seller = logOn(3);
        CoreClient other = fillReserve(seller);
        other.placeBid(1000, 1000, 2);
        venue.runForMillis(50);
        sellLot(seller, "first");
        other.replaceBid(1000, 1100, 2);
        venue.runForMillis(50);
        sellLot(seller, "second");
        other.closeSession();
        reportReserve();

        client.expectMessage("150=0|11=1000");
        client.expectMessage("150=F|11=1000|6=10");
        client.expectMessage("150=5|11=1000");
        client.expectMessage("150=F|11=1000|14=0.00000002|44=11.00|6=0");
    }

    @Test
    void shouldReportTheAveragePriceOfAMakerBeyondTheReserve() {
        RawClient seller = logOn(3);
        CoreClient other = fillReserve(seller);
        other.placeBid(1000, 1000, 3);
        venue.runForMillis(50);
        sellLot(seller, "first");
        sellLot(seller, "second");
        other.closeSession();
        reportReserve();

        client.expectMessage("150=0|11=1000");
        client.expectMessage("150=F|11=1000|14=0.00000001|6=10");
        client.expectMessage("150=F|11=1000|14=0.00000002|6=10");
        writeCheckpoints();
        sellLot(logOn(4), "third");
        client.expectMessage("150=F|11=1000|14=0.00000003|6=10");
    }

    @Test
    void shouldReportTheAveragePriceBeyondTheReserve() {
        RawClient seller = logOn(3);
        CoreClient other = fillReserve(seller);
        placeOrder(seller, "low", "44=9.50|38=0.00000001|" + SELL);
        placeOrder(seller, "high", "44=9.70|38=0.00000001|" + SELL);
        other.placeBid(1000, 1000, 2);
        other.closeSession();
        reportReserve();
        client.expectMessage("150=0|11=1000");
        client.expectMessage("150=F|11=1000|6=9.5");

        client.expectMessage("150=F|11=1000|44=10.00|6=9.6");
    }

    @Test
    void shouldReportTheAveragePriceInTheCancellationOfAMakerBeyondTheReserve() {
        RawClient seller = logOn(3);
        CoreClient other = fillReserve(seller);
        other.placeBid(1000, 1000, 3);
        venue.runForMillis(50);
        sellLot(seller, "first");
        other.closeSession();
        reportReserve();
        client.expectMessage("150=0|11=1000");
        client.expectMessage("150=F|11=1000");

        new CoreClient(venue, venue.createKey(2, 1)).cancelOrder(1000);

        client.expectMessage("150=4|11=1000|14=0.00000001|6=10");
    }

    @Test
    @ExpectedToFail(
            value = "a fill does not have the order's earlier fills",
            withExceptions = BrokenPromiseException.class)
    void shouldReportTheAveragePriceOfATakerThatRestsBeyondTheReserve() {
        String report = fillTakerThatRestsBeyondTheReserve();

        BrokenPromiseException.checkPromise(report.contains("|6=9.75|"), "the fill lacks AvgPx: " + report);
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

    /** Ends the FIX logon, and returns a login that has TRADING_ORDER_RESERVE_COUNT partially filled bids below the price 9. */
    private CoreClient fillReserve(RawClient seller) {
        client.disconnect();
        CoreClient other = new CoreClient(venue, apiKey, 2);
        for (int index = 0; index < OrderTable.TRADING_ORDER_RESERVE_COUNT; index++) {
            other.placeBid(10 + index, 900 - OrderTable.TRADING_ORDER_RESERVE_COUNT + index, 2);
            venue.runForMillis(50);
            sellLot(seller, "first-" + index);
        }
        return other;
    }

    private void reportReserve() {
        logOnAgain();
        for (int index = 0; index < OrderTable.TRADING_ORDER_RESERVE_COUNT; index++) {
            client.expectMessage("150=0");
            int priceTicks = 900 - OrderTable.TRADING_ORDER_RESERVE_COUNT + index;
            client.expectMessage("150=F|14=0.00000001|6="
                    + BigDecimal.valueOf(priceTicks, 2).stripTrailingZeros().toPlainString());
        }
    }

    /** The next logon loads the state from a checkpoint. */
    private void writeCheckpoints() {
        for (int count = 0; count < 500; count++) {
            client.sendMessage("AF", "584=other|585=1|55=ETH-USD");
            client.expectMessage("35=8|911=0");
        }
        restartGateways();
        logOnAgain();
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
