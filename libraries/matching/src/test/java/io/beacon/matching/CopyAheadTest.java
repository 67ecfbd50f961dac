package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyAheadTest {
    private static final DirectBuffer JOURNAL = new EntryGenerator(
                    new SplittableRandom(6), new EntryGenerator.Profile(600, 200, 40, 2_000, 100))
            .createEntries(30_000);

    private final PageAllocator allocator = new PageAllocator();
    private final PairState state = new PairState(1, allocator);

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100})
    void shouldEncodeTheFrozenStateAndReturnEveryPage(int copiedPercent) {
        Journals.applyUntil(state, JOURNAL, 10_000);
        List<byte[]> expectedChunks = Snapshots.encodeState(state);
        try (Snapshot snapshot = state.freeze()) {
            Journals.applyUntil(state, JOURNAL, 11_000);
            allocator.reserveBytes(snapshot.getSizeBytes());
            snapshot.copyPagesAhead(allocator.getFreeBytes() - snapshot.getSizeBytes() * copiedPercent / 100);
            Journals.applyUntil(state, JOURNAL, 30_000);
            assertThat(Snapshots.encodeChunks(snapshot)).containsExactlyElementsOf(expectedChunks);
        }
        assertThat(allocator.getUsedBytes()).isEqualTo(state.getSizeBytes());
    }

    @Test
    void shouldEndCopyOnWriteBeforeTheFirstChunk() {
        Journals.applyUntil(state, JOURNAL, 10_000);
        allocator.reserveBytes(2 * state.getSizeBytes());
        try (Snapshot snapshot = state.freeze()) {
            assertThat(state.hasFrozenPages()).isTrue();
            snapshot.copyPagesAhead(0);
            assertThat(state.hasFrozenPages()).isFalse();
            long overheadBytes = allocator.getUsedBytes() - state.getSizeBytes();
            Journals.applyUntil(state, JOURNAL, 30_000);
            assertThat(allocator.getUsedBytes() - state.getSizeBytes()).isEqualTo(overheadBytes);
        }
        assertThat(allocator.getUsedBytes()).isEqualTo(state.getSizeBytes());
    }
}
