package io.beacon.journal.archive;

import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.Promise;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What an archive file holds of one log: the entries from firstSequence to lastSequence, which may be none.
 *
 * @param epochStarts the first known entry of each of the last epochs up to lastSequence
 */
public record IndexRow(
        int pairId,
        long firstSequence,
        long lastSequence,
        Promise promise,
        List<LogPosition> epochStarts,
        List<Extent> blocks) {
    private static final int FIXED_LENGTH = 45;
    private static final int EPOCH_COUNT_OFFSET = 32;

    public static IndexRow createWithoutState(int pairId, long firstSequence, long lastSequence, List<Extent> blocks) {
        return new IndexRow(pairId, firstSequence, lastSequence, Promise.NONE, List.of(), blocks);
    }

    static IndexRow decodeRow(ByteBuffer source) {
        int pairId = source.getInt();
        long lastSequence = source.getLong();
        Promise promise = new Promise(source.getLong(), source.getLong(), source.getInt());
        LogPosition[] epochStarts = new LogPosition[source.get()];
        Arrays.setAll(epochStarts, index -> new LogPosition(source.getLong(), source.getLong()));
        long firstSequence = lastSequence + 1 - source.getLong();
        return new IndexRow(
                pairId, firstSequence, lastSequence, promise, List.of(epochStarts), Extent.decodeExtents(source));
    }

    static int readEncodedLength(ByteBuffer source, int offset) {
        int length = FIXED_LENGTH + source.get(offset + EPOCH_COUNT_OFFSET) * 2 * Long.BYTES;
        return length + source.getInt(offset + length - Integer.BYTES) * Extent.ENCODED_LENGTH;
    }

    void encodeRow(ByteBuffer target) {
        target.putInt(pairId).putLong(lastSequence);
        target.putLong(promise.epoch()).putLong(promise.ownerId()).putInt(promise.partitionId());
        target.put((byte) epochStarts.size());
        epochStarts.forEach(start -> target.putLong(start.sequence()).putLong(start.epoch()));
        target.putLong(getEntryCount()).putInt(blocks.size());
        blocks.forEach(block -> block.encodeExtent(target));
    }

    int getEncodedLength() {
        return FIXED_LENGTH + epochStarts.size() * 2 * Long.BYTES + blocks.size() * Extent.ENCODED_LENGTH;
    }

    long getEntryCount() {
        return lastSequence + 1 - firstSequence;
    }

    IndexRow withBlocks(List<Extent> newBlocks) {
        return new IndexRow(pairId, firstSequence, lastSequence, promise, epochStarts, newBlocks);
    }

    /** Returns the log's row in the next file, if the log does not change. */
    public IndexRow withoutEntries() {
        return new IndexRow(pairId, lastSequence + 1, lastSequence, promise, epochStarts, List.of());
    }
}
