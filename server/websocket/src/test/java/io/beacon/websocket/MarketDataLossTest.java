package io.beacon.websocket;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        long lostSequence = loseSecondBid(venue, feed -> {
                    if (restartsFeeds) {
                        venue.getProcess(Role.FEED, feed.index()).kill();
                        venue.startMember(feed);
                    }
                })
                .getBookSequence();
        long newSequence = placeLaterBids(venue);

        assertThat(isResumed(venue, "book", lostSequence)).isFalse();
        assertThat(isResumed(venue, "book", newSequence)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a cursor does not name its history", withExceptions = BrokenPromiseException.class)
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

    /** Returns the book's sequence afterwards. The feed retains the updates, because it has a subscriber. */
    private static long placeLaterBids(SimulatedVenue venue) {
        MarketView view = new MarketView(venue, 1);
        view.waitUntilComplete();
        for (int sessionId = 3; sessionId < 10; sessionId++) {
            placeBid(venue, sessionId, "300.00");
        }
        venue.runForMillis(100);
        assertThat(view.updateLevels()).containsKey("buy 300.00");
        return view.getBookSequence();
    }

    private static boolean isResumed(SimulatedVenue venue, String channel, long afterSequence) {
        JsonClient client = venue.connectClient(Role.FEED, 1);
        client.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'" + channel + "','after_sequence':"
                + afterSequence + "}");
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
        venue.waitUntil(() -> venue.callAdmin(admin -> admin.getStatus().ready()));
        return view;
    }

    private static void placeBid(SimulatedVenue venue, int sessionId, String price) {
        JsonClient client = venue.logIn(sessionId);
        client.sendOrder("BTC-USD", "buy", 1, price, "1");
        client.expectMessage("{'type':'accepted'}");
    }
}
