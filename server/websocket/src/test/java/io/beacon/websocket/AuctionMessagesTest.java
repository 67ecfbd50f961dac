package io.beacon.websocket;

import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuctionMessagesTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);
    private final JsonClient seller = venue.logIn(1);

    @Test
    void shouldPublishTheIndicativePriceAndUncrossAtTheEndTimeAfterAMigration() {
        JsonClient buyer = venue.logIn(2);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        seller.sendOrder("BTC-USD", "sell", 1, "98", "1");
        long endNanos = seller.expectMessage("{'type':'accepted'}")
                        .get("timestamp_nanos")
                        .asLong()
                + TimeUnit.SECONDS.toNanos(3);
        subscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'auction'}");
        subscriber.expectMessage("{'type':'subscribed','channel':'auction'}");
        subscriber.expectMessage("{'type':'auction','phase':'none'}");
        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, TradingStatus.AUCTION, endNanos))::isDone);
        subscriber.expectMessage("{'phase':'collecting','end_nanos':'" + endNanos + "'}");

        buyer.sendOrder("BTC-USD", "buy", 1, "104", "1");
        buyer.expectMessage("{'type':'accepted','resting':true}");
        subscriber.expectMessage("{'phase':'collecting','price':'101.00','volume':'1.00000000'}");
        buyer.sendOrder("BTC-USD", "buy", 2, "103", "5");
        buyer.expectMessage("{'type':'accepted'}");
        subscriber.expectMessage("{'price':'103.50','volume':'1.00000000'}");
        venue.waitForMigration(venue.startMigration(1, 1));

        seller.expectMessage("{'type':'fill','reason':'auction','price':'103.50','resting':true}");
        buyer.expectMessage("{'type':'fill','client_order_id':'1','price':'103.50','resting':false}");
        subscriber.expectMessage("{'phase':'none'}");
    }

    @Test
    void shouldRefuseOnlyTheStatusOfAnAuctionWhileNoLeaderCanRecordItsEnd() {
        String request = "{'type':'subscribe','symbol':'BTC-USD','channel':'status'}";
        String refusal = "{'type':'refused','symbol':'BTC-USD','code':'unavailable','retryable':true}";
        seller.sendOrder("BTC-USD", "sell", 1, "98", "1");
        long endNanos = seller.expectMessage("{'type':'accepted'}")
                        .get("timestamp_nanos")
                        .asLong()
                + TimeUnit.SECONDS.toNanos(2);
        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, TradingStatus.AUCTION, endNanos))::isDone);
        venue.runForMillis(500);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText(request);
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'status','trading_status':'auction'}");

        venue.getProcess(Role.COORDINATOR, 0).kill();

        subscriber.expectMessage(refusal);
        subscriber.sendText(request);
        subscriber.expectMessage(refusal);
        subscriber.sendText("{'type':'subscribe','symbol':'WIDE-USD','channel':'status'}");
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'status','trading_status':'open'}");

        venue.startMember(venue.getMember(Role.COORDINATOR, 0));
        venue.runForMillis(10_000);

        subscriber.sendText(request);
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'status','symbol':'BTC-USD','trading_status':'open'}");
    }

    @Test
    void shouldCancelOrdersOnceTheTimeoutIsNotRenewed() {
        seller.sendOrder("BTC-USD", "sell", 1, "98", "1");
        seller.expectMessage("{'type':'accepted'}");
        seller.sendCommand("'type':'cancel_all_after','symbol':'BTC-USD','timeout_millis':3600001");
        seller.expectMessage("{'type':'refused','field':'timeout_millis'}");
        for (int timeoutMillis : new int[] {500, 500, 0, 0, 500}) {
            seller.sendCommand("'type':'cancel_all_after','pair_count':1,'timeout_millis':" + timeoutMillis);
            venue.runForMillis(400);
            seller.messages.removeIf(message -> message.get("type").asText().equals("pairs"));
            seller.expectMessage(
                    "{'type':'accepted','command':'cancel_all_after','timeout_millis':" + timeoutMillis + "}");
        }

        seller.expectMessage("{'type':'cancelled','client_order_id':'1','reason':'cancel_all_after'}");
    }
}
