package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.codec.TradingStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListRequestTest extends VenueTest {
    @Test
    void shouldReportEveryOpenOrderBetweenTheEarlierAndTheLaterRequests() {
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, 1);
        for (int index = 0; index < 500; index++) {
            client.sendMessage("D", "11=" + index + "|40=2|44=1|38=1|" + BUY);
        }
        client.sendMessage("AF", "584=all|585=7");
        client.sendMessage("F", "11=cancel|41=499|" + BUY);

        IntStream.range(0, 500).forEach(index -> client.expectMessage("150=0|11=" + index));
        IntStream.range(0, 500)
                .forEach(index -> client.expectMessage(
                        "150=I|39=0|584=all|911=500|11=" + index + "|912=" + (index == 499 ? "Y" : "N")));
        client.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldNotListTheOrdersOfAPrecedingMassCancel() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        placeOrder(client, "ask", SELL + "|44=2|38=1");
        client.sendText(client.formatMessage("q", "11=all|530=1|" + BUY) + client.formatMessage("AF", "584=a|585=7"));
        client.expectMessage("35=r|531=1");
        client.expectMessage("150=I|911=1|11=ask");
        client.expectMessage("150=4|11=bid");
    }

    @Test
    void shouldListOnlyTheLaterOrderWhileALargeMassCancelIsReported() {
        RawClient client = logOn(1);
        placeBids(client, 1900);
        client.sendText(client.formatMessage("q", "11=all|530=7|60=<TIME>")
                + client.formatMessage("D", "11=later|40=2|44=1|38=1|" + BUY)
                + client.formatMessage("AF", "584=a|585=7"));
        venue.waitUntil(() -> client.hasMessage("912=Y"));
        assertThat(client.hasMessage("911=1")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"38=2|59=4, 150=4, 911=0", "38=1, 150=F, 911=0", "38=3, 150=F, 911=1|151=2.00000000"})
    void shouldListAnIncomingOrderOnlyIfItRests(String orderFields, String expectedReport, String expectedStatus) {
        placeOrder(logOn(2), "ask", SELL + "|44=1|38=1");
        RawClient client = logOn(1);
        client.sendText(client.formatMessage("D", "11=bid|40=2|44=1|" + orderFields + "|" + BUY)
                + client.formatMessage("AF", "584=a|585=7"));
        client.expectMessage("150=0");
        client.expectMessage(expectedReport);
        client.expectMessage(expectedStatus);
    }

    @Test
    void shouldSelectOrdersBySymbolAndSide() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        placeOrder(client, "ask", SELL + "|44=2|38=1");

        client.sendMessage("AF", "584=a|585=1|55=BTC-USD|54=2");
        client.expectMessage("150=I|584=a|911=1|912=Y|11=ask");
        client.sendMessage("AF", "584=b|585=1|55=ETH-USD");
        client.expectMessage("150=I|584=b|911=0|912=Y|37=NONE");
        client.sendMessage("AF", "584=c|585=1|55=XRP-USD");
        client.expectMessage("35=j|372=AF|379=c|380=2|58=UNKNOWN_SYMBOL...");
        client.sendMessage("AF", "584=d|585=3");
        client.expectMessage("35=j|379=d|58=UNSUPPORTED_VALUE retryable=false: MassStatusReqType (585)...");
    }

    @Test
    void shouldListSecuritiesInFragmentsWithTheirStatus() {
        for (int index = 0; index < 9; index++) {
            AddPairRequest request = new AddPairRequest("NEW-" + index, null, null, null, null);
            venue.waitUntil(venue.callAdmin(admin -> admin.addPair(request))::isDone);
        }
        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(2, TradingStatus.HALTED))::isDone);
        venue.runForMillis(500);
        RawClient client = logOn(1);

        client.sendMessage("x", "320=all|559=4");
        client.expectMessage("35=y|320=all|560=0|393=11|893=N|146=10|55=BTC-USD|561=0.00000001");
        client.expectMessage("35=y|320=all|393=11|893=Y|146=1|55=NEW-8|58=trading_status=OPEN...");
        client.sendMessage("x", "320=one|559=0|55=ETH-USD|263=0");
        client.expectMessage("35=y|320=one|146=1|55=ETH-USD|58=trading_status=HALTED tick_size=0.01 ...");
        client.sendMessage("x", "320=updates|559=4|263=1");
        client.expectMessage("35=j|372=x|379=updates|58=UNSUPPORTED_VALUE...");
    }
}
