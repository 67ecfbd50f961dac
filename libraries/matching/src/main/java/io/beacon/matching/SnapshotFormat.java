package io.beacon.matching;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The chunk layout that docs/formats/snapshot.md specifies. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from ByteBuffer.allocate.
final class SnapshotFormat {
    static final int MAGIC = 0x504E5342;
    static final int MAGIC_OFFSET = 0;
    static final int VERSION_OFFSET = 4;
    static final int CHECKSUM_OFFSET = 8;
    static final int PAIR_ID_OFFSET = 12;
    static final int CHUNK_INDEX_OFFSET = 16;
    static final int PREVIOUS_CHECKSUM_OFFSET = 20;
    static final int HEADER_LENGTH = 24;
    static final int PAGES_PER_CHUNK = 3;
    static final int MAX_CHUNK_LENGTH = HEADER_LENGTH + PAGES_PER_CHUNK * PageCodec.MAX_ENCODED_LENGTH;

    private SnapshotFormat() {}

    static ByteBuffer allocateBuffer(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns a buffer for one chunk, with the padding that PageCodec accesses after the last page. */
    static ByteBuffer allocateChunkBuffer() {
        return allocateBuffer(MAX_CHUNK_LENGTH + PageCodec.PADDING_LENGTH);
    }

    /** Returns the CRC-32C of the bytes after the checksum field. */
    static int computeChecksum(ByteBuffer chunk, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(chunk.array(), PAIR_ID_OFFSET, length - PAIR_ID_OFFSET);
        return (int) checksum.getValue();
    }
}
