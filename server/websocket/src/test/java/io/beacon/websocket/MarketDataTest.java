package io.beacon.websocket;

import static io.beacon.websocket.SimulatedVenue.BTC_PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketDataTest {
    private static final String SUBSCRIBE = "{'type':'subscribe','symbol':'BTC-USD','channel':'book'}";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void shouldRebuildTheMatchersBookAcrossMigrationsAndFeedChanges(long seed) {
        SimulatedVenue venue = new SimulatedVenue(seed);
        RandomTraders traders = new RandomTraders(venue, seed);
        MarketView staying = new MarketView(venue, 1);
        MarketView moving = new MarketView(venue, 2);
        staying.waitUntilComplete();
        moving.waitUntilComplete();

        for (int round = 1; round <= 4; round++) {
            traders.sendCommands(300);
            long migrationId = venue.startMigration(BTC_PAIR_ID, round % 2);
            traders.sendCommands(300);
            moving.updateLevels();
            traders.sendCommands(50);
            moving.connectToFeed(2 - round % 2);
            MarketView joining = new MarketView(venue, 1 + round % 2);
            traders.sendCommands(300);
            venue.waitForMigration(migrationId);

            Map<String, BigDecimal> expected = traders.listMatcherLevels();
            assertThat(expected).isNotEmpty();
            assertThat(staying.updateLevels()).isEqualTo(expected);
            assertThat(moving.updateLevels()).isEqualTo(expected);
            assertThat(joining.updateLevels()).isEqualTo(expected);
        }

        assertThat(traders.tradesBySequence).hasSizeGreaterThan(100);
        assertThat(staying.tradesBySequence).isEqualTo(traders.tradesBySequence);
        assertThat(moving.tradesBySequence).isEqualTo(traders.tradesBySequence);
        assertThat(moving.resumeCount).isEqualTo(8);
        assertThat(moving.snapshotMessageCount).isEqualTo(1);
    }

    @Test
    void shouldServeTheBookFromACheckpointAfterDiskLossAndContinueAcrossAFailover() {
        SimulatedVenue venue = new SimulatedVenue(6);
        RandomTraders traders = new RandomTraders(venue, 6);
        MarketView view = new MarketView(venue, 1);
        view.waitUntilComplete();
        traders.sendCommands(3000);
        traders.addLevels(1500);
        for (int second = 0; second < 15; second++) { // A new owner delays its first checkpoint.
            traders.sendCommands(100);
            venue.runForMillis(1000);
        }
        Member feed = venue.getMember(Role.FEED, 1);
        venue.getProcess(Role.FEED, 1).kill();
        venue.world.getHost(feed.host()).getDisk().wipe();
        venue.startMember(feed);

        view.connectToFeed(1);
        traders.sendCommands(500);
        venue.getProcess(Role.PARTITION, 0).kill();
        traders.sendCommands(500);
        venue.runForMillis(3000);
        traders.sendCommands(500);

        Map<String, BigDecimal> expected = traders.listMatcherLevels();
        assertThat(view.updateLevels()).isEqualTo(expected);
        assertThat(view.resumeCount)
                .as("resumes from a sequence that precedes the checkpoint")
                .isZero();
    }

    @Test
    void shouldCompleteALargeSnapshotWhileTheBookChanges() {
        SimulatedVenue venue = new SimulatedVenue(7);
        RandomTraders traders = new RandomTraders(venue, 7);
        traders.addLevels(10_000);
        venue.world.getNetwork().setSocketBufferBytes(16 << 10);
        MarketView view = new MarketView(venue, 1);

        view.client.setReadPaused(true);
        venue.runForMillis(1000);
        traders.sendCommands(300);
        view.client.setReadPaused(false);
        view.waitUntilComplete();

        Map<String, BigDecimal> expected = traders.listMatcherLevels();
        assertThat(view.updateLevels()).hasSizeGreaterThan(5000).isEqualTo(expected);
        assertThat(view.snapshotMessageCount).isGreaterThan(10);
        assertThat(view.updatesDuringSnapshotCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 512})
    void shouldSendABacklogToAFastSubscriberInFewRoundsAtAnySendLimit(long sendLimitBytes) {
        int updateCount = 300;
        SimulatedVenue venue = new SimulatedVenue(1);
        JsonClient trader = venue.logIn(1);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText(SUBSCRIBE);
        JsonNode sequence = subscriber.expectMessage("{'type':'subscribed'}").required("sequence");
        for (int index = 1; index <= updateCount; index++) {
            trader.sendOrder("BTC-USD", "sell", index, "100", "1");
            venue.runForMillis(60);
        }
        subscriber.messages.clear();
        venue.world.getNetwork().setSendLimitBytes(sendLimitBytes);
        venue.getProcess(Role.FEED, 1).setRoundDelayNanos(1_000_000);

        subscriber.sendText(SUBSCRIBE.replace("}", ",'after_sequence':" + sequence + "}"));
        venue.runForMillis(10);

        subscriber.expectMessage("{'type':'subscribed','resumed':true}");
        assertThat(subscriber.messages.size()).isEqualTo(updateCount);
    }

    /** In the second case the feed still reaches one replica, which has been left behind. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEndSubscriptionsOfAFeedThatIsCutOffFromTheJournal(boolean withReplica) {
        SimulatedVenue venue = new SimulatedVenue(12);
        JsonClient trader = venue.logIn(1);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText(SUBSCRIBE);
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'snapshot'}");
        venue.runForMillis(5000);
        assertThat(subscriber.messages).isEmpty();

        venue.world.getNetwork().cut("feed-1", "journal-1");
        venue.world.getNetwork().cut("feed-1", "journal-2");
        venue.world.getNetwork().cut(withReplica ? "partition-0" : "feed-1", "journal-0");
        if (withReplica) { // It would otherwise copy the entry from its peers.
            venue.world.getNetwork().cut("journal-0", "journal-1");
            venue.world.getNetwork().cut("journal-0", "journal-2");
        }
        trader.sendOrder("BTC-USD", "sell", 1, "100", "1");
        venue.runForMillis(2200);
        assertThat(subscriber.messages).hasSize(1);
        subscriber.expectMessage("{'type':'refused','channel':'book','code':'unavailable','retryable':true}");
        subscriber.sendText(SUBSCRIBE);
        subscriber.expectMessage("{'type':'refused','code':'unavailable'}");

        venue.world.getNetwork().healAll();
        venue.runForMillis(3000);
        subscriber.sendText(SUBSCRIBE);
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'snapshot','asks':[['100.00','1.00000000']]}");
    }

    /** The second case has too many levels for one update. */
    @ParameterizedTest
    @ValueSource(ints = {700, 3000})
    void shouldRemoveMassCancelledOrdersInOneStep(int levelCount) {
        SimulatedVenue venue = new SimulatedVenue(13);
        venue.logIn(2).sendOrder("BTC-USD", "sell", 1, "100", "2");
        JsonClient trader = venue.logIn(1);
        for (int index = 0; index < 5000; index++) {
            trader.sendOrder("BTC-USD", "sell", index + 1, Integer.toString(100 + index % levelCount), "1");
            venue.runForMillis(index % 50 == 0 ? 10 : 0);
        }
        venue.runForMillis(500);
        MarketView view = new MarketView(venue, 1);
        MarketView resuming = new MarketView(venue, 2);
        view.waitUntilComplete();
        resuming.waitUntilComplete();
        assertThat(view.updateLevels()).hasSize(levelCount);

        trader.sendCommand("'type':'mass_cancel','symbol':'BTC-USD'");
        venue.runForMillis(1000);
        resuming.connectToFeed(1);
        venue.runForMillis(100);

        assertThat(view.client.messages)
                .filteredOn(message -> message.has("asks"))
                .hasSize(1);
        assertThat(view.updateLevels()).isEqualTo(Map.of("sell 100.00", new BigDecimal("2.00000000")));
        assertThat(resuming.updateLevels()).isEqualTo(view.updateLevels());
    }

    @Test
    void shouldPublishALevelTotalAbove64Bits() {
        SimulatedVenue venue = new SimulatedVenue(8);
        JsonClient trader = venue.logIn(1);
        for (int clientOrderId = 1; clientOrderId <= 3; clientOrderId++) {
            trader.sendOrder("WIDE-USD", "sell", clientOrderId, "0.05", String.valueOf(Long.MAX_VALUE));
            trader.expectMessage("{'type':'accepted'}");
        }
        venue.runForMillis(50);
        JsonClient subscriber = venue.connectClient(Role.FEED, 2);

        subscriber.sendText("{'type':'subscribe','symbol':'WIDE-USD','channel':'book'}");
        subscriber.expectMessage("{'type':'subscribed'}");
        subscriber.expectMessage("{'type':'snapshot','asks':[['0.05','27670116110564327421']]}");
        trader.sendCommand("'type':'cancel','symbol':'WIDE-USD','client_order_id':2");
        subscriber.expectMessage("{'type':'update','asks':[['0.05','18446744073709551614']]}");
    }

    @Test
    void shouldDisconnectOnlyTheSlowSubscriber() {
        SimulatedVenue venue = new SimulatedVenue(9, "{}", "{retained_bytes: 65536}");
        RandomTraders traders = new RandomTraders(venue, 9);
        venue.world.getNetwork().setSocketBufferBytes(16 << 10);
        MarketView fast = new MarketView(venue, 1);
        MarketView slow = new MarketView(venue, 1);
        fast.waitUntilComplete();
        slow.waitUntilComplete();

        slow.client.setReadPaused(true);
        traders.addLevels(6000);
        Map<String, BigDecimal> expected = traders.listMatcherLevels();
        slow.client.setReadPaused(false);

        assertThat(fast.updateLevels()).isEqualTo(expected);
        venue.waitUntil(() -> slow.client.closed);
        assertThat(slow.client.messages.removeLast().path("code").asText()).isEqualTo("slow_consumer");
        assertThat(slow.updateLevels()).hasSizeLessThan(expected.size());
        slow.connectToFeed(1);
        venue.runForMillis(500);
        assertThat(slow.updateLevels()).isEqualTo(expected);
    }

    @Test
    void shouldMaintainABookOnlyWhileItHasSubscribers() {
        SimulatedVenue venue = new SimulatedVenue(10, "{}", "{book_expiry_seconds: 1}");
        MarketDataServer server = venue.marketDataServers[1];
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        assertThat(server.getBookCount()).isZero();

        subscriber.sendText(SUBSCRIBE);
        subscriber.sendText(SUBSCRIBE);
        venue.runForMillis(15_000);
        assertThat(server.getBookCount()).isEqualTo(1);
        assertThat(subscriber.heartbeatCount).isGreaterThan(10);
        subscriber.messages.clear();
        subscriber.sendText(SUBSCRIBE.replace("subscribe", "unsubscribe"));
        subscriber.expectMessage("{'type':'unsubscribed'}");
        venue.runForMillis(3000);

        assertThat(server.getBookCount()).isZero();
        subscriber.expectDisconnect("idle_timeout", true);
    }

    @Test
    void shouldRefuseWhatIsBeyondItsPairsOrLimits() {
        SimulatedVenue venue = new SimulatedVenue(11, "{}", "{max_level_count: 10, max_subscriber_count: 1}");
        JsonClient otherFeed = venue.connectClient(Role.FEED, 0);
        otherFeed.sendText(SUBSCRIBE);
        otherFeed.sendText("{'type':'list_pairs'}");
        otherFeed.expectMessage("{'type':'refused','symbol':'BTC-USD','code':'pair_on_other_feed','retryable':true}");
        JsonNode pairs = otherFeed.expectMessage("{'type':'pairs'}");
        assertThat(pairs.findValuesAsText("symbol")).containsExactly("WIDE-USD");
        venue.connectClient(Role.FEED, 0).expectDisconnect("unavailable", true);

        new RandomTraders(venue, 11).addLevels(6);
        venue.runForMillis(100);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        subscriber.sendText(SUBSCRIBE);
        subscriber.expectMessage("{'type':'refused','channel':'book','code':'unavailable','retryable':true}");
    }
}
