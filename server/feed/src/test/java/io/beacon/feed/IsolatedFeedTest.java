package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed that is cut off may have missed a revocation or an accepted loss. */
class IsolatedFeedTest {
    private final FeedFixture fixture = new FeedFixture(1);

    @BeforeEach
    void storeOutcomes() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.assertServesFrom(1);
    }

    @Test
    void shouldNotStartASubscriptionWithoutAnOwnerOrLeader() {
        cutFeedFrom("partition");

        TestConnection subscriber = subscribeFromStart();
        fixture.runMillis(3000);

        assertRefused(subscriber);
    }

    @Test
    void shouldEndASubscriptionThatOnlyTheJournalSupplies() {
        TestConnection subscriber = subscribeFromStart();
        fixture.runMillis(100);
        assertThat(subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)).isNotEmpty();
        cutFeedFrom("partition");
        fixture.runMillis(2600);
        int expectedFrameCount =
                subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID).size();

        fixture.addEntries(100);
        fixture.runMillis(3000);

        assertThat(subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)).hasSize(expectedFrameCount);
        assertThat(subscriber.closed).isTrue();
    }

    @Test
    void shouldServeFromTheJournalWhileTheLeaderConfirmsTheKeys() {
        fixture.startLeader();
        cutFeedFrom("partition");
        fixture.runMillis(5000);
        fixture.addEntries(100);

        fixture.assertServesFrom(1);
    }

    @Test
    void shouldNotServeStoredOutcomesWithoutTheOwnerAndTheJournal() {
        fixture.startLeader();
        cutFeedFrom("partition", "journal-0", "journal-1", "journal-2");
        fixture.runMillis(3000);

        TestConnection subscriber = subscribeFromStart();
        fixture.runMillis(3000);

        assertRefused(subscriber);
    }

    /** The leader has not committed a restore's suspension of logins yet, or has a catalog that the feed lacks. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3})
    void shouldNotServeUnlessTheLeaderConfirmsTheFeedsCatalog(long confirmedVersion) {
        fixture.startLeader(confirmedVersion);
        cutFeedFrom("partition");
        fixture.runMillis(1000);

        TestConnection subscriber = subscribeFromStart();
        fixture.runMillis(3000);

        assertRefused(subscriber);
    }

    private static void assertRefused(TestConnection subscriber) {
        assertThat(subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(subscriber.getFrames(DisconnectDecoder.TEMPLATE_ID))
                .map(frame ->
                        Messages.wrapMessage(new DisconnectDecoder(), frame, 0).retryable())
                .containsExactly(BooleanType.TRUE);
    }

    private void cutFeedFrom(String... hosts) {
        for (String host : hosts) {
            fixture.world.getNetwork().cut(host, FeedFixture.FEED.host());
        }
    }

    private TestConnection subscribeFromStart() {
        TestConnection subscriber =
                new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT);
        subscriber.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(FeedFixture.PRIVILEGED_KEY));
        subscriber.sendMessage(new SubscribeOutcomesEncoder(), request -> request.pairId(FeedFixture.PAIR.pairId())
                .firstSequence(1)
                .previousTimestampNanos(0));
        return subscriber;
    }
}
