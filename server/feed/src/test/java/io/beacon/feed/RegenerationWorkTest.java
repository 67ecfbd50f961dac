package io.beacon.feed;

import static io.beacon.feed.FeedFixture.FEED;
import static io.beacon.feed.FeedFixture.PAIR;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.ReadSessionOutcomesEncoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the replays that readers cause on a feed that retains about 200 outcomes, and has one slot per kind of reader. */
class RegenerationWorkTest {
    /** Two for the backward walk, and one for the scan. */
    private static final int CHAIN_REPLAY_COUNT = 3;

    private final FeedFixture fixture = new FeedFixture(3);
    private int replayCount;
    private long firstReadEntrySequence = Long.MAX_VALUE;

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 50})
    void shouldNotReplayOncePerStepOfSessionChain(int bufferOutcomeCount) {
        addEntriesWithFences(6000);
        startFeed();
        Resume resume = new Resume(2, 0, bufferOutcomeCount);

        runResumes(List.of(resume));

        assertThat(replayCount).isBetween(1, CHAIN_REPLAY_COUNT);
    }

    @Test
    void shouldShareReplaysBetweenSessions() {
        addEntriesWithFences(6000);
        startFeed();
        List<Resume> resumes = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            resumes.add(new Resume(1 + i % FeedFixture.SESSION_COUNT, 20 * i, Integer.MAX_VALUE));
        }

        runResumes(resumes);

        assertThat(replayCount).isBetween(1, 2 * CHAIN_REPLAY_COUNT);
    }

    @Test
    void shouldNotReplayEntriesBetweenOldCursorAndFirstMissedOutcome() {
        fixture.addEntries(500);
        int deliveredCount = getChain(2).size();
        fixture.addMassCancel(3000);
        long checkpointEntrySequence = getLastOutcome().decodeOutcome().entrySequence();
        for (int i = 0; i < 3; i++) {
            fixture.storeCheckpoint();
            addEntriesWithFences(2000);
        }
        startFeed();

        runResumes(List.of(new Resume(2, deliveredCount, 50)));

        assertThat(firstReadEntrySequence).isEqualTo(checkpointEntrySequence);
        assertThat(replayCount).isBetween(1, CHAIN_REPLAY_COUNT + 2);
    }

    @Test
    void shouldReplayOnceForSubscriberThatPauses() {
        fixture.addEntries(12_000);
        startFeed();
        TestConnection subscriber = subscribeWithSmallSocketBuffer();

        for (int receivedCount : new int[] {3000, 6000, fixture.partition.outcomes.size()}) {
            subscriber.setReadPaused(true);
            fixture.runMillis(12_000);
            subscriber.setReadPaused(false);
            fixture.waitUntil(() -> countOutcomes(subscriber) >= receivedCount);
        }

        assertThat(replayCount).isEqualTo(1);
    }

    @Test
    void shouldNotAlternateSlotAfterEachSlice() {
        fixture.addEntries(12_000);
        startFeed();
        List<Emitted> first = fixture.subscribeFrom(1);
        fixture.waitUntil(() -> first.size() > 4000);
        List<Emitted> second = fixture.subscribeFrom(1);

        fixture.assertReceivesAll(first, 1);
        fixture.assertReceivesAll(second, 1);

        assertThat(replayCount).isBetween(2, 6);
    }

    @Test
    void shouldGiveSlotOfStoppedSubscriberToAnother() {
        fixture.addEntries(8000);
        startFeed();
        TestConnection stopped = subscribeWithSmallSocketBuffer();
        stopped.setReadPaused(true);
        fixture.runMillis(1000);

        fixture.assertServesFrom(1);

        assertThat(replayCount).isEqualTo(2);
    }

    private TestConnection subscribeWithSmallSocketBuffer() {
        fixture.world.getNetwork().setSocketBufferBytes(16 << 10);
        TestConnection subscriber = new TestConnection(fixture, FEED.getClientAddress(), ConnectionKind.CLIENT);
        subscriber.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(FeedFixture.PRIVILEGED_KEY));
        subscriber.sendMessage(
                new SubscribeOutcomesEncoder(),
                request -> request.pairId(PAIR.pairId()).firstSequence(1).previousTimestampNanos(0));
        return subscriber;
    }

    private void addEntriesWithFences(int entryCount) {
        for (int i = 0; i < entryCount / 1000; i++) {
            fixture.addEntries(1000);
            fixture.addFence(2);
        }
        fixture.startEpoch();
        fixture.addEntries(100);
    }

    /** The feed has stored the whole stream, and has deleted all but its end. */
    private void startFeed() {
        fixture.settings = new FeedSettings(4, 100, 8, 16, 4 << 10, 2, 0, 4 << 10, 1, 1 << 20, 8);
        fixture.startFeed();
        fixture.waitUntil(() -> fixture.feed.getLastSequence(PAIR.pairId()) == fixture.partition.outcomes.size());
        fixture.runMillis(3000);
        fixture.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (!sender.getHost().getName().equals(FEED.host())) {
                return;
            }
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == ListCheckpointsDecoder.TEMPLATE_ID && receiver == fixture.journals.get(0)) {
                replayCount++;
            } else if (templateId == JournalReadDecoder.TEMPLATE_ID) {
                long sequence = Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                        .firstSequence();
                firstReadEntrySequence = Math.min(firstReadEntrySequence, sequence);
            }
        });
    }

    private void runResumes(List<Resume> resumes) {
        resumes.forEach(Resume::sendRequest);
        while (!resumes.stream().allMatch(Resume::isComplete)) {
            fixture.waitUntil(() -> resumes.stream().anyMatch(resume -> !resume.gateway.frames.isEmpty()));
            resumes.forEach(Resume::receiveBatches);
        }
        resumes.forEach(resume -> assertThat(resume.received).isEqualTo(resume.chain));
    }

    private Emitted getLastOutcome() {
        return fixture.partition.outcomes.get(fixture.partition.outcomes.size() - 1);
    }

    private List<Emitted> getChain(int sessionId) {
        return fixture.partition.outcomes.stream()
                .filter(outcome -> outcome.decodeOutcome().sessionId() == sessionId
                        && outcome.decodeOutcome().outcomeType() != OutcomeType.CONTROL)
                .toList();
    }

    private static int countOutcomes(TestConnection subscriber) {
        int outcomeCount = 0;
        for (UnsafeBuffer frame : subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)) {
            outcomeCount += Messages.wrapMessage(new StreamOutcomesDecoder(), frame, 0)
                    .outcomes()
                    .count();
        }
        return outcomeCount;
    }

    /** Reads a chain as a gateway does: one request per buffer. */
    private final class Resume {
        private final TestConnection gateway =
                new TestConnection(fixture, FEED.getInternalAddress(), ConnectionKind.INTERNAL);
        private final int sessionId;
        private final int bufferOutcomeCount;
        private final List<Emitted> chain;
        private final List<Emitted> received;
        private int requestedCount;

        private Resume(int sessionId, int deliveredCount, int bufferOutcomeCount) {
            this.sessionId = sessionId;
            this.bufferOutcomeCount = bufferOutcomeCount;
            chain = getChain(sessionId);
            received = new ArrayList<>(chain.subList(0, deliveredCount));
        }

        private boolean isComplete() {
            return received.size() >= chain.size();
        }

        private void sendRequest() {
            requestedCount = bufferOutcomeCount;
            gateway.sendMessage(new ReadSessionOutcomesEncoder(), request -> request.pairId(PAIR.pairId())
                    .requestId(1)
                    .sessionId(sessionId)
                    .cursor(getLastSequence(received))
                    .lastSequence(getLastSequence(chain))
                    .maxOutcomeCount(bufferOutcomeCount));
        }

        private void receiveBatches() {
            for (UnsafeBuffer frame : gateway.frames) {
                List<Emitted> outcomes = Emitted.copyBatch(frame);
                received.addAll(outcomes);
                requestedCount -= outcomes.size();
            }
            gateway.frames.clear();
            assertThat(requestedCount).isNotNegative();
            if (requestedCount == 0 && !isComplete()) {
                sendRequest();
            }
        }

        private static long getLastSequence(List<Emitted> outcomes) {
            return outcomes.isEmpty()
                    ? 0
                    : outcomes.get(outcomes.size() - 1).decodeOutcome().sequence();
        }
    }
}
