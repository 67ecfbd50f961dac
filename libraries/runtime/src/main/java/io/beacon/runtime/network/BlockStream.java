package io.beacon.runtime.network;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Carries the frames of an internal connection between two machines in blocks, which are compressed where that helps and
 * which measure the round trip. Frames may span blocks. A block's length prefix has {@link FrameReader#BLOCK_FLAG}.
 *
 * <pre>
 * 0   int32  the content's length; the content is in the LZ4 block format if the rest of the block is shorter
 * 4   int32  the sender's clock, in microseconds
 * 8   int32  that field of the last block received, plus the time since its arrival; 0 if it was echoed before
 * 12  int32  the number of links that currently send to the sender's thread; see {@link WriteBudget}
 * 16         the content
 * </pre>
 */
final class BlockStream {
    static final int HEADER_LENGTH = 16;
    static final int MAX_CONTENT_LENGTH = 64 << 10;

    private static final int CLOCK_OFFSET = 4;
    private static final int ECHO_OFFSET = 8;
    private static final int SENDER_COUNT_OFFSET = 12;
    private static final int MIN_COMPRESSED_CONTENT_LENGTH = 256;
    private static final int INITIAL_CAPACITY = 1 << 10;

    /** A snapshot is compact already. After a block that shrinks less than this, the next ones are not compressed. */
    private static final double MAX_USEFUL_RATIO = 0.85;

    private static final int INCOMPRESSIBLE_SKIP_COUNT = 15;

    /** The buffers that the streams of one thread share. Input and output are separate, because a handler may send. */
    static final class Codec {
        private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
        private final LZ4SafeDecompressor decompressor =
                LZ4Factory.fastestInstance().safeDecompressor();
        private final byte[] outputBytes = new byte[HEADER_LENGTH + compressor.maxCompressedLength(MAX_CONTENT_LENGTH)];
        private final byte[] compressedInputBytes = new byte[MAX_CONTENT_LENGTH];
        private final byte[] inputBytes = new byte[MAX_CONTENT_LENGTH];
        private final UnsafeBuffer output = new UnsafeBuffer(outputBytes);
        private final UnsafeBuffer input = new UnsafeBuffer(inputBytes);
    }

    private final Codec codec;
    private final WriteBudget.Account account;
    private final FrameWriter writer;
    private final FrameReader contentReader;
    private byte[] contentBytes = new byte[INITIAL_CAPACITY];
    private final UnsafeBuffer content = new UnsafeBuffer(contentBytes);
    private int contentLength;
    private int skippedBlockCount;
    private int peerClockOffsetMicros;
    private boolean echoPending;

    /** contentReader receives the content of the blocks that arrive. */
    BlockStream(Codec codec, WriteBudget.Account account, FrameWriter writer, FrameReader contentReader) {
        this.codec = codec;
        this.account = account;
        this.writer = writer;
        this.contentReader = contentReader;
    }

    /** Returns the bytes that are in no block yet. */
    int getPendingLength() {
        return contentLength;
    }

    void appendPrefix(int prefix) {
        reserveBytes(FrameReader.PREFIX_LENGTH);
        content.putInt(contentLength, prefix, LITTLE_ENDIAN);
        contentLength += FrameReader.PREFIX_LENGTH;
    }

    void appendBytes(DirectBuffer source, int offset, int length) {
        for (int copiedLength = 0; copiedLength < length; ) {
            reserveBytes(1);
            int partLength = Math.min(length - copiedLength, contentBytes.length - contentLength);
            source.getBytes(offset + copiedLength, contentBytes, contentLength, partLength);
            contentLength += partLength;
            copiedLength += partLength;
        }
    }

    /** Passes the pending bytes to the writer as one block. An empty block serves as a keepalive. */
    void writeBlock() {
        int storedLength = contentLength;
        if (skippedBlockCount > 0) {
            skippedBlockCount--;
        } else if (contentLength >= MIN_COMPRESSED_CONTENT_LENGTH && account.isCompressionUseful()) {
            storedLength = Math.min(
                    contentLength,
                    codec.compressor.compress(contentBytes, 0, contentLength, codec.outputBytes, HEADER_LENGTH));
            skippedBlockCount = storedLength > contentLength * MAX_USEFUL_RATIO ? INCOMPRESSIBLE_SKIP_COUNT : 0;
        }
        int nowMicros = getClockMicros();
        codec.output.putInt(0, contentLength, LITTLE_ENDIAN);
        codec.output.putInt(CLOCK_OFFSET, nowMicros, LITTLE_ENDIAN);
        codec.output.putInt(ECHO_OFFSET, echoPending ? nowMicros + peerClockOffsetMicros : 0, LITTLE_ENDIAN);
        codec.output.putInt(SENDER_COUNT_OFFSET, account.getSenderCount(), LITTLE_ENDIAN);
        writer.writePrefix(FrameReader.BLOCK_FLAG | (HEADER_LENGTH + storedLength));
        if (storedLength < contentLength) {
            writer.writeBytes(codec.output, 0, HEADER_LENGTH + storedLength);
        } else {
            writer.writeBytes(codec.output, 0, HEADER_LENGTH);
            writer.writeBytes(content, 0, contentLength);
        }
        echoPending = false;
        contentLength = 0;
    }

    /** Delivers the frames that the block completes. Returns false if the block is malformed. */
    boolean readBlock(DirectBuffer block, int offset, int length) {
        int storedLength = length - HEADER_LENGTH;
        int inputLength = storedLength < 0 ? -1 : block.getInt(offset, LITTLE_ENDIAN);
        if (storedLength < 0 || inputLength < storedLength || inputLength > MAX_CONTENT_LENGTH) {
            return false;
        }
        boolean compressed = storedLength < inputLength;
        block.getBytes(
                offset + HEADER_LENGTH, compressed ? codec.compressedInputBytes : codec.inputBytes, 0, storedLength);
        if (compressed && decompressInput(storedLength) != inputLength) {
            return false;
        }
        int nowMicros = getClockMicros();
        int echoMicros = block.getInt(offset + ECHO_OFFSET, LITTLE_ENDIAN);
        if (echoMicros != 0) {
            int roundTripMicros = nowMicros - echoMicros;
            account.recordRoundTrip(roundTripMicros * 1000L);
        }
        peerClockOffsetMicros = block.getInt(offset + CLOCK_OFFSET, LITTLE_ENDIAN) - nowMicros;
        echoPending = true;
        account.recordBlock(inputLength > 0, block.getInt(offset + SENDER_COUNT_OFFSET, LITTLE_ENDIAN));
        contentReader.readBytes(codec.input, inputLength);
        return true;
    }

    private int decompressInput(int storedLength) {
        try {
            return codec.decompressor.decompress(codec.compressedInputBytes, 0, storedLength, codec.inputBytes, 0);
        } catch (LZ4Exception malformed) {
            return -1;
        }
    }

    private void reserveBytes(int length) {
        if (contentBytes.length - contentLength >= length) {
            return;
        }
        if (contentBytes.length == MAX_CONTENT_LENGTH) {
            writeBlock();
        } else {
            contentBytes = Arrays.copyOf(contentBytes, 2 * contentBytes.length);
            content.wrap(contentBytes);
        }
    }

    /** Wraps around, which differences tolerate. */
    private static int getClockMicros() {
        return (int) (System.nanoTime() / 1000);
    }
}
