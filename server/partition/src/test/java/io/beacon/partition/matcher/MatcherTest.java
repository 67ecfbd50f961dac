package io.beacon.partition.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.partition.PartitionSettings;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The matcher's side of the two queues. The test plays the event loop. */
class MatcherTest {
    private static final int ENTRY_COUNT = 100_000;

    private final PageAllocator allocator = new PageAllocator();
    private Matcher matcher =
            new Matcher(PartitionSettings.createDefault(), MemoryBudget.divideLimit(4L << 30), allocator);
    private final RecordingPair first = new RecordingPair(1);
    private final RecordingPair second = new RecordingPair(2);

    @Test
    void shouldNotDelayAPairBehindAnotherPairsBacklog() {
        first.submitEntries(createEntries(ENTRY_COUNT));
        matcher.runStep();
        second.submitEntries(createEntries(1));
        matcher.runStep();
        consumeResults();
        assertThat(second.appliedSequence).isEqualTo(1);
        assertThat(first.appliedSequence).isLessThan(2_000);
    }

    @Test
    void shouldGiveABackgroundPairFewTurnsUntilItsPriorityIsRestored() {
        first.submitRequest(pair -> pair.background = true);
        first.submitEntries(createEntries(ENTRY_COUNT));
        second.submitEntries(createEntries(ENTRY_COUNT));
        runUntilStopped();
        consumeResults();
        long backgroundSequence = first.appliedSequence;
        long foregroundSequence = second.appliedSequence;
        assertThat(backgroundSequence).isBetween(1L, foregroundSequence / 10);

        first.submitRequest(pair -> pair.background = false);
        runUntilStopped();
        consumeResults();

        assertThat(first.appliedSequence - backgroundSequence)
                .isGreaterThan((second.appliedSequence - foregroundSequence) * 9 / 10);
    }

