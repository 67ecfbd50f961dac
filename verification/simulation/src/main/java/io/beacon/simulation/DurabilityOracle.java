package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which entries each journal disk has synced. It learns the entries from the writers' appends, and finds them in
 * the synced bytes by their content, so it does not depend on a replica's replies. Of the file format it knows only that a run of compact entries follows its length, and that its first entry ends with the whole timestamp.
 */
final class DurabilityOracle {
    private static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();

    private record EntryKey(int pairId, long sequence) {}

    private record AppendedEntry(DirectBuffer content, long hash) {}

    /** By timestamp. Competing writers give different entries the same sequence, but their timestamps differ. */
    private final Map<EntryKey, Map<Long, AppendedEntry>> entriesByKey = new HashMap<>();

    private final EntryCodec codec = new EntryCodec();
    private final LongHashSet timestamps = new LongHashSet();

    /** One bit per journal member. */
    private final Long2LongHashMap diskMasksByHash = new Long2LongHashMap(0);

    /** The most significant byte that the timestamps share, which rules out most positions in a file at once. */
    private byte timestampPrefix = -1;

    void recordAppend(int pairId, long sequence, DirectBuffer entry, int offset) {
        long timestampNanos = entry.getLong(offset + TIMESTAMP_OFFSET);
        timestampPrefix = (byte) (timestampNanos >>> 56);
        timestamps.add(timestampNanos);
        entriesByKey
                .computeIfAbsent(new EntryKey(pairId, sequence), key -> new HashMap<>())
                .computeIfAbsent(timestampNanos, key -> copyEntry(entry, offset));
    }

    private static AppendedEntry copyEntry(DirectBuffer buffer, int offset) {
        UnsafeBuffer content = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        content.putBytes(0, buffer, offset, Records.ENTRY_LENGTH);
        return new AppendedEntry(content, Fingerprints.hashBytes(0, content, 0, Records.ENTRY_LENGTH));
    }

    /** Returns null if no writer has appended the entry. */
    @Nullable
    DirectBuffer findEntry(int pairId, long sequence, long timestampNanos) {
        AppendedEntry entry = getEntries(pairId, sequence).get(timestampNanos);
        return entry == null ? null : entry.content();
    }

    void recordSync(Member journal, byte[] bytes) {
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        for (int end = Long.BYTES; end <= bytes.length; end++) {
            if (bytes[end - 1] == timestampPrefix && timestamps.contains(buffer.getLong(end - Long.BYTES))) {
                for (int start = Math.max(Integer.BYTES, end - EntryCodec.MAX_ENCODED_LENGTH); start < end; start++) {
                    int length = buffer.getInt(start - Integer.BYTES);
                    if (length >= end - start && length <= bytes.length - start && isEntry(buffer, start, end)) {
                        recordSyncedRun(journal, buffer, start, length);
                    }
                }
            }
        }
    }

    /** Compares the ten lengths in the entry's header with its end. */
    private static boolean isEntry(DirectBuffer buffer, int start, int end) {
        int position = start + Integer.BYTES;
        for (int index = 0; index < 10 && position <= end; index++) {
            int code = (buffer.getInt(start) >>> (3 * index)) & 7;
            position += code == 7 ? Long.BYTES : code;
        }
        return position == end && buffer.getInt(start) >>> 27 == 7;
    }

    private void recordSyncedRun(Member journal, DirectBuffer buffer, int start, int length) {
        int entryCount;
        try {
            entryCount = codec.decodeEntries(buffer, start, length);
        } catch (IllegalArgumentException e) {
            return; // The bytes only resemble a run, or it is torn.
        }
        for (int index = 0; index < entryCount; index++) {
            long hash =
                    Fingerprints.hashBytes(0, codec.getEntries(), index * Records.ENTRY_LENGTH, Records.ENTRY_LENGTH);
            diskMasksByHash.put(hash, diskMasksByHash.get(hash) | 1L << journal.index());
        }
    }

    /**
     * A starting replica rewrites the content of its segments, also what was never synced, in compressed form. That
     * content counts from now; whether it survives is checked by the power losses.
     */
    void recordStart(Member journal, SimulatedDisk disk) {
        for (String path : disk.listPaths()) {
            if (path.startsWith(StorageFaults.WAL_PREFIX)) {
                try (DiskFile file = disk.openDisk().openFile(path)) {
                    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                    file.read(content, 0);
                    recordSync(journal, content.array());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    /** Returns how many disks have synced the entry, including those that have lost it since. */
    int countDurableCopies(int pairId, long sequence, long timestampNanos) {
        AppendedEntry entry = getEntries(pairId, sequence).get(timestampNanos);
        return entry == null ? 0 : countDisks(entry);
    }

    /** Returns the highest such count among the entries that have had this sequence. */
    int countMaxDurableCopies(int pairId, long sequence) {
        return getEntries(pairId, sequence).values().stream()
                .mapToInt(this::countDisks)
                .max()
                .orElse(0);
    }

    private Map<Long, AppendedEntry> getEntries(int pairId, long sequence) {
        return entriesByKey.getOrDefault(new EntryKey(pairId, sequence), Map.of());
    }

    private int countDisks(AppendedEntry entry) {
        return Long.bitCount(diskMasksByHash.get(entry.hash()));
    }
}
