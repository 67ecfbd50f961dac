package io.beacon.matching;

import io.beacon.protocol.EntryMark;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the position of a snapshot from its first chunk, without the memory for its state. */
public final class SnapshotHeader {
    private SnapshotHeader() {}

    /** Returns the last entry that the snapshot includes, or {@link EntryMark#NONE} if this release cannot load the snapshot. */
    public static EntryMark readLastEntry(byte[] firstChunk, int length) {
        ByteBuffer chunk = ByteBuffer.wrap(firstChunk, 0, length).order(ByteOrder.LITTLE_ENDIAN);
        SnapshotVersion version = length < SnapshotFormat.HEADER_LENGTH
                ? null
                : SnapshotVersion.findVersion(chunk.getInt(SnapshotFormat.VERSION_OFFSET));
        if (version == null) {
            return EntryMark.NONE;
        }
        // The entry sequence, the outcome sequence and the timestamp follow the page counts.
        int offset = SnapshotFormat.HEADER_LENGTH + version.tableCount * Integer.BYTES;
        return length < offset + 3 * Long.BYTES
                ? EntryMark.NONE
                : new EntryMark(chunk.getLong(offset), chunk.getLong(offset + 2 * Long.BYTES));
    }
}
