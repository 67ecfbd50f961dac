package io.beacon.websocket;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FundsMessagesTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    void shouldGrantTradeQueryAndRecall() {
        PairSettings settings = PairSettings.createFromMap(Map.of("funds_check", 1L, "maker_fee_ppm", 10_000L));
        venue.waitUntil(
                venue.callAdmin(admin -> admin.changePairSettings(SimulatedVenue.BTC_PAIR_ID, settings))::isDone);
        JsonClient seller = venue.logIn(1);
        JsonClient buyer = venue.logIn(2);
        JsonClient issuer = venue.connectClient(Role.GATEWAY, 0);
        issuer.sendText(
                "{'type':'login','api_key':'" + venue.apiKeys.createKey(ApiKeys.Identity.createIssuer(9, 9)) + "'}");
        issuer.expectMessage("{'type':'login_accepted'}");
        String grant = "'type':'grant_funds','symbol':'BTC-USD','transfer_number':1,'account_id':1,'base_amount':'2'";

        seller.sendOrder("BTC-USD", "sell", 1, "100", "2");
        seller.expectMessage("{'type':'rejected','code':'insufficient_funds'}");
        seller.sendCommand(grant);
        seller.expectMessage("{'type':'refused','code':'not_permitted','retryable':false}");
        issuer.sendCommand(grant);
        issuer.expectMessage("{'type':'accepted','base_amount':'2.00000000','repeated':false}");
        issuer.sendCommand(grant);
        issuer.expectMessage("{'type':'accepted','repeated':true}");
        issuer.sendCommand(
                "'type':'grant_funds','symbol':'BTC-USD','transfer_number':2,'account_id':2,'quote_amount':'80'");
        issuer.expectMessage("{'type':'accepted'}");
        seller.sendOrder("BTC-USD", "sell", 1, "100", "2");
        seller.expectMessage("{'type':'accepted'}");
        buyer.sendCommand("'type':'new_order','symbol':'BTC-USD','side':'buy','order_type':'quote_market',"
                + "'client_order_id':1,'quantity':'9','quote_amount':'50'");
        buyer.expectMessage("{'type':'accepted','quote_amount':'50.0000000000'}");
        seller.expectMessage("{'type':'fill','quantity':'0.50000000','fee':'0.5000000000'}");

        seller.sendCommand("'type':'query_funds','symbol':'BTC-USD'");
        seller.expectMessage("{'free_base':'0','reserved_base':'1.50000000','free_quote':'49.5000000000'}");
        issuer.sendCommand(
                "'type':'recall_funds','symbol':'BTC-USD','transfer_number':3,'account_id':0,'quote_amount':'7'");
        issuer.expectMessage("{'type':'accepted','quote_amount':'0.5000000000'}");
    }
}
