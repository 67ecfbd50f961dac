package io.beacon.feed;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.SubscribeDropCopyEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DropCopyStartTest {
    private final FeedFixture fixture = new FeedFixture(1);
    private final List<Long> reportedSequences = new ArrayList<>();

    @BeforeEach
    void stampEntries() {
        fixture.stampsEntries = true;
    }

    @Test
    void shouldStartAtEndOfStreamThatIsBeingVerified() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(300);
        fixture.feedProcess.pause();
        fixture.runMillis(600);
        fixture.journals.forEach(SimulatedProcess::pause);
        fixture.feedProcess.resume();

        fixture.world.startProcess(
                "drop-copy",
                environment -> environment.connect(
                        FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT, new Subscriber()));
        fixture.runMillis(300);
        fixture.journals.forEach(SimulatedProcess::resume);
        fixture.runMillis(500);

        assertThat(reportedSequences).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    @Test
    void shouldNotReplayTheDowntimeOfARestartedFeed() {
        fixture.addEntries(1000);
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.startFeed();

        TestConnection subscriber = subscribeFromNow(0);
        fixture.world.getNetwork().healAll();
        fixture.runMillis(2000);

        assertThat(readPositions(subscriber)).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    @Test
    void shouldStartWhereTheStreamEndedAtTheFirstRequest() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(500);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.addEntries(100);
        fixture.runMillis(1000);

        TestConnection subscriber = subscribeFromNow(1200);
        fixture.runMillis(50);

        assertThat(readPositions(subscriber)).startsWith(expectedSequence);
    }

    @Test
    void shouldNotSkipTheOutcomesOfAWaitForTheOwner() {
        assertThat(countSkippedOutcomes()).isZero();
    }

    @Test
    void shouldNotSkipOutcomesIfTheFeedsClockIsAhead() {
        fixture.world.getHost(FeedFixture.FEED.host()).setClockSkewNanos(TimeUnit.SECONDS.toNanos(20));
        long skippedCount = countSkippedOutcomes();
        checkPromise(skippedCount == 0, "skippedCount=" + skippedCount);
    }

    @Test
    void shouldNotSkipOutcomesIfARequestWithoutAnAgeIsDelayed() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(500);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.world.startProcess(
                "drop-copy",
                environment -> environment.connect(
                        FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT, new Subscriber()));
        fixture.world
                .getNetwork()
                .setLinkDelayNanos("drop-copy", FeedFixture.FEED.host(), TimeUnit.MILLISECONDS.toNanos(300));
        fixture.runMillis(100);
        fixture.addEntries(100);

        fixture.runMillis(1000);

        checkPromise(reportedSequences.get(0) <= expectedSequence, "reportedSequences=" + reportedSequences);
    }

    @Test
    void shouldNotReplayOutcomesIfTheFeedsClockIsBehind() {
        fixture.world.getHost(FeedFixture.FEED.host()).setClockSkewNanos(TimeUnit.SECONDS.toNanos(-20));

        assertThat(countSkippedOutcomes()).isZero();
    }

    @Test
    void shouldNotReplayTheOutcomesThatALaggingFeedLacks() {
        fixture.startFeed();
        fixture.runMillis(500);
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.addEntries(100);
        fixture.runMillis(300);

        TestConnection subscriber = subscribeFromNow(0);
        fixture.runMillis(100);
        fixture.world.getNetwork().healAll();
        fixture.runMillis(1000);

        assertThat(readPositions(subscriber)).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    @Test
    void shouldNotSkipTheOutcomesOfAnEarlierOwnerWithASlowerClock() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(1000);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.addEntries(100);
        fixture.world.getHost("partition").setClockSkewNanos(TimeUnit.SECONDS.toNanos(20));
        fixture.startEpoch();

        TestConnection subscriber = subscribeFromNow(500);
        fixture.runMillis(50);

        assertThat(readPositions(subscriber)).startsWith(expectedSequence);
    }

    @Test
    void shouldStartAtTheJournalsEndWithoutAnOwner() {
        fixture.startLeader();
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.runMillis(3000);

        TestConnection subscriber = subscribeFromNow(0);
        fixture.runMillis(2400);

        assertThat(readPositions(subscriber)).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    @Test
    void shouldStartOnATradingPairWhoseOwnerIsUnreachable() {
        fixture.startLeader();
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.runMillis(3000);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;

        TestConnection subscriber = subscribeFromNow(0);
        for (int index = 0; index < 40; index++) {
            fixture.runMillis(20);
            fixture.addEntries(2);
        }

        assertThat(readPositions(subscriber)).startsWith(expectedSequence);
    }

    @Test
    void shouldNotSkipOutcomesIfTheRequestIsDelayedAfterItsHeartbeat() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(500);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        TestConnection subscriber =
                new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT);
        subscriber.sendMessage(new HeartbeatEncoder(), heartbeat -> {});
        fixture.runMillis(10);
        fixture.addEntries(100);
        fixture.runMillis(300);

        subscribeFromNow(subscriber, 1);
        fixture.runMillis(50);

        assertThat(readPositions(subscriber)).startsWith(expectedSequence);
    }

    @Test
    void shouldNotSkipAFeedsPauseForARequestWithoutAnAge() {
        fixture.startFeed();
        fixture.runMillis(300);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.feedProcess.pause();
        fixture.world.startProcess(
                "drop-copy",
                environment -> environment.connect(
                        FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT, new Subscriber()));
        fixture.runMillis(100);
        fixture.addEntries(100);
        fixture.runMillis(200);

        fixture.feedProcess.resume();
        fixture.runMillis(500);

        checkPromise(reportedSequences.get(0) <= expectedSequence, "reportedSequences=" + reportedSequences);
    }

    @Test
    void shouldNotReplayAPauseThatEndedBeforeTheRequest() {
        fixture.startFeed();
        fixture.feedProcess.pause();
        fixture.addEntries(100);
        fixture.runMillis(300);
        fixture.feedProcess.resume();
        fixture.runMillis(100);

        TestConnection subscriber = subscribeFromNow(0);
        fixture.runMillis(300);

        assertThat(readPositions(subscriber)).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    @Test
    void shouldKeepADropCopyThatOnlyReads() {
        fixture.startFeed();
        TestConnection subscriber = subscribeFromNow(0);

        for (int index = 0; index < 80; index++) {
            fixture.addSessionOutcome(1);
            fixture.runMillis(500);
        }

        assertThat(subscriber.closed).isFalse();
    }

    @Test
    void shouldNotRegeneratePerOutcomeToFindAStartThatIsNotStored() {
        fixture.addEntries(100);
        fixture.runMillis(2000);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.addEntries(3000);
        fixture.expireOwnerRetention();
        fixture.settings = FeedFixture.createSettings(4);
        fixture.startFeed();
        fixture.runMillis(1000);
        List<Integer> replayedPairIds = fixture.recordReplays();

        TestConnection subscriber = subscribeFromNow(2500);
        fixture.runMillis(2000);

        assertThat(readPositions(subscriber)).startsWith(expectedSequence);
        // The feed retains about 300 of the 3,000 entries' outcomes, and each replay refills its store.
        assertThat(replayedPairIds).hasSizeBetween(1, 15);
    }

    private long countSkippedOutcomes() {
        fixture.addEntries(100);
        long expectedSequence = fixture.partition.outcomes.size() + 1L;
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.startFeed();
        TestConnection subscriber = subscribeFromNow(0);
        fixture.runMillis(10);
        fixture.addEntries(100);
        fixture.world.getNetwork().healAll();
        fixture.runMillis(2000);
        return readPositions(subscriber).get(0) - expectedSequence;
    }

    private TestConnection subscribeFromNow(int ageMillis) {
        return subscribeFromNow(
                new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT), ageMillis);
    }

    private static TestConnection subscribeFromNow(TestConnection subscriber, int ageMillis) {
        subscriber.sendMessage(
                new FeedLoginEncoder(),
                login -> login.apiKey(FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(78, 1, false, true))));
        subscriber.sendMessage(new SubscribeDropCopyEncoder(), request -> request.pairId(FeedFixture.PAIR.pairId())
                .firstSequence(0)
                .ageMillis(ageMillis));
        return subscriber;
    }

    private static List<Long> readPositions(TestConnection subscriber) {
        return subscriber.getFrames(DropCopyPositionDecoder.TEMPLATE_ID).stream()
                .map(frame -> Messages.wrapMessage(new DropCopyPositionDecoder(), frame, 0)
                        .nextSequence())
                .toList();
    }

    private final class Subscriber implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new FeedLoginEncoder())
                    .apiKey(FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(78, 1, false, true)));
            connection.send(message.getBuffer(), message.getLength());
            message.beginMessage(new SubscribeDropCopyEncoder())
                    .pairId(FeedFixture.PAIR.pairId())
                    .firstSequence(0)
                    .ageMillis(0);
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == DropCopyPositionDecoder.TEMPLATE_ID) {
                reportedSequences.add(Messages.wrapMessage(new DropCopyPositionDecoder(), buffer, offset)
                        .nextSequence());
            }
        }
    }
}
