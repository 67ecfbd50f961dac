package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.fix.LogMessageStore.EntryRange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutively retired ClOrdIDs: their sorted fingerprints and, until they are discarded, one detail record for each.
 * {@link RetiredIds} defines the records.
 */
final class RetiredIdChunk {
    private static final int OBJECT_BYTES = 128;
    private static final int DISCARDED_POSITION = -1;

    private final long[] fingerprints;
    private int idCount;

    /** The position in details of each fingerprint's record. */
    private int[] detailPositions;

    private @Nullable RecordBuffer details = new RecordBuffer();
    private int detailLength;

    /** Whether only references to open orders remain. */
    private boolean compacted;

    /** The transaction that has the details, or null if checkpoints must include them. */
    private @Nullable EntryRange storedRange;

    /** Whether storedRange has not been read since the checkpoint was loaded. */
    private boolean unloaded;

    RetiredIdChunk(int capacity) {
        fingerprints = new long[capacity];
        detailPositions = new int[capacity];
    }

    static RetiredIdChunk decodeChunk(RecordBuffer record) {
        RetiredIdChunk chunk = new RetiredIdChunk(record.readInt());
        chunk.idCount = record.readInt();
        chunk.detailLength = record.readInt();
        for (int index = 0; index < chunk.idCount; index++) {
            chunk.fingerprints[index] = record.readLong();
        }
        if (chunk.detailLength == 0) {
            chunk.discardDetails();
            return chunk;
        }
        for (int index = 0; index < chunk.idCount; index++) {
            chunk.detailPositions[index] = record.readInt();
        }
        chunk.details = record.readCopy(chunk.detailLength);
        return chunk;
    }

    void encodeChunk(RecordBuffer record) {
        record.writeInt(fingerprints.length).writeInt(idCount).writeInt(detailLength);
        for (int index = 0; index < idCount; index++) {
            record.writeLong(fingerprints[index]);
        }
        if (details != null) {
            for (int index = 0; index < idCount; index++) {
                record.writeInt(detailPositions[index]);
            }
            record.writeBytes(details.bytes, 0, detailLength);
        }
    }

    /** Returns what a checkpoint includes: of stored details, only the references to open orders. */
    RetiredIdChunk createCheckpointChunk(Predicate<Order.Key> isOpen) {
        if (storedRange == null || details == null) {
            return this;
        }
        RetiredIdChunk copy = new RetiredIdChunk(idCount);
        copy.idCount = idCount;
        copy.details = details;
        System.arraycopy(fingerprints, 0, copy.fingerprints, 0, idCount);
        System.arraycopy(detailPositions, 0, copy.detailPositions, 0, idCount);
        copy.compactDetails(isOpen);
        return copy;
    }

    @Nullable
    EntryRange getStoredRange() {
        return storedRange;
    }

    /** With null, the details that are not in memory are discarded. */
    void setStoredRange(@Nullable EntryRange range) {
        storedRange = range;
        unloaded = false;
    }

    void encodeStoredRange(RecordBuffer record) {
        record.writeByte(storedRange == null ? 0 : 1);
        if (storedRange != null) {
            record.writeLong(storedRange.firstSequence()).writeLong(storedRange.lastSequence());
        }
    }

    void decodeStoredRange(RecordBuffer record) {
        if (record.readByte() != 0) {
            storedRange = new EntryRange(record.readLong(), record.readLong());
            unloaded = true;
            compacted = true;
        }
    }

    boolean isUnloaded() {
        return unloaded;
    }

    /** record is this chunk in its stored range. */
    void loadDetails(RecordBuffer record) {
        RetiredIdChunk stored = decodeChunk(record);
        if (!Arrays.equals(fingerprints, stored.fingerprints)) {
            throw new IllegalStateException("session log has another chunk: storedRange=" + storedRange);
        }
        details = stored.details;
        detailPositions = stored.detailPositions;
        detailLength = stored.detailLength;
        unloaded = false;
        compacted = false;
    }

    /** Requires that the chunk is not full. Copies detail up to its position. */
    void addId(long fingerprint, RecordBuffer detail) {
        int index = Arrays.binarySearch(fingerprints, 0, idCount, fingerprint);
        if (index < 0) {
            index = -index - 1;
            System.arraycopy(fingerprints, index, fingerprints, index + 1, idCount - index);
            System.arraycopy(detailPositions, index, detailPositions, index + 1, idCount - index);
            fingerprints[index] = fingerprint;
            idCount++;
        }
        RecordBuffer buffer = requireNonNull(details);
        detailPositions[index] = detailLength;
        buffer.position = detailLength;
        detailLength = buffer.writeBytes(detail.bytes, 0, detail.position).position;
        if (isFull()) {
            buffer.position = 0;
            details = buffer.readCopy(detailLength); // Releases the unused capacity.
        }
    }

    boolean containsId(long fingerprint) {
        return Arrays.binarySearch(fingerprints, 0, idCount, fingerprint) >= 0;
    }

    /** Returns a buffer positioned at the record of a contained fingerprint, or null if the details are discarded. */
    @Nullable
    RecordBuffer findDetail(long fingerprint) {
        return findDetailAt(Arrays.binarySearch(fingerprints, 0, idCount, fingerprint));
    }

    /** As {@link #findDetail}, for an index below {@link #getIdCount}. */
    @Nullable
    RecordBuffer findDetailAt(int index) {
        if (details == null || detailPositions[index] == DISCARDED_POSITION) {
            return null;
        }
        details.position = detailPositions[index];
        return details;
    }

    /** Discards every record except the references to open orders. Requires that the chunk is full. */
    void compactDetails(Predicate<Order.Key> isOpen) {
        RecordBuffer references = new RecordBuffer();
        Map<Order.Key, Integer> positionsByKey = new HashMap<>();
        for (int index = 0; index < idCount; index++) {
            RecordBuffer detail = findDetailAt(index);
            Order.Key key = detail == null ? null : new Order.Key(detail.readInt(), detail.readLong());
            if (key != null && isOpen.test(key) && positionsByKey.putIfAbsent(key, references.position) == null) {
                references.writeInt(key.pairId()).writeLong(key.orderId()).writeByte(0);
            }
            detailPositions[index] = positionsByKey.getOrDefault(key, DISCARDED_POSITION);
        }
        compacted = true;
        detailLength = references.position;
        references.position = 0;
        details = references.readCopy(detailLength);
        if (detailLength == 0) {
            discardDetails();
        }
    }

    long getDiscardableBytes() {
        return isFull() && !compacted ? getDetailBytes() : 0;
    }

    private void discardDetails() {
        details = null;
        detailPositions = new int[0];
        detailLength = 0;
    }

    boolean isFull() {
        return idCount == fingerprints.length;
    }

    int getIdCount() {
        return idCount;
    }

    long getDetailBytes() {
        return details == null ? 0 : details.bytes.capacity() + (long) Integer.BYTES * detailPositions.length;
    }

    long getHeapBytes() {
        return OBJECT_BYTES + (long) Long.BYTES * fingerprints.length + getDetailBytes();
    }
}
