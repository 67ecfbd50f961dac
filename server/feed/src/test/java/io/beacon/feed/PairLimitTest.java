package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsEncoder;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscriber of a feed whose catalog has the maximum number of pairs, with the longest symbols. */
class PairLimitTest {
    private final FeedFixture fixture = new FeedFixture(1);
    private TestConnection subscriber;

    @BeforeEach
    void connectSubscriber() {
        List<PairDefinition> pairs = new ArrayList<>(List.of(FeedFixture.PAIR));
        for (int pairId = 2; pairId <= Catalog.MAX_PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "P%031d".formatted(pairId), 0, 0));
        }
        fixture.partition.ownsRegistry = true;
        fixture.settings = FeedSettings.createDefault();
        fixture.addEntries(5000);
        fixture.startFeed(FeedFixture.createCatalog(0, pairs, List.of()));
        subscriber = new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.SERVER);
        subscriber.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(FeedFixture.PRIVILEGED_KEY));
    }

    @Test
    void shouldAcceptAHeartbeatBehindQueuedOutcomesAndThePairList() {
        requestListsBehindOutcomes(1);

        assertThat(subscriber.closed).isFalse();
        assertThat(subscriber.getFrames(PairListDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(subscriber.getFrames(HeartbeatEncoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void shouldDisconnectASubscriberWithSeveralUnreadPairLists() {
        requestListsBehindOutcomes(3);

        assertThat(subscriber.closed).isTrue();
    }

    @Test
    void shouldAcceptOneSubscriptionPerPair() {
        IntStream.rangeClosed(1, Catalog.MAX_PAIR_COUNT).forEach(this::subscribeToPair);
        subscribeToPair(1); // A replacement does not count.
        fixture.runMillis(100);
        assertThat(subscriber.closed).isFalse();

        subscribeToPair(Catalog.MAX_PAIR_COUNT + 1);
        fixture.runMillis(100);
        assertThat(subscriber.closed).isTrue();
    }

    private void requestListsBehindOutcomes(int listCount) {
        subscriber.setReadPaused(true);
        subscribeToPair(1);
        fixture.runMillis(500);
        for (int index = 0; index < listCount; index++) {
            subscriber.sendMessage(new ListPairsEncoder(), request -> {});
        }
        fixture.runMillis(100);
        subscriber.sendMessage(new HeartbeatEncoder(), heartbeat -> {});
        fixture.runMillis(100);
        subscriber.setReadPaused(false);
        fixture.runMillis(200);
    }

    private void subscribeToPair(int pairId) {
        subscriber.sendMessage(
                new SubscribeOutcomesEncoder(),
                request -> request.pairId(pairId).firstSequence(1).previousTimestampNanos(0));
    }
}
