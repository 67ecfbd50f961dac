package io.beacon.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The layout of a history file, which docs/history.md specifies. */
final class FileFormat {
    static final String FILE_SUFFIX = ".history";
    /** The ASCII bytes "BEACHIST", read as a little-endian number. */
    static final long MAGIC = 0x5453494843414542L;

    static final int VERSION = 2;
    /** Version 1 differs only in that it has no copy from the journal. */
    static final int MIN_VERSION = 1;

    static final String JOURNAL_FILE_NAME = "journal" + FILE_SUFFIX;
    /** The processIndex of the journal's file, whose processCount is 0. */
    static final int JOURNAL_PROCESS_INDEX = -1;
    /** magic, version, processIndex, processCount. */
    static final int FILE_HEADER_LENGTH = 20;
    /** magic, blockCount. Written last, so a file without it is truncated. */
    static final int TRAILER_LENGTH = 16;
    /** checksum, compressedLength, and the components of {@link BlockHeader}. */
    static final int BLOCK_HEADER_LENGTH = 36;

    static final int COMPRESSED_LENGTH_OFFSET = 4;
    private static final int COMPONENTS_OFFSET = 8;

    private FileFormat() {}

    static String getFileName(int processIndex) {
        return processIndex == JOURNAL_PROCESS_INDEX ? JOURNAL_FILE_NAME : "process-" + processIndex + FILE_SUFFIX;
    }

    static ByteBuffer wrapBytes(byte[] bytes, int length) {
        return ByteBuffer.wrap(bytes, 0, length).order(ByteOrder.LITTLE_ENDIAN);
    }

    static ByteBuffer allocateBuffer(int length) {
        return wrapBytes(new byte[length], length);
    }

    /** Writes the header in front of the compressed records in block, and returns the whole block. */
    static ByteBuffer completeBlock(byte[] block, BlockHeader header, int compressedLength) {
        ByteBuffer buffer = wrapBytes(block, BLOCK_HEADER_LENGTH + compressedLength);
        buffer.position(COMPRESSED_LENGTH_OFFSET)
                .putInt(compressedLength)
                .putInt(header.writerIndex())
                .putInt(header.pairId())
                .putInt(header.subscriberId())
                .putLong(header.firstSequence())
                .putInt(header.recordCount())
                .putInt(header.length());
        return buffer.putInt(0, computeChecksum(buffer)).rewind();
    }

    static BlockHeader decodeBlockHeader(ByteBuffer buffer) {
        buffer.position(COMPONENTS_OFFSET);
        return new BlockHeader(
                buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong(), buffer.getInt(), buffer.getInt());
    }

    /** Returns the CRC-32C of everything in block after the checksum field. */
    static int computeChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.duplicate().position(Integer.BYTES));
        return (int) checksum.getValue();
    }
}
