package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubscriptionLimitTest {
    private static final String SUBSCRIBE = "{'type':'subscribe','symbol':'BTC-USD','channel':'%s'}";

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
}
