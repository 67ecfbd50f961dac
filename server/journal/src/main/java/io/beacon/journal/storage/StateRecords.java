package io.beacon.journal.storage;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.journal.LogPosition;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.RecordQueue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A growing buffer of records that change a {@link ReplicaState}. A write-ahead log batch and the state section of an
 * archive file both consist of them; docs/formats/journal.md gives the layouts.
 */
public final class StateRecords {
    private static final byte VECTOR = 1;
    private static final byte PROMISE = 2;
    private static final byte COMPACT_ENTRIES = 5;
    private static final byte DISK_GENERATIONS = 6;
    private static final byte COMMIT = 7;

    // Only files of version 1 have the next two.
    private static final byte ENTRIES = 3;
    private static final byte ARCHIVED_PREFIX = 4;

    private static final int MAX_FIXED_LENGTH = 32;

    private final int reservedLength;
    private final EntryCodec codec = new EntryCodec();
    private ByteBuffer buffer;
    private int savedBytes;

    /** The records start after reservedLength bytes, which are left for a header. */
    private StateRecords(int reservedLength, int capacity, boolean direct) {
        this.reservedLength = reservedLength;
        buffer = allocateBuffer(reservedLength + capacity, direct).position(reservedLength);
    }

    /**
     * Returns an empty write-ahead log batch. Its memory is touched now, because batches are largest when the replica is
     * already behind. The last append of a full batch exceeds maxBatchBytes.
     */
    public static StateRecords createBatch(int maxBatchBytes) {
        return new StateRecords(SegmentFormat.BATCH_HEADER_LENGTH, maxBatchBytes + maxBatchBytes / 8, true);
    }

    /** Returns the state that an archive file's index does not hold: the vector, the generations and uncommitted entries. */
    static ByteBuffer encodeState(long incarnationVector, DiskGenerations generations, List<PairLog> logs) {
        StateRecords records = new StateRecords(0, 1024, false);
        records.putVector(incarnationVector);
        if (!generations.equals(DiskGenerations.INITIAL)) {
            records.putDiskGenerations(generations);
        }
        for (PairLog log : logs) {
            for (long sequence = log.getCommittedSequence() + 1; sequence <= log.getLastSequence(); ) {
                RecordQueue entries = log.getMemoryEntries();
                int count = entries.getContiguousCount(sequence, log.getLastSequence());
                records.putEntries(log, sequence, entries.getBuffer(sequence), entries.getOffset(sequence), count);
                sequence += count;
            }
        }
        return records.buffer.flip();
    }

    /** Applies the remaining bytes of records, whose checksum the caller has verified. */
    public static void applyRecords(ByteBuffer records, ReplicaState state) {
        DirectBuffer view = new UnsafeBuffer(records);
        EntryCodec codec = new EntryCodec();
        while (records.hasRemaining()) {
            byte type = records.get();
            switch (type) {
                case VECTOR -> state.setIncarnationVector(records.getLong());
                case DISK_GENERATIONS ->
                    state.setDiskGenerations(
                            new DiskGenerations(records.getLong(), records.getLong(), records.getLong()));
                case COMMIT -> state.getLog(records.getInt()).advanceCommit(records.getLong());
                case PROMISE ->
                    state.getLog(records.getInt())
                            .setPromise(new Promise(records.getLong(), records.getLong(), records.getInt()));
                case ENTRIES, COMPACT_ENTRIES ->
                    applyEntries(records, view, state.getLog(records.getInt()), type == ENTRIES ? null : codec);
                case ARCHIVED_PREFIX -> applyArchivedPrefix(records, state.getLog(records.getInt()));
                default -> throw new IllegalStateException("unknown journal record: type=" + type);
            }
        }
    }

    /** Returns the buffer, whose position is the end of the records. */
    public ByteBuffer getBuffer() {
        return buffer;
    }

    /** Returns the length that the records would have with entries of fixed length, which is what they take in memory. */
    int getRecordBytes() {
        return buffer.position() - reservedLength + savedBytes;
    }

    void clearRecords() {
        savedBytes = 0;
        buffer.clear().position(reservedLength);
    }

    void putVector(long incarnationVector) {
        beginRecord(VECTOR, 0).putLong(incarnationVector);
    }

    void putDiskGenerations(DiskGenerations generations) {
        beginRecord(DISK_GENERATIONS, 0)
                .putLong(generations.first())
                .putLong(generations.second())
                .putLong(generations.third());
    }

    void putCommit(PairLog log) {
        beginRecord(COMMIT, 0).putInt(log.getPairId()).putLong(log.getCommittedSequence());
    }

    void putPromise(PairLog log) {
        Promise promise = log.getPromise();
        beginRecord(PROMISE, 0).putInt(log.getPairId());
        buffer.putLong(promise.epoch()).putLong(promise.ownerId()).putInt(promise.partitionId());
    }

    /** The record replaces the entries from firstSequence on. */
    void putEntries(PairLog log, long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        int length = codec.encodeEntries(entries, offset, entryCount);
        putPayload(log, firstSequence, codec.getPayload(), length, entryCount);
    }

    /** As {@link #putEntries}, for entries that are already compact. */
    void putPayload(PairLog log, long firstSequence, DirectBuffer payload, int length, int entryCount) {
        savedBytes += Math.max(0, entryCount * ENTRY_LENGTH - length);
        beginRecord(COMPACT_ENTRIES, length).putInt(log.getPairId());
        buffer.putLong(firstSequence).putLong(log.getCommittedSequence()).putInt(length);
        payload.getBytes(0, buffer, length);
    }

    private static void applyEntries(ByteBuffer records, DirectBuffer view, PairLog log, @Nullable EntryCodec codec) {
        long firstSequence = records.getLong();
        long committedSequence = records.getLong();
        int length = records.getInt() * (codec == null ? ENTRY_LENGTH : 1);
        if (codec == null) {
            log.replaceSuffix(firstSequence, view, records.position(), length / ENTRY_LENGTH);
        } else {
            int entryCount = codec.decodeEntries(view, records.position(), length);
            log.replaceSuffix(firstSequence, codec.getEntries(), 0, entryCount);
        }
        log.advanceCommit(committedSequence);
        records.position(records.position() + length);
    }

    private static void applyArchivedPrefix(ByteBuffer records, PairLog log) {
        long sequence = records.getLong();
        LogPosition[] epochStarts = new LogPosition[records.getInt()];
        Arrays.setAll(epochStarts, index -> new LogPosition(records.getLong(), records.getLong()));
        log.restoreArchivedPrefix(sequence, List.of(epochStarts));
    }

    private ByteBuffer beginRecord(byte type, int variableLength) {
        int required = buffer.position() + MAX_FIXED_LENGTH + variableLength;
        if (required > buffer.capacity()) {
            buffer = allocateBuffer(Math.max(required, 2 * buffer.capacity()), buffer.isDirect())
                    .put(buffer.flip());
        }
        return buffer.put(type);
    }

    private static ByteBuffer allocateBuffer(int capacity, boolean direct) {
        return (direct ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity)).order(LITTLE_ENDIAN);
    }
}
