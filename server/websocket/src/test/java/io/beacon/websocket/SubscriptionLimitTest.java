package io.beacon.websocket;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionLimitTest {
    private static final String SUBSCRIBE = "{'type':'subscribe','symbol':'BTC-USD','channel':'%s'}";

    /** A feed with 7% of a core stalls for up to 2 s on 400 subscriptions. */
    private static final int SUBSCRIPTION_COST_MILLIS = 5;

    @Test
    void shouldGrantOnlyFirstSubscriptionsUntilOthersEnd() {
        SimulatedVenue venue = new SimulatedVenue(1, "{}", "{max_subscription_count: 2}");
        List<JsonClient> clients = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            JsonClient client = venue.connectClient(Role.FEED, 1);
            client.sendText(SUBSCRIBE.formatted("trades"));
            client.expectMessage("{'type':'subscribed'}");
            clients.add(client);
        }
        JsonClient firstClient = clients.remove(0);

        firstClient.sendText(SUBSCRIBE.formatted("book"));
        firstClient.expectMessage("{'type':'refused','code':'unavailable','retryable':true}");
        clients.forEach(JsonClient::close);
        firstClient.sendText(SUBSCRIBE.formatted("book"));
        firstClient.expectMessage("{'type':'subscribed','channel':'book'}");
    }

    @Test
    void shouldSpreadTheLoadsOfManyBooksOverTime() {
        int bookCount = 400;
        long windowNanos = 1_000_000;
        SimulatedVenue venue = new SimulatedVenue(1);
        venue.addPairsToMarketData(1, 3 * bookCount);
        JsonClient client = venue.connectClient(Role.FEED, 1);
        Map<Long, Integer> requestCountsByWindow = new HashMap<>();
        venue.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == venue.getProcess(Role.FEED, 1)
                    && receiver != venue.clientProcess
                    && Messages.getTemplateId(buffer, offset) == ListCheckpointsDecoder.TEMPLATE_ID) {
                requestCountsByWindow.merge(venue.world.getMonotonicNanos() / windowNanos, 1, Integer::sum);
            }
        });
        MarketDataServer server = venue.marketDataServers[1];

        server.pairs.listPairs().stream()
                .filter(pair -> server.isPairServed(pair.definition()))
                .limit(bookCount)
                .forEach(pair ->
                        client.sendText("{'type':'subscribe','symbol':'" + pair.getSymbol() + "','channel':'trades'}"));

        for (int index = 0; index < bookCount; index++) {
            client.expectMessage("{'type':'subscribed'}");
        }
        assertThat(Collections.max(requestCountsByWindow.values())).isLessThan(50);
    }

    @Test
    void shouldKeepASubscriptionWhileASlowFeedReceivesManyAtOnce() {
        List<JsonNode> messages = subscribeInBatchesOnSlowFeed(400);

        checkPromise(
                messages.stream()
                        .noneMatch(message -> message.path("code").asText().equals("unavailable")),
                "messages=" + messages);
        assertThat(messages).isEmpty();
    }

    @Test
    void shouldKeepASubscriptionWhileASlowFeedReceivesManyInSmallBatches() {
        assertThat(subscribeInBatchesOnSlowFeed(20)).isEmpty();
    }

    /** With padding, the requests exceed the limit of the queue. */
    @ParameterizedTest
    @ValueSource(ints = {0, 900})
    void shouldHandleDeferredRequestsInOrderAndOnlyForOpenConnections(int paddingLength) {
        SimulatedVenue venue = new SimulatedVenue(1);
        venue.world.getNetwork().setSocketBufferBytes(4 << 20);
        venue.addPairsToMarketData(1, 300);
        JsonClient client = venue.connectClient(Role.FEED, 1);
        MarketDataServer server = venue.marketDataServers[1];
        List<String> symbols = server.pairs.listPairs().stream()
                .filter(pair -> server.isPairServed(pair.definition()))
                .limit(100)
                .map(DecimalPair::getSymbol)
                .toList();
        String request = "{'type':'%s','symbol':'%s','channel':'book'" + " ".repeat(paddingLength) + "}";
        int repeatCount = 25;

        for (String symbol : symbols) {
            client.sendText(request.formatted("subscribe", symbol));
            for (int count = 0; count < repeatCount; count++) {
                client.sendText(request.formatted("unsubscribe", symbol));
            }
        }
        client.sendText("{'type':'invalid'}");
        client.sendText(SUBSCRIBE.formatted("trades"));

        for (String symbol : symbols) {
            for (int count = 0; count < repeatCount; count++) {
                client.expectMessage("{'type':'unsubscribed','symbol':'" + symbol + "'}");
            }
        }
        assertThat(server.subscriptionCount).isZero();
        client.expectDisconnect("invalid_field", false);
    }

    @Test
    void shouldAcceptARequestBehindALongPairList() {
        SimulatedVenue venue = new SimulatedVenue(1);
        venue.world.getNetwork().setSocketBufferBytes(1 << 10);
        venue.addPairsToMarketData(1, 4000);
        JsonClient client = venue.connectClient(Role.FEED, 1);
        client.setReadPaused(true);
        for (int index = 0; index < 100; index++) {
            client.sendText("{'type':'heartbeat'}"); // The responses fill the socket buffer.
        }

        client.sendText("{'type':'list_pairs'}");
        venue.runForMillis(200);
        client.sendText(SUBSCRIBE.formatted("trades"));
        venue.runForMillis(200);

        assertThat(venue.marketDataServers[1].subscriptionCount).isEqualTo(1);
    }

    /**
     * Subscribes to 400 books, batchSize at a time, and returns the messages that an earlier subscriber receives meanwhile.
     * Simulated callbacks take no time, so the feed is paused for SUBSCRIPTION_COST_MILLIS per book that an event opens.
     */
    private static List<JsonNode> subscribeInBatchesOnSlowFeed(int batchSize) {
        int bookCount = 400;
        SimulatedVenue venue = new SimulatedVenue(1, "{}", "{max_staleness_millis: 500}");
        venue.addPairsToMarketData(1, 3 * bookCount);
        JsonClient earlierSubscriber = venue.connectClient(Role.FEED, 1);
        earlierSubscriber.sendText(SUBSCRIBE.formatted("trades"));
        earlierSubscriber.expectMessage("{'type':'subscribed'}");
        JsonClient client = venue.connectClient(Role.FEED, 1);
        SimulatedProcess feed = venue.getProcess(Role.FEED, 1);
        MarketDataServer server = venue.marketDataServers[1];
        List<DecimalPair> pairs = server.pairs.listPairs().stream()
                .filter(pair ->
                        pair.getPairId() != SimulatedVenue.BTC_PAIR_ID && server.isPairServed(pair.definition()))
                .toList();

        for (int endIndex = batchSize; endIndex <= bookCount; endIndex += batchSize) {
            for (DecimalPair pair : pairs.subList(endIndex - batchSize, endIndex)) {
                client.sendText("{'type':'subscribe','symbol':'" + pair.getSymbol() + "','channel':'book'}");
            }
            while (server.getBookCount() < 1 + endIndex) {
                int previousBookCount = server.getBookCount();
                assertThat(venue.world.runUntil(
                                () -> server.getBookCount() > previousBookCount, MILLISECONDS.toNanos(1000)))
                        .as("a book is opened after previousBookCount=%d", previousBookCount)
                        .isTrue();
                feed.pause();
                venue.runForMillis((long) SUBSCRIPTION_COST_MILLIS * (server.getBookCount() - previousBookCount));
                feed.resume();
            }
            venue.runForMillis(10);
        }
        venue.runForMillis(1000);
        return List.copyOf(earlierSubscriber.messages);
    }
}
