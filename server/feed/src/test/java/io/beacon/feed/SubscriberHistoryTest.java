package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeDropCopyEncoder;
import io.beacon.runtime.ConnectionKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A drop copy reconnects from its last DropCopyPosition. It started at sequence 1, or at the end of an idle pair. */
class SubscriberHistoryTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void shouldContinueADropCopyOnARestartedFeed(long firstSequence) {
        FeedFixture fixture = startCluster(0, 100);
        DropCopyPositionDecoder position = readLastPosition(subscribeToDropCopy(fixture, firstSequence, 0));
        fixture.feedProcess.kill();
        fixture.addEntries(100);
        fixture.startFeed();

        TestConnection subscriber =
                subscribeToDropCopy(fixture, position.nextSequence(), position.previousTimestampNanos());

        assertThat(subscriber.getFrames(DisconnectDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(readLastPosition(subscriber).nextSequence()).isEqualTo(fixture.partition.outcomes.size() + 1L);
    }

    @ParameterizedTest
    @CsvSource({"0, 200", "1, 200", "0, 10", "1, 10"})
    void shouldEndADropCopyWhosePositionIsFromAnotherHistory(long firstSequence, int newEntryCount) {
        DropCopyPositionDecoder position =
                readLastPosition(subscribeToDropCopy(startCluster(0, 100), firstSequence, 0));

        TestConnection subscriber = subscribeToDropCopy(
                startCluster(5000, newEntryCount), position.nextSequence(), position.previousTimestampNanos());

        assertThat(subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(readRetryableFlags(subscriber)).containsExactly(BooleanType.FALSE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNeedATimestampAfterAnAcceptedLoss(boolean ownerIsCutOff) {
        FeedFixture fixture = startCluster(0, 100);
        fixture.startLeader();
        if (ownerIsCutOff) {
            fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        }
        assertThat(readRetryableFlags(subscribeToDropCopy(fixture, 50, 0))).isEmpty();
        fixture.partition.recordAcceptedLoss();
        fixture.startEpoch();
        fixture.addEntries(100);
        DropCopyPositionDecoder position = readLastPosition(subscribeToDropCopy(fixture, 1, 0));

        TestConnection withoutTimestamp = subscribeToDropCopy(fixture, 50, 0);
        TestConnection withTimestamp =
                subscribeToDropCopy(fixture, position.nextSequence(), position.previousTimestampNanos());

        assertThat(withoutTimestamp.getFrames(StreamOutcomesDecoder.TEMPLATE_ID))
                .isEmpty();
        assertThat(readRetryableFlags(withoutTimestamp)).containsExactly(BooleanType.FALSE);
        assertThat(readRetryableFlags(withTimestamp)).isEmpty();
    }

    /** Another feed may be ahead of the owner, by following the journal, or of this one, after a move to a slower clock. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLetASubscriberRetryIfItsPositionMayStillArrive(boolean ownerIsCutOff) {
        FeedFixture fixture = startCluster(0, 100);
        if (ownerIsCutOff) {
            fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        } else {
            fixture.partition.setUnappliedEntryCount(2);
        }

        TestConnection subscriber = subscribeToDropCopy(
                fixture,
                fixture.partition.outcomes.size() + 2L,
                ownerIsCutOff ? 1 : fixture.feedProcess.getEnvironment().getEpochNanos());

        assertThat(readRetryableFlags(subscriber)).containsExactly(BooleanType.TRUE);
    }

    @Test
    void shouldEndADropCopyBeyondTheEndWhoseTimestampIsFromAFasterClock() {
        FeedFixture fixture = startCluster(0, 100);

        TestConnection subscriber = subscribeToDropCopy(
                fixture,
                fixture.partition.outcomes.size() + 2L,
                fixture.feedProcess.getEnvironment().getEpochNanos() + TimeUnit.HOURS.toNanos(1));

        assertThat(readRetryableFlags(subscriber)).containsExactly(BooleanType.FALSE);
    }

    private static List<BooleanType> readRetryableFlags(TestConnection subscriber) {
        return subscriber.getFrames(DisconnectDecoder.TEMPLATE_ID).stream()
                .map(frame ->
                        Messages.wrapMessage(new DisconnectDecoder(), frame, 0).retryable())
                .toList();
    }

    private static FeedFixture startCluster(long idleMillis, int entryCount) {
        FeedFixture fixture = new FeedFixture(1);
        fixture.stampsEntries = true;
        fixture.startFeed();
        fixture.runMillis(idleMillis);
        fixture.addEntries(entryCount);
        fixture.runMillis(300);
        return fixture;
    }

    private static TestConnection subscribeToDropCopy(
            FeedFixture fixture, long firstSequence, long previousTimestampNanos) {
        TestConnection subscriber =
                new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT);
        subscriber.sendMessage(
                new FeedLoginEncoder(),
                login -> login.apiKey(FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(78, 1, false, true))));
        subscriber.sendMessage(new SubscribeDropCopyEncoder(), request -> request.pairId(FeedFixture.PAIR.pairId())
                .firstSequence(firstSequence)
                .ageMillis(0)
                .previousTimestampNanos(previousTimestampNanos));
        fixture.runMillis(3500);
        return subscriber;
    }

    private static DropCopyPositionDecoder readLastPosition(TestConnection subscriber) {
        List<? extends DirectBuffer> frames = subscriber.getFrames(DropCopyPositionDecoder.TEMPLATE_ID);
        return Messages.wrapMessage(new DropCopyPositionDecoder(), frames.get(frames.size() - 1), 0);
    }
}
