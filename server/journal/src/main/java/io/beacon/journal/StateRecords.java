package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.RecordQueue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A growing buffer of records that change a {@link ReplicaState}. A write-ahead log batch and the state section of an
 * archive file both consist of them; docs/formats/journal.md gives the layouts.
 */
final class StateRecords {
    private static final byte VECTOR = 1;
    private static final byte PROMISE = 2;
    private static final byte ENTRIES = 3;
    private static final byte ARCHIVED_PREFIX = 4;
    private static final int MAX_FIXED_LENGTH = 32;

    private final int reservedLength;
    private ByteBuffer buffer;

    /** The records start after reservedLength bytes, which are left for a header. */
    private StateRecords(int reservedLength, int capacity, boolean direct) {
        this.reservedLength = reservedLength;
        buffer = allocateBuffer(reservedLength + capacity, direct).position(reservedLength);
    }

    /**
     * Returns an empty write-ahead log batch. Its memory is touched now, because batches are largest when the replica is
     * already behind. The last append of a full batch exceeds maxBatchBytes.
     */
    static StateRecords createBatch(int maxBatchBytes) {
        return new StateRecords(SegmentFormat.BATCH_HEADER_LENGTH, maxBatchBytes + maxBatchBytes / 8, true);
    }

    /** Returns the state that an archive file's index does not hold: the vector, and the logs' uncommitted entries. */
    static ByteBuffer encodeState(long incarnationVector, List<PairLog> logs) {
        StateRecords records = new StateRecords(0, 1024, false);
        records.putVector(incarnationVector);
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
    static void applyRecords(ByteBuffer records, ReplicaState state) {
        DirectBuffer view = new UnsafeBuffer(records);
        while (records.hasRemaining()) {
            byte type = records.get();
            switch (type) {
                case VECTOR -> state.setIncarnationVector(records.getLong());
                case PROMISE ->
                    state.getLog(records.getInt())
                            .setPromise(new Promise(records.getLong(), records.getLong(), records.getInt()));
                case ENTRIES -> applyEntries(records, view, state.getLog(records.getInt()));
                case ARCHIVED_PREFIX -> applyArchivedPrefix(records, state.getLog(records.getInt()));
                default -> throw new IllegalStateException("unknown journal record: type=" + type);
            }
        }
    }

    /** Returns the buffer, whose position is the end of the records. */
    ByteBuffer getBuffer() {
        return buffer;
    }

    int getRecordBytes() {
        return buffer.position() - reservedLength;
    }

    void clearRecords() {
        buffer.clear().position(reservedLength);
    }

    void putVector(long incarnationVector) {
        beginRecord(VECTOR, 0).putLong(incarnationVector);
    }

    void putPromise(PairLog log) {
        Promise promise = log.getPromise();
        beginRecord(PROMISE, 0).putInt(log.getPairId());
        buffer.putLong(promise.epoch()).putLong(promise.ownerId()).putInt(promise.partitionId());
    }

    /** The record replaces the entries from firstSequence on. */
    void putEntries(PairLog log, long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        int length = entryCount * ENTRY_LENGTH;
        beginRecord(ENTRIES, length).putInt(log.getPairId());
        buffer.putLong(firstSequence).putLong(log.getCommittedSequence()).putInt(entryCount);
        entries.getBytes(offset, buffer, length);
    }

    private static void applyEntries(ByteBuffer records, DirectBuffer view, PairLog log) {
        long firstSequence = records.getLong();
        long committedSequence = records.getLong();
        int entryCount = records.getInt();
        log.replaceSuffix(firstSequence, view, records.position(), entryCount);
        log.advanceCommit(committedSequence);
        records.position(records.position() + entryCount * ENTRY_LENGTH);
    }

    /** Only archive files of version 1 have this record. */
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
