package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** The stored form of a block (docs/formats/feed.md). Each instance belongs to one worker. */
final class BlockCodec {
    private static final int HEADER_LENGTH = 44;
    /** The ASCII bytes "BFBK". */
    private static final int MAGIC = 0x4B424642;

    private static final short VERSION = 2;

    /** Encoding 1 has the columns of version 1 without compression. */
    private static final short COLUMNS_LZ4 = 2;

    private static final short RECORDS = 3;
    private static final int CHECKSUM_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int ENCODING_OFFSET = 10;
    private static final int LENGTH_OFFSET = 12;
    private static final int PAIR_ID_OFFSET = 16;
    private static final int PARTITION_ID_OFFSET = 20;
    private static final int EPOCH_OFFSET = 24;
    private static final int FIRST_SEQUENCE_OFFSET = 32;
    private static final int OUTCOME_COUNT_OFFSET = 40;

    /** No encoding doubles the size of the outcomes. */
    private static final int MAX_LENGTH = HEADER_LENGTH + 2 * Block.MAX_OUTCOME_COUNT * OUTCOME_LENGTH;

    private final ColumnCodec columnCodec = new ColumnCodec();
    private final ExpandableArrayBuffer columns = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer stored = new ExpandableArrayBuffer();
    private final OutcomeCodec.Encoder recordEncoder = new OutcomeCodec.Encoder();
    private final OutcomeCodec.Decoder recordDecoder = new OutcomeCodec.Decoder();
    private final CRC32C checksum = new CRC32C();

    /** Writes block at offset in destination, and returns the stored length. */
    int encodeBlock(Block block, ExpandableArrayBuffer destination, int offset) {
        recordEncoder.reset();
        recordEncoder.appendOutcomes(block.outcomes, 0, block.outcomeCount);
        destination.putBytes(offset + HEADER_LENGTH, recordEncoder.getBuffer(), 0, recordEncoder.getLength());
        return writeHeader(block, recordEncoder.getLength(), destination, offset);
    }

    private int writeHeader(Block block, int payloadLength, ExpandableArrayBuffer destination, int offset) {
        int length = HEADER_LENGTH + payloadLength;
        destination.putInt(offset, MAGIC, LITTLE_ENDIAN);
        destination.putShort(offset + VERSION_OFFSET, VERSION, LITTLE_ENDIAN);
        destination.putShort(offset + ENCODING_OFFSET, RECORDS, LITTLE_ENDIAN);
        destination.putInt(offset + LENGTH_OFFSET, length, LITTLE_ENDIAN);
        destination.putInt(offset + PAIR_ID_OFFSET, block.pairId, LITTLE_ENDIAN);
        destination.putInt(offset + PARTITION_ID_OFFSET, block.partitionId, LITTLE_ENDIAN);
        destination.putLong(offset + EPOCH_OFFSET, block.epoch, LITTLE_ENDIAN);
        destination.putLong(offset + FIRST_SEQUENCE_OFFSET, block.firstSequence, LITTLE_ENDIAN);
        destination.putInt(offset + OUTCOME_COUNT_OFFSET, block.outcomeCount, LITTLE_ENDIAN);
        destination.putInt(offset + CHECKSUM_OFFSET, computeChecksum(destination, offset, length), LITTLE_ENDIAN);
        return length;
    }

    /** Reads and checks the stored block at position. Returns null if no intact block of a known version is there. */
    @Nullable
    BlockLocation readLocation(DiskFile file, long segmentNumber, int position) throws IOException {
        if (!readBytes(file, position, 0, HEADER_LENGTH)
                || stored.getInt(0, LITTLE_ENDIAN) != MAGIC
                || stored.getShort(VERSION_OFFSET, LITTLE_ENDIAN) > VERSION) {
            return null;
        }
        int length = stored.getInt(LENGTH_OFFSET, LITTLE_ENDIAN);
        if (length <= HEADER_LENGTH
                || length > MAX_LENGTH
                || !readBytes(file, position, HEADER_LENGTH, length)
                || stored.getInt(CHECKSUM_OFFSET, LITTLE_ENDIAN) != computeChecksum(stored, 0, length)) {
            return null;
        }
        return new BlockLocation(
                stored.getInt(PAIR_ID_OFFSET, LITTLE_ENDIAN),
                stored.getLong(FIRST_SEQUENCE_OFFSET, LITTLE_ENDIAN),
                stored.getInt(OUTCOME_COUNT_OFFSET, LITTLE_ENDIAN),
                segmentNumber,
                position,
                length);
    }

