package io.beacon.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses blocks. Before LZ4, the records are rearranged into columns: first the type code of each record; then, for
 * each type and each 32-bit word of it, the difference from the previous record of that type, as four byte planes. Most
 * planes are then nearly constant. Buffers are allocated on first use. Not thread safe.
 */
final class BlockCodec {
    /** An upper bound of the result of {@link #compressBlock}. */
    static final int MAX_COMPRESSED_LENGTH = BlockHeader.MAX_LENGTH * 9 / 8;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final RecordType[] TYPES = RecordType.values();

    private byte[] columns = new byte[0];
    private byte[] decodedRecords = new byte[0];
    private byte[] compressedBuffer = new byte[0];
    private int[] recordOffsets = new int[0];

    /** Returns a scratch buffer of at least length bytes for a compressed block. */
    byte[] getCompressedBuffer(int length) {
        compressedBuffer = ensureCapacity(compressedBuffer, length);
        return compressedBuffer;
    }

    /** Writes the compressed block to destination at offset, and returns its length. */
    int compressBlock(BlockHeader header, byte[] records, byte[] destination, int offset) {
        int columnsLength = prepareBuffers(header);
        for (int index = 0, recordOffset = 0; index < header.recordCount(); index++) {
            columns[index] = records[recordOffset];
            recordOffset += RecordType.getByCode(records[recordOffset]).length;
        }
        int position = header.recordCount();
        for (RecordType type : TYPES) {
            int count = findRecordOffsets(type, header.recordCount());
            for (int wordOffset = 0; wordOffset < type.length; wordOffset += Integer.BYTES) {
                encodeColumn(records, wordOffset, count, position);
                position += count * Integer.BYTES;
            }
        }
        return LZ4Factory.fastestInstance().fastCompressor().compress(columns, 0, columnsLength, destination, offset);
    }

    /** Returns the records, which are valid until the next call. */
    byte[] decompressBlock(BlockHeader header, byte[] source, int offset, int length) {
        int columnsLength = prepareBuffers(header);
        int actualLength = LZ4Factory.fastestInstance()
                .safeDecompressor()
                .decompress(source, offset, length, columns, 0, columnsLength);
        if (actualLength != columnsLength) {
            throw new IllegalArgumentException(
                    "wrong decompressed length: expected=" + columnsLength + ", actual=" + actualLength);
        }
        decodedRecords = ensureCapacity(decodedRecords, header.length());
        int position = header.recordCount();
        for (RecordType type : TYPES) {
            int count = findRecordOffsets(type, header.recordCount());
            for (int wordOffset = 0; wordOffset < type.length; wordOffset += Integer.BYTES) {
                decodeColumn(wordOffset, count, position);
                position += count * Integer.BYTES;
            }
        }
        return decodedRecords;
    }

    private int prepareBuffers(BlockHeader header) {
        int columnsLength = header.recordCount() + header.length();
        columns = ensureCapacity(columns, columnsLength);
        if (recordOffsets.length < header.recordCount()) {
            recordOffsets = Arrays.copyOf(recordOffsets, header.recordCount() * 2);
        }
        return columnsLength;
    }

    /** Stores the offsets of the records of one type in recordOffsets, and returns their number. */
    private int findRecordOffsets(RecordType type, int recordCount) {
        int count = 0;
        for (int index = 0, recordOffset = 0; index < recordCount; index++) {
            if (columns[index] == type.code) {
                recordOffsets[count++] = recordOffset;
            }
            recordOffset += RecordType.getByCode(columns[index]).length;
        }
        return count;
    }

    private void encodeColumn(byte[] records, int wordOffset, int count, int position) {
        int previousWord = 0;
        for (int index = 0; index < count; index++) {
            int word = (int) WORD.get(records, recordOffsets[index] + wordOffset);
            int difference = word - previousWord;
            // Zigzag encoding keeps the high bytes of a small negative difference zero.
            int encoded = difference << 1 ^ difference >> 31;
            previousWord = word;
            columns[position + index] = (byte) encoded;
            columns[position + count + index] = (byte) (encoded >> 8);
            columns[position + 2 * count + index] = (byte) (encoded >> 16);
            columns[position + 3 * count + index] = (byte) (encoded >> 24);
        }
    }

    private void decodeColumn(int wordOffset, int count, int position) {
        int word = 0;
        for (int index = 0; index < count; index++) {
            int encoded = (columns[position + index] & 0xFF)
                    | (columns[position + count + index] & 0xFF) << 8
                    | (columns[position + 2 * count + index] & 0xFF) << 16
                    | columns[position + 3 * count + index] << 24;
            word += encoded >>> 1 ^ -(encoded & 1);
            WORD.set(decodedRecords, recordOffsets[index] + wordOffset, word);
        }
    }

    private static byte[] ensureCapacity(byte[] buffer, int length) {
        return buffer.length >= length ? buffer : new byte[length + length / 4];
    }
}
