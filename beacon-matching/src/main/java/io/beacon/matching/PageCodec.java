package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.UndoLog.PAGE_HEADER_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Bit-packs a page by column. A page is 255 lines of 16 ints, and its records start at line boundaries, so one column
 * holds one field. A column stores only the range of bits that differ between its lines.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from ByteBuffer.allocate.
final class PageCodec {
    private static final int LINE_COUNT = (PAGE_LENGTH - PAGE_HEADER_LENGTH) / LINE_LENGTH;
    private static final int COLUMN_COUNT = LINE_LENGTH / Integer.BYTES;
    /** The constant bits (int), the lowest varying bit (byte) and the number of stored bits (byte). */
    private static final int COLUMN_HEADER_LENGTH = 6;

    static final int MAX_ENCODED_LENGTH = COLUMN_COUNT * (COLUMN_HEADER_LENGTH + LINE_COUNT * Integer.BYTES);
    /** Values are accessed as whole longs, which reach at most this far past the encoded page. */
    static final int PADDING_LENGTH = Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private PageCodec() {}

    /** Encodes the page at the position of chunk, and advances the position. */
    static void encodePage(long page, ByteBuffer chunk) {
        for (int columnOffset = 0; columnOffset < LINE_LENGTH; columnOffset += Integer.BYTES) {
            long column = page + PAGE_HEADER_LENGTH + columnOffset;
            int varyingBits = findVaryingBits(column);
            int shift = Integer.numberOfTrailingZeros(varyingBits) % Integer.SIZE;
            int width = Integer.SIZE - Integer.numberOfLeadingZeros(varyingBits) - shift;
            chunk.putInt(getInt(column) & ~(getMask(width) << shift))
                    .put((byte) shift)
                    .put((byte) width);
            if (width > 0) {
                packColumn(column, shift, width, chunk.array(), chunk.position());
                chunk.position(chunk.position() + getPackedLength(width));
            }
        }
    }

    /** Decodes the page at the position of chunk, and advances the position. The page header is not written. */
    static void decodePage(ByteBuffer chunk, long page) throws SnapshotException {
        for (int columnOffset = 0; columnOffset < LINE_LENGTH; columnOffset += Integer.BYTES) {
            requireRemaining(chunk, COLUMN_HEADER_LENGTH);
            int constantBits = chunk.getInt();
            int shift = Byte.toUnsignedInt(chunk.get());
            int width = Byte.toUnsignedInt(chunk.get());
            if (shift + width > Integer.SIZE) {
                throw new SnapshotException("invalid snapshot column: shift=" + shift + ", width=" + width);
            }
            requireRemaining(chunk, getPackedLength(width));
            unpackColumn(
                    chunk.array(),
                    chunk.position(),
                    constantBits,
                    shift,
                    width,
                    page + PAGE_HEADER_LENGTH + columnOffset);
            chunk.position(chunk.position() + getPackedLength(width));
        }
    }

    private static int findVaryingBits(long column) {
        int first = getInt(column);
        int varyingBits = 0;
        for (int line = 0; line < LINE_COUNT; line++) {
            varyingBits |= getInt(column + (long) line * LINE_LENGTH) ^ first;
        }
        return varyingBits;
    }

    private static void packColumn(long column, int shift, int width, byte[] bytes, int offset) {
        long mask = Integer.toUnsignedLong(getMask(width));
        long pendingBits = 0;
        int pendingCount = 0;
        int position = offset;
        for (int line = 0; line < LINE_COUNT; line++) {
            pendingBits |= ((getInt(column + (long) line * LINE_LENGTH) >>> shift) & mask) << pendingCount;
            LONGS.set(bytes, position, pendingBits);
            pendingCount += width;
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
    }

    private static void unpackColumn(byte[] bytes, int offset, int constantBits, int shift, int width, long column) {
        int mask = getMask(width);
        int bitIndex = offset * Byte.SIZE;
        for (int line = 0; line < LINE_COUNT; line++) {
            int value = (int) ((long) LONGS.get(bytes, bitIndex >>> 3) >>> (bitIndex & 7)) & mask;
            putInt(column + (long) line * LINE_LENGTH, constantBits | value << shift);
            bitIndex += width;
        }
    }

    private static int getMask(int width) {
        return (int) ((1L << width) - 1);
    }

    private static int getPackedLength(int width) {
        return (LINE_COUNT * width + Byte.SIZE - 1) / Byte.SIZE;
    }

    private static void requireRemaining(ByteBuffer chunk, int length) throws SnapshotException {
        if (chunk.remaining() < length) {
            throw new SnapshotException(
                    "truncated snapshot page: expectedLength=" + length + ", remainingLength=" + chunk.remaining());
        }
    }
}
