package io.beacon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.StreamOutcomesEncoder;
import io.beacon.protocol.codec.SubscribeDropCopyDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesDecoder;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutcomeSubscriberTest {
    private static final int PAIR_ID = 3;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ScriptedServer first = new ScriptedServer(world, "feed-0");
    private final ScriptedServer second = new ScriptedServer(world, "feed-1");
    private final List<String> outcomes = new ArrayList<>();
    private final List<String> unservedCauses = new ArrayList<>();
    private OutcomeSubscriber subscriber;

    @BeforeEach
    void subscribeFromSequenceFive() {
        world.startProcess("client", environment -> {
            subscriber = new OutcomeSubscriber(
                    new ClientContext(environment, ClientSettings.createDefault()),
                    List.of(first.address, second.address),
                    "key",
                    PAIR_ID,
                    5,
                    new OutcomeSubscriber.Listener() {
                        @Override
                        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
                            outcomes.add(outcome.sequence() + "@" + partitionId + "/" + epoch);
                        }

                        @Override
                        public void onUnserved(String cause) {
                            unservedCauses.add(cause);
                        }
                    });
            subscriber.start();
        });
        assertThat(awaitSubscription(first)).isEqualTo(5);
    }

    @Test
    void shouldContinueOnTheNextFeedAfterAFailure() {
        sendOutcomes(first, 1, 10, 5, 6);
        first.process.kill();
        assertThat(awaitSubscription(second)).isEqualTo(7);
        sendOutcomes(second, 2, 11, 7);
        assertThat(outcomes).containsExactly("5@1/10", "6@1/10", "7@2/11");
    }

    @Test
    void shouldDeliverNothingAfterAGap() {
        sendOutcomes(first, 1, 10, 5, 7, 8);
        assertThat(outcomes).containsExactly("5@1/10");
        assertThat(awaitSubscription(second)).isEqualTo(6);
    }

    @Test
    void shouldLeaveASilentFeedOnlyIfAnOutcomeIsKnownToExist() {
        world.runFor(TimeUnit.SECONDS.toNanos(30));
        assertThat(second.frames).isEmpty();
        subscriber.requireSequence(5);
        assertThat(awaitSubscription(second)).isEqualTo(5);
    }

    @Test
    void shouldNotReportAnIdlePairAsUnservedIfItsFeedsRestartInTurn() {
        endConnectionsInTurn(ScriptedServer::closeConnection);

        assertThat(unservedCauses).isEmpty();
    }

    @Test
    void shouldReportAPairAsUnservedIfEachFeedRefusesItAfterItsHeartbeats() {
        endConnectionsInTurn(feed -> feed.sendDisconnect(DisconnectReason.UNAVAILABLE, true));

        assertThat(unservedCauses).hasSize(1);
    }

    private void endConnectionsInTurn(Consumer<ScriptedServer> endConnection) {
        for (ScriptedServer feed : List.of(first, second, first)) {
            world.runFor(TimeUnit.SECONDS.toNanos(6));
            endConnection.accept(feed);
            assertThat(awaitSubscription(feed == first ? second : first)).isEqualTo(5);
        }
    }

    @Test
    void shouldIncludeAFeedsPauseInTheAgeOfADropCopyRequest() {
        second.process.pause();
        startDropCopy(0);
        world.runFor(TimeUnit.MILLISECONDS.toNanos(800));
        second.process.resume();

        second.awaitMessage(new FeedLoginDecoder(), 100);
        assertThat(second.awaitMessage(new SubscribeDropCopyDecoder(), 100).ageMillis())
                .isBetween(800, 810);
    }

    @Test
    void shouldSendOneHeartbeatBeforeADropCopyRequestOnASlowNetwork() {
        long latencyNanos = TimeUnit.MILLISECONDS.toNanos(150);
        world.getNetwork().setLatencyNanos(latencyNanos, latencyNanos);
        startDropCopy(0);

        second.awaitMessage(new FeedLoginDecoder(), 1_000);
        second.awaitMessage(new SubscribeDropCopyDecoder(), 1_000);

        assertThat(second.heartbeatCount).isOne();
    }

    @Test
    void shouldSendOneDropCopyRequest() {
        startDropCopy(1);

        second.awaitMessage(new FeedLoginDecoder(), 100);
        second.awaitMessage(new SubscribeDropCopyDecoder(), 100);
        world.runFor(TimeUnit.MILLISECONDS.toNanos(100));

        assertThat(second.frames).isEmpty();
    }

    private void startDropCopy(long firstSequence) {
        world.startProcess("drop-copy", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(second.address),
                        "key",
                        PAIR_ID,
                        firstSequence,
                        true,
                        (pairId, partitionId, epoch, outcome) -> {})
                .start());
    }

    private static long awaitSubscription(ScriptedServer feed) {
        assertThat(feed.awaitMessage(new FeedLoginDecoder(), 11_000).apiKey()).isEqualTo("key");
        return feed.awaitMessage(new SubscribeOutcomesDecoder(), 100).firstSequence();
    }

    private static void sendOutcomes(ScriptedServer feed, int partitionId, long epoch, long... sequences) {
        feed.sendMessage(new StreamOutcomesEncoder(), batch -> {
            StreamOutcomesEncoder.OutcomesEncoder group =
                    batch.pairId(PAIR_ID).partitionId(partitionId).epoch(epoch).outcomesCount(sequences.length);
            for (long sequence : sequences) {
                group.next().outcome().sequence(sequence).filledQuantity(0);
            }
        });
    }
}
