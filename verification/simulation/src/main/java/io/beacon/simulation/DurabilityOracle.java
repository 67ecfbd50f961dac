package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.runtime.DiskFile;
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

/**
 * Knows which entries each journal disk has synced. It learns the entries from the writers' appends, and finds them in
 * the synced bytes by their content, so it depends neither on a replica's replies nor on the file format.
 */
final class DurabilityOracle {
    private static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();

    private record EntryKey(int pairId, long sequence) {}

    /** By timestamp. Competing writers give different entries the same sequence, but their timestamps differ. */
    private final Map<EntryKey, Map<Long, Long>> hashesByKey = new HashMap<>();

    private final LongHashSet timestamps = new LongHashSet();

    /** One bit per journal member. */
    private final Long2LongHashMap diskMasksByHash = new Long2LongHashMap(0);

    /** The most significant byte that the timestamps share, which rules out most positions in a file at once. */
    private byte timestampPrefix = -1;

    void recordAppend(int pairId, long sequence, DirectBuffer entry, int offset) {
        long timestampNanos = entry.getLong(offset + TIMESTAMP_OFFSET);
        timestampPrefix = (byte) (timestampNanos >>> 56);
        timestamps.add(timestampNanos);
        hashesByKey
                .computeIfAbsent(new EntryKey(pairId, sequence), key -> new HashMap<>())
                .computeIfAbsent(timestampNanos, key -> Fingerprints.hashBytes(0, entry, offset, Records.ENTRY_LENGTH));
    }

    void recordSync(Member journal, byte[] bytes) {
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        for (int offset = 0; offset + Records.ENTRY_LENGTH <= bytes.length; offset++) {
            if (bytes[offset + TIMESTAMP_OFFSET + Long.BYTES - 1] == timestampPrefix
                    && timestamps.contains(buffer.getLong(offset + TIMESTAMP_OFFSET))) {
                long hash = Fingerprints.hashBytes(0, buffer, offset, Records.ENTRY_LENGTH);
                diskMasksByHash.put(hash, diskMasksByHash.get(hash) | 1L << journal.index());
            }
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
        Long hash = getHashes(pairId, sequence).get(timestampNanos);
        return hash == null ? 0 : countDisks(hash);
    }

    /** Returns the highest such count among the entries that have had this sequence. */
    int countMaxDurableCopies(int pairId, long sequence) {
        return getHashes(pairId, sequence).values().stream()
                .mapToInt(this::countDisks)
                .max()
                .orElse(0);
    }

    private Map<Long, Long> getHashes(int pairId, long sequence) {
        return hashesByKey.getOrDefault(new EntryKey(pairId, sequence), Map.of());
    }

    private int countDisks(long hash) {
        return Long.bitCount(diskMasksByHash.get(hash));
    }
}