    /** Fills block from the file, or throws if the file does not hold an intact block as described by location. */
    void readBlock(DiskFile file, BlockLocation location, Block block) throws IOException {
        if (!location.equals(readLocation(file, location.segmentNumber(), location.position()))) {
            throw new IOException("block is missing or damaged: " + location);
        }
        block.pairId = location.pairId();
        block.partitionId = stored.getInt(PARTITION_ID_OFFSET, LITTLE_ENDIAN);
        block.epoch = stored.getLong(EPOCH_OFFSET, LITTLE_ENDIAN);
        block.firstSequence = location.firstSequence();
        block.outcomeCount = location.outcomeCount();
        if (block.outcomes.capacity() < block.outcomeCount * OUTCOME_LENGTH) {
            block.outcomes.wrap(new byte[block.outcomeCount * OUTCOME_LENGTH]);
        }
        if (stored.getShort(ENCODING_OFFSET, LITTLE_ENDIAN) == RECORDS) {
            decodeRecords(location, block);
        } else {
            decodeColumns(location, block);
        }
    }

    private void decodeRecords(BlockLocation location, Block block) throws IOException {
        int recordCount;
        try {
            recordCount = recordDecoder.decodePayload(stored, HEADER_LENGTH, location.length() - HEADER_LENGTH);
        } catch (IllegalArgumentException e) {
            throw new IOException("block is damaged: " + location, e);
        }
        if (recordCount != block.outcomeCount) {
            throw new IOException("block is damaged: recordCount=" + recordCount + ", " + location);
        }
        block.outcomes.putBytes(0, recordDecoder.getOutcomes(), 0, recordCount * OUTCOME_LENGTH);
    }

    private void decodeColumns(BlockLocation location, Block block) throws IOException {
        int columnsLength = decompressColumns(location);
        if (!ColumnCodec.hasExactLength(columns, columnsLength, block.outcomeCount)) {
            throw new IOException("block is damaged: columnsLength=" + columnsLength + ", " + location);
        }
        columnCodec.decodeColumns(columns, block.outcomeCount, block.outcomes);
    }

    /** Fills columns from the payload in stored, and returns their length. */
    private int decompressColumns(BlockLocation location) throws IOException {
        int payloadLength = location.length() - HEADER_LENGTH;
        if (stored.getShort(ENCODING_OFFSET, LITTLE_ENDIAN) != COLUMNS_LZ4) {
            columns.putBytes(0, stored, HEADER_LENGTH, payloadLength);
            return payloadLength;
        }
        columns.checkLimit(ColumnCodec.getMaxEncodedLength(location.outcomeCount()));
        try {
            return LZ4Factory.fastestInstance()
                    .safeDecompressor()
                    .decompress(stored.byteArray(), HEADER_LENGTH, payloadLength, columns.byteArray(), 0);
        } catch (LZ4Exception e) {
            throw new IOException("block is damaged: " + location, e);
        }
    }

    private boolean readBytes(DiskFile file, int blockPosition, int startOffset, int endOffset) throws IOException {
        stored.checkLimit(endOffset);
        ByteBuffer destination = ByteBuffer.wrap(stored.byteArray(), startOffset, endOffset - startOffset);
        return file.read(destination, (long) blockPosition + startOffset) == endOffset - startOffset;
    }

    private int computeChecksum(ExpandableArrayBuffer buffer, int offset, int length) {
        checksum.reset();
        checksum.update(buffer.byteArray(), offset + VERSION_OFFSET, length - VERSION_OFFSET);
        return (int) checksum.getValue();
    }
}
