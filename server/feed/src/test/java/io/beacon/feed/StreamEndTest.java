package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscriber that is told that it is complete up to a time has every outcome from before that time. */
class StreamEndTest {
    private record Completion(long monotonicNanos, long lastSequence) {}

    private final FeedFixture fixture = new FeedFixture(1);
    private final TreeMap<Long, Integer> outcomeCountsByNanos = new TreeMap<>();
    private final List<Completion> completions = new ArrayList<>();
    private Environment clientEnvironment;
    private OutcomeSubscriber subscriber;

    @BeforeEach
    void subscribe() {
        fixture.startFeed();
        fixture.world.startProcess("subscriber", environment -> {
            clientEnvironment = environment;
            subscriber = new OutcomeSubscriber(
                    new ClientContext(environment, ClientSettings.createDefault()),
                    List.of(FeedFixture.FEED.getClientAddress()),
                    FeedFixture.PRIVILEGED_KEY,
                    FeedFixture.PAIR.pairId(),
                    1,
                    new OutcomeSubscriber.Listener() {
                        @Override
                        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {}

                        @Override
                        public void onComplete(long monotonicNanos) {
                            completions.add(new Completion(monotonicNanos, subscriber.getNextSequence() - 1));
                        }
                    });
            subscriber.enableConfirmations();
            subscriber.start();
        });
        fixture.runMillis(500);
    }

    @Test
    void shouldConfirmAnIdleAndABusyPair() {
        fixture.runMillis(5000);
        verifyCurrent();

        addLoad(50, 20);

        verifyCurrent();
    }

    @Test
    void shouldNotConfirmOutcomesThatWaitForASlowSubscriber() {
        subscriber.setReadPaused(true);
        addLoad(40, 500);
        subscriber.setReadPaused(false);
        fixture.runMillis(3000);

        verifyCurrent();
    }

    @Test
    void shouldNotConfirmOutcomesThatTheFeedLacks() {
        fixture.runMillis(2000);
        fixture.world.getNetwork().cut("partition", FeedFixture.FEED.host());
        fixture.journals.forEach(journal -> journal.pause());
        fixture.runMillis(6000);
        assertThat(getLagMillis()).isGreaterThan(5900);

        fixture.journals.forEach(journal -> journal.resume());
        addLoad(30, 20);
        fixture.world.getNetwork().healAll();
        fixture.runMillis(4000);

        verifyCurrent();
    }

    private void addLoad(int roundCount, int entryCount) {
        for (int round = 0; round < roundCount; round++) {
            fixture.addEntries(entryCount);
            outcomeCountsByNanos.put(clientEnvironment.getMonotonicNanos(), fixture.partition.outcomes.size());
            fixture.runMillis(100);
        }
    }

    private long getLagMillis() {
        return TimeUnit.NANOSECONDS.toMillis(
                clientEnvironment.getMonotonicNanos() - completions.get(completions.size() - 1).monotonicNanos);
    }

    private void verifyCurrent() {
        assertThat(getLagMillis()).isLessThan(2000);
        assertThat(completions).allSatisfy(completion -> {
            var earlier = outcomeCountsByNanos.lowerEntry(completion.monotonicNanos);
            assertThat(completion.lastSequence).isGreaterThanOrEqualTo(earlier == null ? 0 : earlier.getValue());
        });
    }
}
