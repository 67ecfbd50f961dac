package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairSettings;
import io.beacon.protocol.codec.TradingStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FundsAndAuctionTest extends VenueTest {
    private final RawClient seller = logOn(1);
    private final RawClient buyer = logOn(2);

    @Test
    void shouldCheckFundsAndReportFeesAndAllowances() {
        PairSettings settings = PairSettings.createFromMap(
                Map.of("funds_check", 1L, "maker_fee_ppm", 10_000L, "taker_fee_ppm", 20_000L));
        venue.waitUntil(venue.callAdmin(admin -> admin.changePairSettings(1, settings))::isDone);
        seller.sendMessage("D", "11=unfunded|40=2|44=100|38=2|" + SELL);
        seller.expectMessage("150=8|103=3|58=INSUFFICIENT_FUNDS retryable=false");
        buyer.sendMessage("D", "11=unfunded|40=1|152=50|" + BUY);
        buyer.expectMessage("150=8|103=3");
        buyer.sendMessage("H", "11=unfunded|55=BTC-USD|54=1");
        assertThat(buyer.expectMessage("150=I|39=8|40=1")).doesNotContain("|44=");
        grantFunds();

        placeOrder(seller, "ask", "44=100|38=2|" + SELL);
        buyer.sendMessage("D", "11=limit|40=2|44=100|38=1|152=50|" + BUY);
        buyer.expectMessage("150=8|103=11");
        buyer.sendMessage("D", "11=cash|40=1|152=50|" + BUY);
        buyer.expectMessage("150=0|11=cash|40=1");
        buyer.expectMessage("150=F|32=0.50000000|12=0.01000000|13=3|479=BTC");
        buyer.expectMessage("150=4|14=0.50000000|58=UNFILLED");
        seller.expectMessage("150=F|12=0.5000000000|479=USD");

        seller.sendMessage("BB", "909=first|55=BTC-USD");
        seller.expectMessage(
                "35=BA|909=first|53=0|899=129.5000000000|58=free_base=0 reserved_base=1.50000000 free_quote=129.5000000000 reserved_quote=0");
        seller.sendMessage("BB", "55=NO-PAIR");
        seller.expectMessage("35=j|372=BB|380=2");

        restartGateways();
        RawClient restarted = sendLogon(1, venue.createKey(1, 1), seller.nextNumber, "");
        restarted.expectMessage("35=A");
        restarted.sendMessage("BB", "55=BTC-USD");
        restarted.expectMessage("35=BA|899=129.5000000000");
    }

    @Test
    void shouldCancelOrdersOnceTheTimeoutIsNotRenewed() {
        placeOrder(buyer, "bid", "44=100|38=1|" + BUY);
        buyer.sendMessage("q", "11=invalid|530=1|55=BTC-USD|60=<TIME>|9011=-1");
        buyer.expectMessage("35=r|11=invalid|531=0");
        buyer.sendMessage("q", "11=empty|530=1|55=BTC-USD|60=<TIME>|9011=");
        buyer.expectMessage("35=r|11=empty|531=0");
        for (int count = 0; count < 4; count++) {
            buyer.sendMessage("q", "11=" + count + "|530=1|55=BTC-USD|60=<TIME>|9011=1000");
            buyer.expectMessage("35=r|11=" + count + "|531=1");
            venue.runForMillis(700);
        }

        buyer.expectMessage("150=4|11=bid|58=CANCEL_ALL_AFTER");
    }

    @Test
    void shouldReportTheFillsAndTheSelfTradeOfAnUncross() {
        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, TradingStatus.AUCTION))::isDone);
        placeOrder(buyer, "bid", "44=102|38=3|" + BUY);
        placeOrder(buyer, "own", "44=99|38=1|" + SELL);
        placeOrder(seller, "ask", "44=100|38=2|" + SELL);
        seller.sendMessage("D", "11=market|40=1|38=1|" + SELL);
        seller.expectMessage("150=8|103=2|58=PAIR_AUCTION retryable=true");

        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, TradingStatus.OPEN))::isDone);

        buyer.expectMessage("150=4|11=own|58=SELF_TRADE");
        buyer.expectMessage("150=5|11=bid|38=2.00000000|58=SELF_TRADE");
        buyer.expectMessage("150=F|11=bid|39=2|31=101.00|44=102.00|851=1|58=AUCTION");
        seller.expectMessage("150=F|11=ask|39=2|31=101.00|851=2");
    }

    /** Gives both accounts 2 BTC and 80 USD. */
    private void grantFunds() {
        CoreClient issuer = new CoreClient(venue, venue.apiKeys.createKey(ApiKeys.Identity.createIssuer(9, 9)));
        issuer.grantFunds(1, 1, 2, 80);
        issuer.grantFunds(2, 2, 2, 80);
        issuer.closeSession();
    }
}
