package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.websocketprotocol.Labels;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraderFeaturesTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    void shouldKeepAClientThatOnlyAnswersPings() {
        JsonClient client = venue.logIn(1);

        venue.runForMillis(35_000);

        placeOrder(client, "BTC-USD", "buy", 1);
    }

    @Test
    void shouldAcceptALoginWhoseCursorsExceedTheMessageLimit() {
        String fields = "'type':'login','api_key':'" + venue.createKey(1) + "'";
        SimulatedVenue limitedVenue = new SimulatedVenue(1, "{max_message_bytes: " + (fields.length() + 2) + "}", "{}");
        JsonClient client = limitedVenue.connectClient(Role.GATEWAY, 0);

        client.sendText("{" + fields + ",'cursors':{'BTC-USD':0,'WIDE-USD':0}}");

        client.expectMessage("{'type':'login_accepted'}");
    }

    @Test
    void shouldListAndCancelOnAllPairs() {
        JsonClient client = venue.logIn(1);
        placeOrder(client, "WIDE-USD", "buy", 1);

        client.sendText("{'type':'list_orders','request_id':2,'pair_count':2}");
        client.sendText("{'type':'mass_cancel','request_id':4,'pair_count':2,'side':'buy'}");

        client.expectMessage("{'request_id':2,'symbol':'BTC-USD','order_count':0}");
        client.expectMessage("{'request_id':3,'symbol':'WIDE-USD','order_count':1}");
        venue.runForMillis(100);
        assertThat(client.messages)
                .map(message -> message.get("type").asText() + " "
                        + message.get("symbol").asText())
                .containsExactlyInAnyOrder(
                        "open_order WIDE-USD", "accepted BTC-USD", "accepted WIDE-USD", "cancelled WIDE-USD");
    }

    @Test
    void shouldSendThePairListAndOneResultPerRequestIdIfThePairCountIsWrong() {
        JsonClient client = venue.logIn(1);

        client.sendText("{'type':'mass_cancel','request_id':1,'pair_count':3}");
        client.sendText("{'type':'cancel','request_id':4,'pair_count':2}");

        client.expectMessage("{'type':'pairs'}");
        client.expectMessage("{'type':'accepted','request_id':1}");
        client.expectMessage("{'type':'accepted','request_id':2}");
        client.expectMessage("{'type':'refused','request_id':3,'code':'unknown_pair','field':'pair_count'}");
        client.expectMessage("{'type':'refused','request_id':4,'field':'type'}");
        client.expectMessage("{'type':'refused','request_id':5,'field':'type'}");
    }

    @Test
    void shouldPublishTheTradingStatusInPairListsAndMarketData() {
        JsonClient trader = venue.logIn(1);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'status'}");
        subscriber.expectMessage("{'type':'subscribed','channel':'status'}");
        subscriber.expectMessage("{'type':'status','trading_status':'open'}");

        for (TradingStatus status : List.of(TradingStatus.HALTED, TradingStatus.CANCEL_ONLY, TradingStatus.OPEN)) {
            venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, status))::isDone);
            venue.runForMillis(500);

            String label = Labels.formatLabel(status);
            subscriber.expectMessage("{'type':'status','symbol':'BTC-USD','trading_status':'" + label + "'}");
            for (JsonClient client : List.of(trader, subscriber)) {
                client.sendText("{'type':'list_pairs'}");
                assertThat(client.readMessage()
                                .requiredAt("/pairs/0/trading_status")
                                .asText())
                        .isEqualTo(label);
            }
        }
    }

    @Test
    void shouldGiveNoFinalAnswerFromACatalogThatTheFeedCannotConfirm() {
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'status'}");
        subscriber.expectMessage("{'type':'subscribed','channel':'status'}");
        subscriber.expectMessage("{'type':'status','trading_status':'open'}");

        venue.marketDataServers[1].setCatalogCheck(() -> false);

        subscriber.expectMessage("{'type':'refused','channel':'status','code':'unavailable','retryable':true}");
        subscriber.sendText("{'type':'subscribe','symbol':'NEW-USD','channel':'trades'}");
        subscriber.expectMessage("{'type':'refused','channel':'trades','code':'unavailable','retryable':true}");
        subscriber.sendText("{'type':'list_pairs'}");
        subscriber.expectMessage("{'type':'disconnect','code':'unavailable','retryable':true}");
    }

    /** 600 outcomes exceed the interval that a feed collects at once. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 600})
    void shouldReplayOnlyRecentOutcomesToALoginWithoutState(int recentOrderCount) {
        JsonClient client = venue.logIn(1);
        placeOrder(client, "WIDE-USD", "buy", 1);
        long sinceNanos =
                placeOrder(client, "BTC-USD", "buy", 1).get("timestamp_nanos").asLong() + 1_000_000_000;
        venue.runForMillis(2000);
        placeOrder(venue.logIn(2), "BTC-USD", "sell", 1);
        client.expectMessage("{'type':'fill'}");
        IntStream.range(0, recentOrderCount).forEach(index -> placeOrder(client, "BTC-USD", "buy", index + 2));
        client.close();

        JsonClient restarted = venue.connectClient(Role.GATEWAY, 1);
        restarted.sendText(
                "{'type':'login','api_key':'" + venue.createKey(1) + "','replay_since_nanos':'" + sinceNanos + "'}");

        restarted.expectMessage("{'type':'fill','symbol':'BTC-USD','client_order_id':'1'}");
        IntStream.range(0, recentOrderCount)
                .forEach(index ->
                        restarted.expectMessage("{'type':'accepted','client_order_id':'" + (index + 2) + "'}"));
        assertThat(restarted.expectMessage("{'type':'login_accepted'}").get("cursors"))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 86_400})
    void shouldReplayOutcomesThatPrecedeAnOlderTimestamp(long skewSeconds) {
        JsonClient client = venue.logIn(1);
        placeOrder(client, "BTC-USD", "buy", 1);
        long sinceNanos =
                placeOrder(client, "BTC-USD", "buy", 2).get("timestamp_nanos").asLong();
        venue.world.getHost("partition-1").setClockSkewNanos(-skewSeconds * 1_000_000_000);
        venue.waitForMigration(venue.startMigration(SimulatedVenue.BTC_PAIR_ID, 1));
        assertThat(placeOrder(client, "BTC-USD", "buy", 3)
                        .get("timestamp_nanos")
                        .asLong())
                .isLessThan(sinceNanos);
        client.close();

        verifyReplay(sinceNanos, 2, 3);
    }

    @Test
    void shouldReplayNothingEarlierAfterALongerReplayOfTheSameChain() {
        JsonClient client = venue.logIn(1);
        long[] timestampsNanos = IntStream.rangeClosed(1, 1500)
                .mapToLong(id -> placeOrder(client, "BTC-USD", "buy", id)
                        .get("timestamp_nanos")
                        .asLong())
                .toArray();
        client.close();

        verifyReplay(timestampsNanos[0], 1, 1500);
        verifyReplay(timestampsNanos[1490], 1491, 1500);
    }

    private void verifyReplay(long sinceNanos, int firstClientOrderId, int lastClientOrderId) {
        JsonClient client = venue.connectClient(Role.GATEWAY, 1);
        client.sendText(
                "{'type':'login','api_key':'" + venue.createKey(1) + "','replay_since_nanos':'" + sinceNanos + "'}");
        for (int id = firstClientOrderId; id <= lastClientOrderId; id++) {
            client.expectMessage("{'type':'accepted','client_order_id':'" + id + "'}");
        }
        client.expectMessage("{'type':'login_accepted'}");
        client.close();
    }

    private static JsonNode placeOrder(JsonClient client, String symbol, String side, long clientOrderId) {
        client.sendOrder(symbol, side, clientOrderId, "1", "1");
        return client.expectMessage("{'type':'accepted'}");
    }
}
