package io.beacon.websocket;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketDataLossTest {
    @Test
    void shouldNotServeBookOfEntriesThatTheJournalLost() {
        SimulatedVenue venue = new SimulatedVenue(1);
        loseSecondBid(venue, feed -> {});
        placeBid(venue, 3, "300.00");

        MarketView laterView = new MarketView(venue, 1);
        laterView.waitUntilComplete();
        assertThat(laterView.updateLevels()).containsOnlyKeys("buy 100.00", "buy 300.00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"book", "trades"})
    void shouldNotResumeBeyondTheEndOfTheLog(String channel) {
        SimulatedVenue venue = new SimulatedVenue(1);
        placeBid(venue, 1, "100.00");

        assertThat(isResumed(venue, channel, 1_000)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotResumeAtALostSequenceThatWasReused(boolean restartsFeeds) {
        SimulatedVenue venue = new SimulatedVenue(1);
        MarketView lost = loseSecondBid(venue, feed -> {
            if (restartsFeeds) {
                venue.getProcess(Role.FEED, feed.index()).kill();
                venue.startMember(feed);
            }
        });
        MarketView current = placeLaterBids(venue);

        assertThat(isResumed(venue, "book", lost.getBookSequence())).isFalse();
        assertThat(isResumed(venue, "book", lost.getBookSequence(), lost.historyId))
                .isFalse();
        assertThat(isResumed(venue, "book", current.getBookSequence(), lost.historyId))
                .isFalse();
        assertThat(isResumed(venue, "book", current.getBookSequence(), current.historyId))
                .isTrue();
    }

    /** The session's cursor is its last outcome, or has missed reports after it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResumeASessionOnlyWithTheTimestampOfTheCurrentHistory(boolean missesReports) {
        SimulatedVenue venue = new SimulatedVenue(1);
        loseSecondBid(venue, feed -> {});
        JsonNode ack = placeBid(venue, 2, "300.00");
        if (missesReports) {
            JsonClient seller = venue.logIn(3);
            seller.sendOrder("BTC-USD", "sell", 1, "300.00", "1");
            seller.expectMessage("{'type':'accepted'}");
        }
        long timestampNanos = ack.required("timestamp_nanos").asLong();

        resumeSession(venue, 2, ack, 0).expectDisconnect("protocol_error", false);
        resumeSession(venue, 2, ack, timestampNanos - 1).expectDisconnect("protocol_error", false);
        JsonClient resumed = resumeSession(venue, 2, ack, timestampNanos);

        if (missesReports) {
            resumed.expectMessage("{'type':'fill'}");
        }
        resumed.expectMessage("{'type':'login_accepted'}");
    }

    @Test
    void shouldNeedAnIdentifierAfterARestoreExceptForASessionsOlderCursor() throws IOException {
        SimulatedVenue venue = new SimulatedVenue(1);
        JsonNode earlierAck = placeBid(venue, 1, "100.00");
        for (Member journal : venue.catalog.getMembers(Role.JOURNAL)) {
            venue.getProcess(Role.JOURNAL, journal.index()).kill();
            venue.world
                    .getHost(journal.host())
                    .getDisk()
                    .openDisk()
                    .openFile("journal/wal/restored")
                    .close();
            venue.startMember(journal);
        }
        for (Member partition : venue.catalog.getMembers(Role.PARTITION)) {
            venue.getProcess(Role.PARTITION, partition.index()).kill();
            venue.startMember(partition);
        }
        confirmAccess(venue);
        JsonNode laterAck = placeBid(venue, 2, "200.00");
        MarketView view = placeLaterBids(venue);

        resumeSession(venue, 1, earlierAck, 0).expectMessage("{'type':'login_accepted'}");
        resumeSession(venue, 2, laterAck, 0).expectDisconnect("protocol_error", false);
        assertThat(isResumed(venue, "trades", earlierAck.required("sequence").asLong()))
                .isFalse();
        assertThat(isResumed(venue, "trades", view.getBookSequence())).isFalse();
        assertThat(isResumed(venue, "trades", view.getBookSequence(), view.historyId))
                .isTrue();
    }

    @Test
    void shouldNotResumeAtAReusedSequenceOnAnEmptiedFeed() {
        SimulatedVenue venue = new SimulatedVenue(1);
        long lostSequence = loseSecondBid(venue, feed -> {
                    venue.getProcess(Role.FEED, feed.index()).kill();
                    venue.world.getHost(feed.host()).getDisk().wipe();
                    venue.startMember(feed);
                })
                .getBookSequence();
        placeLaterBids(venue);

        checkPromise(!isResumed(venue, "book", lostSequence), "resumed after lostSequence=" + lostSequence);
    }

    /** In the feed's copy from before a restore, the pairId of BTC-USD belongs to LOST-USD. */
    @Test
    void shouldNotServeABookUnderTheSymbolOfADivergedCatalog() {
        SimulatedVenue venue = new SimulatedVenue(1);
        placeBid(venue, 1, "100.00");
        Member partition = venue.getMember(Role.PARTITION, 0);
        Member feed = venue.getMember(Role.FEED, 1);
        venue.getProcess(Role.FEED, 1).kill();
        venue.startMember(feed);
        venue.runForMillis(3000);
        venue.changeMarketDataCatalog(1, current -> current.withVersion(current.version() - 1)
                .withPairs(List.of(
                        PairDefinition.createDefault(SimulatedVenue.BTC_PAIR_ID, "LOST-USD", 0, partition.index()))));

        JsonClient client = venue.connectClient(Role.FEED, 1);
        client.sendText("{'type':'subscribe','symbol':'LOST-USD','channel':'book'}");

        client.expectMessage("{'type':'refused','code':'unavailable'}");
    }

    /** The feed retains the updates, because it has a subscriber. */
    private static MarketView placeLaterBids(SimulatedVenue venue) {
        MarketView view = new MarketView(venue, 1);
        view.waitUntilComplete();
        for (int sessionId = 3; sessionId < 10; sessionId++) {
            placeBid(venue, sessionId, "300.00");
        }
        venue.runForMillis(100);
        assertThat(view.updateLevels()).containsKey("buy 300.00");
        return view;
    }

    private static boolean isResumed(SimulatedVenue venue, String channel, long afterSequence) {
        return isResumed(venue, channel, afterSequence, null);
    }

    private static boolean isResumed(SimulatedVenue venue, String channel, long afterSequence, String historyId) {
        JsonClient client = venue.connectClient(Role.FEED, 1);
        client.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'" + channel + "','after_sequence':"
                + afterSequence + (historyId == null ? "" : ",'history_id':'" + historyId + "'") + "}");
        return client.expectMessage("{'type':'subscribed'}").required("resumed").booleanValue();
    }

    /** Returns the view of a subscriber that saw the lost bid. feedFault runs for each feed before the loss is accepted. */
    private static MarketView loseSecondBid(SimulatedVenue venue, Consumer<Member> feedFault) {
        List<Member> journals = venue.catalog.getMembers(Role.JOURNAL);
        placeBid(venue, 1, "100.00");
        List<SimulatedDisk.Image> images = journals.stream()
                .map(member -> venue.world.getHost(member.host()).getDisk().copyImage())
                .toList();
        placeBid(venue, 2, "200.00");
        MarketView view = new MarketView(venue, 1);
        view.waitUntilComplete();
        assertThat(view.updateLevels()).containsOnlyKeys("buy 100.00", "buy 200.00");

        for (Member journal : journals) {
            venue.getProcess(Role.JOURNAL, journal.index()).kill();
            venue.world.getHost(journal.host()).getDisk().restoreImage(images.get(journal.index()));
        }
        journals.forEach(venue::startMember);
        view.client.expectMessage("{'code':'unavailable'}");
        venue.runForMillis(3000);
        venue.catalog.getMembers(Role.FEED).forEach(feedFault);
        venue.runForMillis(3000);
        var unused = venue.callAdmin(AdminService::acceptJournalLoss);
        confirmAccess(venue);
        return view;
    }

    private static void confirmAccess(SimulatedVenue venue) {
        venue.waitUntil(() -> venue.callAdmin(AdminService::getStatus).problems().stream()
                .anyMatch(problem -> problem.contains("beacon access confirm")));
        var unused = venue.callAdmin(AdminService::confirmAccess);
        venue.waitUntil(() -> venue.callAdmin(admin -> admin.getStatus().ready()));
    }

    /** Resumes the session's first login from ack. A timestampNanos of 0 is omitted. */
    private static JsonClient resumeSession(SimulatedVenue venue, int sessionId, JsonNode ack, long timestampNanos) {
        JsonClient client = venue.connectClient(Role.GATEWAY, 0);
        client.sendText("{'type':'login','api_key':'" + venue.createKey(sessionId)
                + "','previous_generation':1,'cursors':{'BTC-USD':" + ack.required("sequence") + "}"
                + (timestampNanos == 0 ? "" : ",'cursor_timestamps':{'BTC-USD':'" + timestampNanos + "'}") + "}");
        return client;
    }

    private static JsonNode placeBid(SimulatedVenue venue, int sessionId, String price) {
        JsonClient client = venue.logIn(sessionId);
        client.sendOrder("BTC-USD", "buy", 1, price, "1");
        return client.expectMessage("{'type':'accepted'}");
    }
}
