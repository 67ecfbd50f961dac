package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ticker or a depth message is as current as it claims, and its subscriber learns when it no longer is. */
class TickerFreshnessTest {
    private final SimulatedVenue venue = new SimulatedVenue(3);
    private JsonClient tickerSubscriber;

    @Test
    void shouldIncludeEveryTradeUpToTheStatisticsSequence() {
        RandomTraders traders = new RandomTraders(venue, 3);
        JsonClient subscriber = subscribe("'symbol':'BTC-USD','channel':'ticker'");
        venue.runForMillis(1000);
        for (int round = 0; round < 100; round++) {
            traders.sendCommands(20);
            venue.runForMillis(10);
        }
        traders.listMatcherLevels();

        assertThat(listMessages(subscriber, "ticker"))
                .hasSizeGreaterThan(10)
                .anyMatch(ticker ->
                        ticker.at("/day/trade_count").asLong() < countTrades(traders, ticker.required("sequence")))
                .allMatch(ticker -> ticker.at("/day/trade_count").asLong()
                        >= countTrades(traders, ticker.required("statistics_sequence")));
    }

    @Test
    void shouldAdvanceTheSequencesAfterACommandThatChangesNoLevel() {
        JsonClient trader = venue.logIn(1);
        trader.sendOrder("BTC-USD", "buy", 1, "100", "1");
        trader.expectMessage("{'type':'accepted'}");
        JsonClient subscriber = subscribe("'symbol':'BTC-USD','channel':'ticker'");
        subscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'book','depth':1}");
        venue.runForMillis(1000);

        trader.sendOrder("BTC-USD", "buy", 2, "99", "1");
        JsonNode sequence = trader.expectMessage("{'type':'accepted'}").required("sequence");
        venue.runForMillis(1500);

        assertThat(getLastMessage(subscriber, "depth").get("sequence")).isEqualTo(sequence);
        assertThat(getLastMessage(subscriber, "ticker").get("sequence")).isEqualTo(sequence);
        assertThat(getLastMessage(subscriber, "ticker").get("statistics_sequence"))
                .isEqualTo(sequence);
        subscriber.messages.clear();
        venue.runForMillis(3000);
        assertThat(subscriber.messages).isEmpty();
    }

    @Test
    void shouldWithdrawAPairThatLeavesTheFeed() {
        JsonClient subscriber = subscribe("'channel':'ticker'");
        venue.runForMillis(2500);
        assertThat(getLastMessage(subscriber, "tickers")
                        .requiredAt("/tickers/0")
                        .has("day"))
                .isTrue();

        venue.changeMarketDataCatalog(
                1, catalog -> catalog.withFeeds(1, Map.of(SimulatedVenue.BTC_PAIR_ID, List.of(2), 2, List.of(2)))
                        .withVersion(catalog.version() + 1));
        venue.runForMillis(1500);

        assertThat(getLastMessage(subscriber, "tickers").required("tickers"))
                .contains(JsonClient.parseJson("{\"symbol\":\"BTC-USD\",\"unavailable\":true}"));
    }

    @Test
    void shouldNotServeOldStatisticsBehindASlowLink() {
        assertThat(isTickerCurrentOrEnded(1, List.of("partition-0", "partition-1"), 500))
                .isTrue();
    }

    @Test
    void shouldNotServeOldStatisticsThatALaggingFeedRelays() {
        assertThat(isTickerCurrentOrEnded(2, List.of("partition-0", "partition-1"), 500))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldNotServeOldStatisticsBehindASlowRelay(int feedIndex) {
        assertThat(isTickerCurrentOrEnded(feedIndex, List.of("feed-" + (3 - feedIndex)), 500))
                .isTrue();
    }

    @Test
    void shouldServeCurrentStatisticsBehindAFastLink() {
        assertThat(isTickerCurrentOrEnded(1, List.of(), 0)).isTrue();
        assertThat(listMessages(tickerSubscriber, "refused")).isEmpty();
    }

    /** For 40 s, the delay from each of senderHosts to the feeds grows as it does behind a backlog, so the links are never silent. */
    private boolean isTickerCurrentOrEnded(int feedIndex, List<String> senderHosts, int addedDelayMillisPerSecond) {
        tickerSubscriber = venue.connectClient(Role.FEED, feedIndex);
        tickerSubscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'ticker'}");
        for (int step = 1; step <= 400; step++) {
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(addedDelayMillisPerSecond) * step / 10;
            for (String sender : senderHosts) {
                for (String feed : List.of("feed-1", "feed-2")) {
                    venue.world.getNetwork().setLinkDelayNanos(sender, feed, delayNanos);
                }
            }
            venue.runForMillis(100);
        }
        JsonClient seller = venue.logIn(1);
        seller.sendOrder("BTC-USD", "sell", 1, "100", "1");
        seller.expectMessage("{'type':'accepted'}");
        venue.logIn(2).sendOrder("BTC-USD", "buy", 1, "100", "1");
        seller.expectMessage("{'type':'fill'}");
        venue.runForMillis(8000);
        return getLastMessage(tickerSubscriber, "ticker").has("last_trade")
                || !listMessages(tickerSubscriber, "refused").isEmpty();
    }

    private JsonClient subscribe(String fields) {
        JsonClient client = venue.connectClient(Role.FEED, 1);
        client.sendText("{'type':'subscribe'," + fields + "}");
        return client;
    }

    private static long countTrades(RandomTraders traders, JsonNode maxSequence) {
        return traders.tradesBySequence.keySet().stream()
                .filter(sequence -> sequence <= maxSequence.asLong())
                .count();
    }

    private static List<JsonNode> listMessages(JsonClient client, String type) {
        return client.messages.stream()
                .filter(message -> message.required("type").asText().equals(type))
                .toList();
    }

    private static JsonNode getLastMessage(JsonClient client, String type) {
        List<JsonNode> messages = listMessages(client, type);
        return messages.get(messages.size() - 1);
    }
}
