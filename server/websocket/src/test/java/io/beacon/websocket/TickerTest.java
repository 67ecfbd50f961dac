package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The channels that send a state: ticker, candles, and book with depth. */
class TickerTest {
    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SimulatedVenue venue = new SimulatedVenue(11);
    private final RandomTraders traders = new RandomTraders(venue, 11);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEqualTheTradersFillsAfterAMigrationAndARestartOfBothFeeds(boolean losesDisks) {
        traders.sendCommands(400);
        long migrationId = venue.startMigration(SimulatedVenue.BTC_PAIR_ID, 1);
        traders.sendCommands(400);
        venue.waitForMigration(migrationId);
        venue.runForMillis(61_000);
        traders.sendCommands(200);
        venue.getProcess(Role.FEED, 1).kill();
        venue.getProcess(Role.FEED, 2).kill();
        traders.sendCommands(200);
        venue.runForMillis(1000);
        for (int index = 1; index <= 2; index++) {
            Member feed = venue.getMember(Role.FEED, index);
            if (losesDisks) {
                venue.world.getHost(feed.host()).getDisk().wipe();
            }
            venue.startMember(feed);
        }

        JsonClient client = subscribe("'channel':'ticker'", "'channel':'candles','interval':'1m'");
        client.sendText("{'type':'subscribe','channel':'ticker'}");
        venue.runForMillis(1500);
        traders.sendCommands(400);
        traders.listMatcherLevels();
        venue.runForMillis(1500);

        Map<Long, List<String>> tradesByMinute = new TreeMap<>();
        for (String trade : traders.tradesBySequence.values()) {
            tradesByMinute
                    .computeIfAbsent(
                            readField(trade, 3).longValue() / MINUTE_NANOS * MINUTE_NANOS, start -> new ArrayList<>())
                    .add(trade);
        }
        Map<Long, String> expectedCandles = new TreeMap<>();
        tradesByMinute.forEach((start, trades) -> expectedCandles.put(start, summarizeTrades(trades)));
        Map<Long, String> candles = new TreeMap<>();
        for (JsonNode message : listMessages(client, "candles")) {
            message.required("candles")
                    .forEach(
                            candle -> candles.put(candle.required("start_nanos").asLong(), formatCandle(candle)));
        }
        assertThat(candles).hasSizeGreaterThan(1).isEqualTo(expectedCandles);
        for (JsonNode ticker : List.of(
                getLastMessage(client, "ticker"),
                getLastMessage(client, "tickers").required("tickers").required(0))) {
            assertThat(formatCandle(ticker.required("day")))
                    .isEqualTo(summarizeTrades(traders.tradesBySequence.values()));
            assertThat(MarketView.formatTrade(ticker.required("last_trade"), "taker_side"))
                    .isEqualTo(traders.tradesBySequence.get(Collections.max(traders.tradesBySequence.keySet())));
        }
    }

    @Test
    void shouldSendASlowSubscriberTheLatestLevelsInsteadOfABacklog() {
        traders.addLevels(400);
        venue.world.getNetwork().setSocketBufferBytes(4 << 10);
        JsonClient slow = subscribe("'channel':'book','depth':100");
        JsonClient fast = subscribe("'channel':'book','depth':100", "'channel':'ticker'");
        slow.expectMessage("{'type':'subscribed'}");
        slow.setReadPaused(true);
        for (int round = 0; round < 50; round++) {
            traders.sendCommands(10);
            venue.runForMillis(100);
        }
        slow.setReadPaused(false);
        JsonClient whole = subscribe("'channel':'book'");
        venue.runForMillis(1000);

        assertThat(listMessages(fast, "depth")).hasSizeGreaterThan(40);
        assertThat(listMessages(slow, "depth")).hasSizeLessThan(15);
        JsonNode depth = getLastMessage(slow, "depth");
        assertThat(depth).isEqualTo(getLastMessage(fast, "depth"));
        for (String side : List.of("bid", "ask")) {
            List<JsonNode> levels = new ArrayList<>();
            listMessages(whole, "snapshot").get(0).required(side + "s").forEach(levels::add);
            assertThat(depth.required(side + "s")).containsExactlyElementsOf(levels.subList(0, 100));
            assertThat(getLastMessage(fast, "ticker").required(side)).containsExactlyElementsOf(levels.get(0));
        }
    }

    @Test
    void shouldServeUpdatesOfABookThatATickerHasLoaded() {
        subscribe("'channel':'ticker'").expectMessage("{'type':'subscribed'}");
        MarketView view = new MarketView(venue, 2);
        traders.sendCommands(200);
        view.waitUntilComplete();
        traders.sendCommands(200);

        view.connectToFeed(1);
        traders.sendCommands(200);

        Map<String, BigDecimal> expected = traders.listMatcherLevels();
        assertThat(view.updateLevels()).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void shouldEndTheSubscriptionsOfAFeedThatIsCutOff() {
        JsonClient client =
                subscribe("'channel':'ticker'", "'channel':'candles','interval':'1h'", "'channel':'book','depth':5");
        client.sendText("{'type':'subscribe','channel':'ticker'}");
        venue.runForMillis(2000);
        assertThat(listMessages(client, "subscribed")).hasSize(4);

        venue.catalog.members().forEach(member -> venue.world.getNetwork().cut(member.host(), "feed-1"));
        venue.runForMillis(5000);
        assertThat(getLastMessage(client, "tickers")
                        .required("tickers")
                        .required(0)
                        .has("unavailable"))
                .isTrue();
        venue.marketDataServers[1].setCatalogCheck(() -> false);
        venue.runForMillis(2200);

        assertThat(listMessages(client, "refused"))
                .hasSize(4)
                .allMatch(message -> message.required("code").asText().equals("unavailable"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'channel':'book','depth':7 | invalid_field | depth",
                "'channel':'trades','depth':5 | invalid_field | depth",
                "'channel':'candles' | missing_field | interval",
                "'channel':'candles','interval':'1M' | invalid_field | interval",
                "'channel':'ticker','after_sequence':3 | invalid_field | after_sequence"
            })
    void shouldNameTheInvalidField(String fields, String code, String field) {
        subscribe(fields).expectMessage("{'type':'refused','code':'" + code + "','field':'" + field + "'}");
    }

    private JsonClient subscribe(String... requestFields) {
        JsonClient client = venue.connectClient(Role.FEED, 1);
        for (String fields : requestFields) {
            client.sendText("{'type':'subscribe','symbol':'BTC-USD'," + fields + "}");
        }
        return client;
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

    private static BigDecimal readField(String trade, int index) {
        return new BigDecimal(trade.replace("\"", "").split(" ", -1)[index]);
    }

    private static String summarizeTrades(Collection<String> trades) {
        List<BigDecimal> prices =
                trades.stream().map(trade -> readField(trade, 1)).toList();
        BigDecimal volume = BigDecimal.ZERO;
        BigDecimal quoteVolume = BigDecimal.ZERO;
        for (String trade : trades) {
            volume = volume.add(readField(trade, 2));
            quoteVolume = quoteVolume.add(readField(trade, 1).multiply(readField(trade, 2)));
        }
        return List.of(
                        prices.get(0),
                        Collections.max(prices),
                        Collections.min(prices),
                        prices.get(prices.size() - 1),
                        volume,
                        quoteVolume,
                        BigDecimal.valueOf(prices.size()))
                .toString();
    }

    private static String formatCandle(JsonNode candle) {
        return List.of("open", "high", "low", "close", "volume", "quote_volume", "trade_count").stream()
                .map(name -> new BigDecimal(candle.required(name).asText()))
                .toList()
                .toString();
    }
}