    @Test
    void shouldStopInsteadOfWaitingWhenNoResultIsConsumed() {
        first.submitEntries(createEntries(ENTRY_COUNT));
        runUntilStopped();
        assertThat(matcher.hasScheduledPairs()).isTrue();
        runUntilIdle();
        assertThat(first.appliedSequence).isEqualTo(ENTRY_COUNT);
        assertThat(first.outcomeSequence).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void shouldStopAtMaxPendingOutcomeCount() {
        PartitionSettings settings = PartitionSettings.createDefault();
        matcher = new Matcher(settings, new MemoryBudget(1 << 20, 0, 8_000, 0), allocator);
        first.submitEntries(createEntries(ENTRY_COUNT));

        runUntilStopped();
        consumeResults();

        assertThat(first.outcomeSequence).isBetween(500L, 1_000L + settings.sliceWorkUnits());
        assertThat(matcher.resultPool.getAllocatedBytes()).isLessThan(1_500L * Records.OUTCOME_LENGTH);
        runUntilIdle();
        assertThat(first.outcomeSequence).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void shouldTakeOneTurnPerConsumedResultAboveThePageBudget() {
        matcher = new Matcher(PartitionSettings.createDefault(), new MemoryBudget(0, 0, 1 << 20, 0), allocator);
        UnsafeBuffer fence = createEntries(1);
        new EntryEncoder()
                .wrap(fence, 0)
                .entryType(EntryType.SESSION_FENCE)
                .sessionId(1)
                .requestSequence(1);
        first.submitEntries(fence);
        second.submitEntries(fence);

        runUntilStopped();

        assertThat(allocator.getUsedBytes()).isPositive();
        assertThat(matcher.results).hasSize(1);
        runUntilIdle();
        assertThat(second.appliedSequence).isEqualTo(1);
    }

    @Test
    void shouldGiveAThousandPairsWithOneEntryTheirTurnsBeforeAnyResultIsConsumed() {
        for (int pairId = 1; pairId <= 1_000; pairId++) {
            new RecordingPair(pairId).submitEntries(createEntries(1));
        }

        runUntilStopped();

        assertThat(matcher.results).hasSize(1_000);
    }

    @Test
    void shouldStopOnlyThePairWhoseEntryThrows() {
        UnsafeBuffer entries = createEntries(3);
        new ConfigurationEntryEncoder()
                .wrap(entries, Records.ENTRY_LENGTH)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion((short) (Records.RULES_VERSION + 1));
        first.submitEntries(entries);
        second.submitEntries(createEntries(3));
        runUntilIdle();
        assertThat(first.failure).hasMessageContaining("unsupported matching rules");
        assertThat(first.outcomeSequence).isZero();
        assertThat(second.appliedSequence).isEqualTo(3);
    }

    @Test
    void shouldHashAtTheProbeAndIgnoreAProbeThatItHasPassed() {
        first.submitRequest(pair -> pair.setProbe(777, () -> {}));
        first.submitEntries(createEntries(ENTRY_COUNT));
        second.submitEntries(createEntries(777));
        runUntilIdle();
        first.submitRequest(pair -> pair.setProbe(778, () -> {}));
        second.submitRequest(pair -> pair.setProbe(777, () -> {}));
        runUntilIdle();
        assertThat(first.probe.sequence()).isEqualTo(777);
        assertThat(first.probe).isEqualTo(second.probe);
    }

    @Test
    void shouldDeliverASnapshotBetweenItsLastOutcomeAndTheNext() {
        List<Snapshot> snapshots = new ArrayList<>();
        first.submitEntries(createEntries(ENTRY_COUNT));
        matcher.runStep();
        first.submitRequest(pair -> pair.requestSnapshot((snapshot, pauseNanos) -> {
            assertThat(snapshot.getOutcomeSequence()).isPositive().isEqualTo(first.outcomeSequence);
            snapshots.add(snapshot);
        }));
        runUntilIdle();
        first.submitRequest(pair -> pair.close(() -> {}));
        second.submitRequest(pair -> pair.close(() -> {}));
        first.submitRequest(pair -> snapshots.get(0).close());
        runUntilIdle();
        assertThat(allocator.getUsedBytes()).isZero();
    }

    /** Each entry has exactly one outcome. */
    private static UnsafeBuffer createEntries(int entryCount) {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[entryCount * Records.ENTRY_LENGTH]);
        for (int index = 0; index < entryCount; index++) {
            new EntryEncoder().wrap(entries, index * Records.ENTRY_LENGTH).entryType(EntryType.SEAL);
        }
        return entries;
    }

    private void runUntilIdle() {
        do {
            runUntilStopped();
            consumeResults();
        } while (matcher.hasScheduledPairs());
    }

    private void runUntilStopped() {
        for (int stepCount = 0; matcher.runStep(); stepCount++) {
            assertThat(stepCount).isLessThan(ENTRY_COUNT);
        }
    }

    private void consumeResults() {
        while (!matcher.results.isEmpty()) {
            TurnResult result = matcher.results.remove();
            result.handlers.forEach(handler -> handler.accept(result));
            matcher.consumedResults.add(result);
        }
    }

    private final class RecordingPair implements MatchedPair.Listener {
        private final MatchedPair matchedPair;
        private long appliedSequence;
        private long outcomeSequence;
        private Probe probe = Probe.NONE;
        private RuntimeException failure;

        private RecordingPair(int pairId) {
            matchedPair = new MatchedPair(new PairState(pairId, allocator), () -> 0, this);
        }

        @Override
        public void onEntriesApplied(TurnResult result) {
            assertThat(result.outcomes.getFirstSequence()).isEqualTo(outcomeSequence + 1);
            outcomeSequence = result.outcomes.getNextSequence() - 1;
            appliedSequence = result.progress.appliedSequence;
        }

        @Override
        public void onProbeReached(Probe reached) {
            probe = reached;
        }

        @Override
        public void onFailure(RuntimeException cause) {
            failure = cause;
        }

        private void submitEntries(UnsafeBuffer entries) {
            submitRequest(pair -> pair.addEntries(entries, 0, entries.capacity() / Records.ENTRY_LENGTH));
        }

        private void submitRequest(Consumer<MatchedPair> action) {
            matcher.requests.add(new Matcher.Request(matchedPair, action));
        }
    }
}
