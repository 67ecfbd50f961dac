package io.beacon.matching;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotTest {
    private static final int PAIR_ID = 7;
    private static final int ENTRY_COUNT = 1_000_000;
    private static final DirectBuffer JOURNAL = new EntryGenerator(
                    new SplittableRandom(5), new Profile(600, 200, 40, 2_000, 100))
            .createEntries(ENTRY_COUNT);

    private final PageAllocator allocator = new PageAllocator();

    @Test
    void shouldEncodeFrozenBytesWhileAnotherThreadMutates() {
        PairState mutatedState = createState(0);
        PairState quiescentState = createState(0);
        while (mutatedState.getAppliedSequence() < ENTRY_COUNT) {
            Journals.applyUntil(quiescentState, JOURNAL, (int) mutatedState.getAppliedSequence());
            try (Snapshot snapshot = mutatedState.freeze()) {
                CompletableFuture<List<byte[]>> chunks =
                        CompletableFuture.supplyAsync(() -> Snapshots.encodeChunks(snapshot));
                do {
                    Journals.applyUntil(
                            mutatedState, JOURNAL, (int) Math.min(ENTRY_COUNT, mutatedState.getAppliedSequence() + 20));
                } while (!chunks.isDone());

                assertEqualChunks(chunks.join(), Snapshots.encodeState(quiescentState));
            }
        }
    }

    /** Few entries follow each freeze, so that an earlier write to the same line rarely hides a missing barrier. */
    @Test
    void shouldPreserveAndRestoreTreeWhileEmptyLevelsAreRemoved() throws SnapshotException {
        int entryCount = 30_000;
        DirectBuffer journal = createSparseJournal(entryCount);
        PairState mutatedState = createState(0);
        PairState restoredState = createState(0);
        for (int sequence = 20; sequence <= entryCount; sequence += 20) {
            List<byte[]> expectedChunks = Snapshots.encodeState(restoredState);
            try (Snapshot snapshot = mutatedState.freeze()) {
                Journals.applyUntil(mutatedState, journal, sequence);

                assertEqualChunks(Snapshots.encodeChunks(snapshot), expectedChunks);
            }
            restoredState.close();
            restoredState = Snapshots.loadState(PAIR_ID, allocator, expectedChunks);
            Journals.applyUntil(restoredState, journal, sequence);
        }
        assertThat(mutatedState.getRestingOrderCount()).isBetween(1L, 100L);
    }

    @Test
    void shouldIgnoreUndoLogOfAbandonedSnapshot() {
        PairState state = createState(10_000);
        try (Snapshot abandoned = state.freeze()) {
            Snapshots.encodeChunk(abandoned, 0);
            Snapshots.encodeChunk(abandoned, 1);
            Journals.applyUntil(state, JOURNAL, 20_000);
        }
        try (Snapshot snapshot = state.freeze()) {
            Journals.applyUntil(state, JOURNAL, 20_050);

            assertEqualChunks(Snapshots.encodeChunks(snapshot), Snapshots.encodeState(createState(20_000)));
        }
    }

    @Test
    void shouldPreserveNothingOfEncodedPages() {
        PairState state = createState(10_000);
        try (Snapshot snapshot = state.freeze()) {
            Snapshots.encodeChunks(snapshot);
            long overheadBytes = allocator.getUsedBytes() - state.getSizeBytes();
            Journals.applyUntil(state, JOURNAL, 50_000);

            assertThat(allocator.getUsedBytes() - state.getSizeBytes()).isEqualTo(overheadBytes);
        }
    }

    @Test
    void shouldOutliveItsState() throws SnapshotException {
        PairState state = createState(10_000);
        long expectedHash = state.getStateHash();
        Snapshot snapshot = state.freeze();
        state.close();
        createState(30_000).close();

        List<byte[]> chunks = Snapshots.encodeChunks(snapshot);
        snapshot.close();
        snapshot.close();

        assertThat(allocator.getUsedBytes()).isZero();
        assertThat(Snapshots.loadState(PAIR_ID, allocator, chunks).getStateHash())
                .isEqualTo(expectedHash);
    }

    @Test
    void shouldRestoreEmptyStateFromOneChunk() throws SnapshotException {
        List<byte[]> chunks = Snapshots.encodeState(createState(0));
        PairState loaded = Snapshots.loadState(PAIR_ID, allocator, chunks);
        Journals.applyUntil(loaded, JOURNAL, 1_000);

        assertThat(chunks).hasSize(1);
        assertThat(loaded.getStateHash()).isEqualTo(createState(1_000).getStateHash());
    }

    @Test
    void shouldRejectFlippedBitsAndTruncation() {
        List<byte[]> chunks = Snapshots.encodeState(createState(2_000));
        SplittableRandom random = new SplittableRandom(1);
        for (int attempt = 0; attempt < 1_000; attempt++) {
            int chunkIndex = random.nextInt(chunks.size());
            byte[] chunk = chunks.get(chunkIndex).clone();
            int byteIndex = random.nextInt(random.nextBoolean() ? SnapshotFormat.HEADER_LENGTH : chunk.length);
            chunk[byteIndex] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            List<byte[]> damaged = new ArrayList<>(chunks);
            damaged.set(chunkIndex, attempt % 2 == 0 ? chunk : Arrays.copyOf(chunk, byteIndex));

            assertRejected(PAIR_ID, damaged, "chunkIndex=" + chunkIndex);
        }
    }

    @Test
    void shouldRejectForeignMisorderedAndSurplusChunks() {
        List<byte[]> chunks = Snapshots.encodeState(createState(2_000));
        List<byte[]> swapped = new ArrayList<>(chunks);
        Collections.swap(swapped, 1, 2);
        List<byte[]> mixed = new ArrayList<>(chunks);
        mixed.set(1, Snapshots.encodeState(createState(2_001)).get(1));
        List<byte[]> extended = new ArrayList<>(chunks);
        extended.add(chunks.get(1));
        byte[] newerVersion = chunks.get(0).clone();
        new UnsafeBuffer(newerVersion).putInt(SnapshotFormat.VERSION_OFFSET, 12);

        assertRejected(PAIR_ID + 1, chunks, "pairId differs");
        assertRejected(PAIR_ID, swapped, "chunkIndex differs");
        assertRejected(PAIR_ID, mixed, "previousChecksum differs");
        assertRejected(PAIR_ID, extended, "complete or closed");
        assertRejected(PAIR_ID, List.of(newerVersion), "version differs: expected=[8, 9, 10, 11], actual=12");
    }

    /** The checksums cannot detect memory that was damaged before it was encoded. */
    @Test
    void shouldThrowAtLinkBeyondPageTable() throws SnapshotException {
        PairState state = createState(0);
        Journals.applyUntil(state, createSparseJournal(100), 50);
        OrderBook book = state.getBook();
        long order = book.getAddress(book.getBestOrder(EntryRecord.BUY));
        NativeMemory.putInt(order + OrderRecord.NEXT_IN_SEGMENT, 1 << 20);
        OrderBook loadedBook = Snapshots.loadState(PAIR_ID, allocator, Snapshots.encodeState(state))
                .getBook();

        assertThatThrownBy(() -> loadedBook.removeOrder(loadedBook.getBestOrder(EntryRecord.BUY)))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    @ExpectedToFail(
            value = "only a second replay of the journal can show that memory was damaged before it was encoded",
            withExceptions = BrokenPromiseException.class)
    void shouldRejectAWrongLinkWithinThePageTable() {
        PairState state = createState(0);
        Journals.applyUntil(state, createSparseJournal(100), 50);
        OrderBook book = state.getBook();
        int orderIndex = book.getBestOrder(EntryRecord.BUY);
        NativeMemory.putInt(book.getAddress(orderIndex) + OrderRecord.NEXT_IN_SEGMENT, orderIndex);
        List<byte[]> chunks = Snapshots.encodeState(state);

        Throwable failure = catchThrowable(() -> Snapshots.loadState(PAIR_ID, allocator, chunks));

        checkPromise(failure != null, "the loader accepted a wrong link of orderIndex=" + orderIndex);
        assertThat(failure).isInstanceOf(SnapshotException.class);
    }

    @Test
    void shouldRejectCallsOutOfOrder() {
        PairState state = createState(2_000);
        List<byte[]> chunks = Snapshots.encodeState(state);
        Snapshot snapshot = state.freeze();

        assertThatThrownBy(() -> Snapshots.loadState(PAIR_ID, allocator, chunks.subList(0, 2)))
                .hasMessageContaining("incomplete");
        assertThatThrownBy(state::freeze).hasMessageContaining("hasOpenSnapshot=true");
        assertThatThrownBy(() -> Snapshots.encodeChunk(snapshot, 1)).hasMessageContaining("expectedChunkIndex=0");
        snapshot.close();
        assertThatThrownBy(() -> Snapshots.encodeChunk(snapshot, 0)).hasMessageContaining("closed=true");
        state.close();
        assertThatThrownBy(() -> Journals.applyUntil(state, JOURNAL, 2_001)).hasMessageContaining("closed");
    }

    /** Bids at distinct prices. The book grows during the first half, and shrinks during the second. */
    private static DirectBuffer createSparseJournal(int entryCount) {
        SplittableRandom random = new SplittableRandom(2);
        UnsafeBuffer journal = new UnsafeBuffer(new byte[entryCount * ENTRY_LENGTH]);
        journal.putBytes(0, Entries.createUnlimitedConfiguration().buffer(), 0, ENTRY_LENGTH);
        List<Integer> openIds = new ArrayList<>();
        for (int index = 1; index < entryCount; index++) {
            boolean adds = openIds.size() <= Math.min(index, entryCount - index) / 3;
            EntryEncoder entry = Entries.createEntry(adds ? EntryType.NEW_ORDER : EntryType.CANCEL)
                    .side(Side.BUY)
                    .orderType(OrderType.GOOD_TILL_CANCELLED)
                    .requestSequence(index)
                    .clientOrderId(adds ? index : openIds.remove(random.nextInt(openIds.size())))
                    .price(random.nextLong(1, 1L << 40))
                    .quantity(1);
            if (adds) {
                openIds.add(index);
            }
            journal.putBytes(index * ENTRY_LENGTH, entry.buffer(), 0, ENTRY_LENGTH);
        }
        return journal;
    }

    private PairState createState(int appliedSequence) {
        PairState state = new PairState(PAIR_ID, allocator);
        Journals.applyUntil(state, JOURNAL, appliedSequence);
        return state;
    }

    private void assertRejected(int pairId, List<byte[]> chunks, String expectedMessage) {
        long usedBytes = allocator.getUsedBytes();
        assertThatThrownBy(() -> Snapshots.loadState(pairId, allocator, chunks))
                .isInstanceOf(SnapshotException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(allocator.getUsedBytes()).isEqualTo(usedBytes);
    }

    private static void assertEqualChunks(List<byte[]> actual, List<byte[]> expected) {
        assertThat(actual.size()).isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(Arrays.mismatch(actual.get(index), expected.get(index)))
                    .as("first differing byte of chunkIndex=%d", index)
                    .isEqualTo(-1);
        }
    }
}
