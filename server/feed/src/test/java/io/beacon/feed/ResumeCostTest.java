package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CancelReadEncoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes on a feed that stores none of the missed outcomes. */
class ResumeCostTest {
    private static final int FIRST_IDLE_SESSION_ID = 1000;
    private static final int CHECKPOINT_ENTRY_COUNT = 1000;

    private FeedFixture fixture = new FeedFixture(5, 1000);
    private TestConnection gateway;
    private int replayCount;

    @Test
    void shouldServeManySessionsFromFewReplays() {
        int sessionCount = 400;
        List<Emitted> missed = new ArrayList<>();
        for (int index = 0; index < sessionCount; index++) {
            missed.add(fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID + index));
            fixture.addEntries(20);
            if (index % 50 == 49) {
                fixture.storeCheckpoint();
            }
        }
        startFeed();

        Collections.shuffle(missed, new Random(1));
        missed.forEach(outcome -> sendRead(outcome.decodeOutcome().sessionId(), outcome));

        assertThat(receiveOutcomes(sessionCount)).containsExactlyInAnyOrderElementsOf(missed);
        assertThat(replayCount).isBetween(1, 10);
    }

    @Test
    void shouldNotReplayIntervalsBetweenMissedOutcomes() {
        List<Emitted> missed = new ArrayList<>();
        for (int interval = 0; interval < 240; interval++) {
            if (interval % 60 == 0) {
                missed.add(fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID));
            }
            fixture.addEntries(CHECKPOINT_ENTRY_COUNT);
            fixture.storeCheckpoint();
        }
        startFeed();
        Set<Long> readIntervals = new HashSet<>();
        observeRequests(
                JournalReadDecoder.TEMPLATE_ID,
                (buffer, offset) -> readIntervals.add(Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                                .firstSequence()
                        / CHECKPOINT_ENTRY_COUNT));

        sendRead(1, missed.get(missed.size() - 1));

        assertThat(receiveOutcomes(missed.size())).isEqualTo(missed);
        assertThat(readIntervals).hasSizeBetween(missed.size(), 2 * missed.size());
    }

    @Test
    void shouldServeOldOutcomeAndChainLongerThanCacheFromArchivedCheckpoints() {
        fixture = new FeedFixture(5, 2);
        fixture.addEntries(200_000);
        fixture.storeCheckpoint();
        Emitted oldOutcome = fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID);
        for (int index = 0; index < 4; index++) {
            fixture.addEntries(150_000);
            fixture.storeCheckpoint();
        }
        startFeed();
        LongSummaryStatistics readSequences = new LongSummaryStatistics();
        observeRequests(
                JournalReadDecoder.TEMPLATE_ID,
                (buffer, offset) -> readSequences.accept(Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                        .firstSequence()));

        sendRead(1, oldOutcome);
        assertThat(receiveOutcomes(1)).containsExactly(oldOutcome);
        assertThat(readSequences.getMin()).isGreaterThanOrEqualTo(200_000);

        List<Emitted> chain = fixture.partition.outcomes.stream()
                .filter(outcome -> outcome.decodeOutcome().sessionId() == 2)
                .toList();
        sendRead(2, chain.get(chain.size() - 1));
        assertThat(receiveOutcomes(chain.size())).hasSizeGreaterThan(150_000).isEqualTo(chain);
    }

    @Test
    void shouldServeStoredOutcomeWhileOtherReadsWaitForJournal() {
        Emitted expired = fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID);
        fixture.storeCheckpoint();
        fixture.addEntries(100);
        startFeed();
        Emitted stored = fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID + 1);
        fixture.journals.forEach(SimulatedProcess::pause);
        int readCount = 10 * ReadScheduler.MAX_READ_COUNT;
        IntStream.rangeClosed(1, readCount).forEach(requestId -> sendRead(requestId, expired));
        fixture.runMillis(500);
        assertThat(fixture.feed.getRecoveryReadCount()).isEqualTo(ReadScheduler.MAX_REGENERATING_COUNT);

        sendRead(0, stored);
        fixture.runMillis(20);
        assertThat(gateway.frames).flatMap(Emitted::copyBatch).containsExactly(stored);

        IntStream.rangeClosed(1, readCount)
                .forEach(requestId ->
                        gateway.sendMessage(new CancelReadEncoder(), request -> request.requestId(requestId)));
        fixture.runMillis(500);
        assertThat(fixture.feed.getRecoveryReadCount()).isZero();
    }

    /** The book takes about 3 MB, and a quarter of the limit is for replays. */
    @ParameterizedTest
    @CsvSource({"4, false", "24, true"})
    void shouldReplayOnlyBooksThatFitInMemory(int directMemoryMebibytes, boolean fits) {
        fixture.addEntries(1);
        fixture.addMassCancel(40_000);
        List<Emitted> missed = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            fixture.storeCheckpoint();
            missed.add(fixture.addSessionOutcome(FIRST_IDLE_SESSION_ID + index));
            fixture.addEntries(3 * CHECKPOINT_ENTRY_COUNT);
        }
        fixture.world.getHost(FeedFixture.FEED.host()).setDirectMemoryLimitBytes((long) directMemoryMebibytes << 20);
        startFeed();

        missed.forEach(outcome -> sendRead(outcome.decodeOutcome().sessionId(), outcome));
        fixture.runMillis(8000);

        assertThat(gateway.frames)
                .flatMap(Emitted::copyBatch)
                .containsExactlyInAnyOrderElementsOf(fits ? missed : List.of());
        int liveSequence = fixture.partition.outcomes.size() + 1;
        fixture.addEntries(10);
        fixture.assertServesFrom(liveSequence);
    }

    private void startFeed() {
        fixture.settings = new FeedSettings(16, 100, 4, 64, 8 << 10, 2, 0, 4 << 10, 4, CHECKPOINT_ENTRY_COUNT, 8);
        fixture.expireOwnerRetention();
        fixture.startFeed();
        fixture.runMillis(15_000); // The backfill's replay has ended.
        gateway = new TestConnection(fixture, FeedFixture.FEED.getInternalAddress(), ConnectionKind.INTERNAL);
        observeRequests(LoadCheckpointDecoder.TEMPLATE_ID, (buffer, offset) -> replayCount++);
    }

    private void observeRequests(int templateId, BiConsumer<DirectBuffer, Integer> observer) {
        fixture.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == fixture.feedProcess && Messages.getTemplateId(buffer, offset) == templateId) {
                observer.accept(buffer, offset);
            }
        });
    }

    private void sendRead(int requestId, Emitted lastOutcome) {
        gateway.sendMessage(new ReadSessionOutcomesEncoder(), request -> request.pairId(FeedFixture.PAIR.pairId())
                .requestId(requestId)
                .sessionId(lastOutcome.decodeOutcome().sessionId())
                .cursor(0)
                .lastSequence(lastOutcome.decodeOutcome().sequence())
                .maxOutcomeCount(Integer.MAX_VALUE));
    }

    private List<Emitted> receiveOutcomes(int outcomeCount) {
        List<Emitted> received = new ArrayList<>();
        while (received.size() < outcomeCount) {
            fixture.waitUntil(() -> !gateway.frames.isEmpty());
            received.addAll(Emitted.copyBatch(gateway.frames.remove(0)));
        }
        return received;
    }
}
