package io.beacon.snapshot;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.matching.Snapshot;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The layout of a checkpoint file (docs/formats/checkpoint.md): a header, then one record per snapshot chunk. */
final class CheckpointFormat {
    static final int HEADER_LENGTH = 36;
    static final int RECORD_HEADER_LENGTH = 8;

    /** The ASCII bytes "BCKP". */
    private static final int MAGIC = 0x504B4342;

    private static final int VERSION = 1;
    private static final int CHUNK_COUNT_OFFSET = 12;

    /** The file's content is wrong, as opposed to temporarily unreadable. */
    static final class DamagedFileException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedFileException(String message) {
            super(message);
        }
    }

    private CheckpointFormat() {}

    static byte[] encodeHeader(CheckpointId id, int chunkCount) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH).order(LITTLE_ENDIAN);
        header.putInt(MAGIC).putInt(VERSION).putInt(id.pairId()).putInt(chunkCount);
        header.putLong(id.appliedSequence()).putLong(id.outcomeSequence());
        return header.putInt(computeChecksum(header.array(), 0, header.position()))
                .array();
    }

    /** Checks that file starts with the header of id, and returns its chunk count. */
    static int readHeader(DiskFile file, CheckpointId id) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH).order(LITTLE_ENDIAN);
        readFully(file, header, 0);
        int chunkCount = header.getInt(CHUNK_COUNT_OFFSET);
        if (chunkCount < 1 || !header.flip().equals(ByteBuffer.wrap(encodeHeader(id, chunkCount)))) {
            throw new DamagedFileException("invalid header: expectedVersion=" + VERSION + ", version="
                    + header.getInt(Integer.BYTES) + ", chunkCount=" + chunkCount);
        }
        return chunkCount;
    }

    /** Writes the record of a chunk to destination, which wraps a whole byte array, and returns its length. */
    static int encodeRecord(
            DirectBuffer chunk, int chunkOffset, int chunkLength, MutableDirectBuffer destination, int offset) {
        int bodyOffset = offset + RECORD_HEADER_LENGTH;
        destination.putBytes(bodyOffset, chunk, chunkOffset, chunkLength);
        destination.putInt(offset, chunkLength, LITTLE_ENDIAN);
        int checksum = computeChecksum(destination.byteArray(), bodyOffset, chunkLength);
        destination.putInt(offset + Integer.BYTES, checksum, LITTLE_ENDIAN);
        return RECORD_HEADER_LENGTH + chunkLength;
    }

    /** Reads the chunk of the record at position into destination and returns the chunk's length. */
    static int readRecord(DiskFile file, long position, byte[] destination, int offset) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_LENGTH).order(LITTLE_ENDIAN);
        readFully(file, header, position);
        int length = header.getInt(0);
        if (length < 1 || length > Snapshot.MAX_CHUNK_LENGTH) {
            throw new DamagedFileException("invalid chunk length: position=" + position + ", length=" + length);
        }
        readFully(file, ByteBuffer.wrap(destination, offset, length), position + RECORD_HEADER_LENGTH);
        if (computeChecksum(destination, offset, length) != header.getInt(Integer.BYTES)) {
            throw new DamagedFileException("chunk checksum mismatch: position=" + position + ", length=" + length);
        }
        return length;
    }

    private static void readFully(DiskFile file, ByteBuffer destination, long position) throws IOException {
        int length = destination.remaining();
        if (file.read(destination, position) != length) {
            throw new DamagedFileException("file is truncated: position=" + position + ", length=" + length);
        }
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
