package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.Records;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.zip.GZIPInputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Uses a fixture that the build of release 0.3.0 wrote: a random journal, and the snapshot and state hash after its last entry. The
 * file is gzip-compressed, and has the hash and then the journal and each chunk after its length, with big-endian integers.
 */
class ReleasedSnapshotTest {
    private static final int PAIR_ID = 7;

    private final List<byte[]> releasedChunks = new ArrayList<>();
    private final long releasedHash;
    private final byte[] releasedJournal;
    private final int releasedEntryCount;
    private final PairState replayed = new PairState(PAIR_ID, new PageAllocator());

    ReleasedSnapshotTest() throws IOException {
        try (DataInputStream input = new DataInputStream(new GZIPInputStream(
                Objects.requireNonNull(ReleasedSnapshotTest.class.getResourceAsStream("/snapshot-0.3.0.gz"))))) {
            releasedHash = input.readLong();
            releasedJournal = input.readNBytes(input.readInt());
            for (int length = input.readInt(); length > 0; length = input.readInt()) {
                releasedChunks.add(input.readNBytes(length));
            }
        }
        releasedEntryCount = releasedJournal.length / Records.ENTRY_LENGTH;
        Journals.applyUntil(replayed, new UnsafeBuffer(releasedJournal), releasedEntryCount);
    }

    @Test
    void shouldWriteTheReleasedBytesUntilTheRulesChange() {
        assertThat(replayed.getStateHash()).isEqualTo(releasedHash);
        assertThat(Snapshots.encodeState(replayed)).containsExactlyElementsOf(releasedChunks);
    }

    @Test
    void shouldContinueAReleasedSnapshotLikeAReplayUnderNewRules() throws SnapshotException {
        int addedEntryCount = 3_000;
        DirectBuffer added = new EntryGenerator(new SplittableRandom(2), new Profile(80, 6, 2_000, 400, 0))
                .createEntriesWithBand(addedEntryCount);
        UnsafeBuffer journal =
                new UnsafeBuffer(Arrays.copyOf(releasedJournal, releasedJournal.length + added.capacity()));
        journal.putBytes(releasedJournal.length, added, 0, added.capacity());
        PairState loaded = Snapshots.loadState(PAIR_ID, new PageAllocator(), releasedChunks);
        assertThat(loaded.getStateHash()).isEqualTo(releasedHash);
        assertThat(loaded.getRestingOrderCount()).isGreaterThan(100);

        Journals.applyUntil(loaded, journal, releasedEntryCount + addedEntryCount);
        Journals.applyUntil(replayed, journal, releasedEntryCount + addedEntryCount);

        assertThat(loaded.getSnapshotVersion()).isNotEqualTo(SnapshotVersion.VERSION_8);
        assertThat(loaded.getStateHash()).isEqualTo(replayed.getStateHash());
        assertThat(Snapshots.encodeState(loaded)).containsExactlyElementsOf(Snapshots.encodeState(replayed));
    }
}
