package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageTable.PAGE_HEADER_LENGTH;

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

    private static final int MAX_PAIRED_WIDTH = 28;

    static final int MAX_ENCODED_LENGTH = COLUMN_COUNT * (COLUMN_HEADER_LENGTH + LINE_COUNT * Integer.BYTES);
    /** Values are accessed as whole longs, which reach at most this far past the encoded page. */
    static final int PADDING_LENGTH = Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private PageCodec() {}

    /** Encodes the page at the position of chunk, and advances the position. */
    static void encodePage(long page, ByteBuffer chunk) {
        for (int columnOffset = 0; columnOffset < LINE_LENGTH; columnOffset += Long.BYTES) {
            long column = page + PAGE_HEADER_LENGTH + columnOffset;
            long varyingBits = findVaryingBits(column);
            encodeColumn(column, (int) varyingBits, chunk);
            encodeColumn(column + Integer.BYTES, (int) (varyingBits >>> Integer.SIZE), chunk);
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

    /** Covers the two adjacent columns from column. */
    private static long findVaryingBits(long column) {
        long first = getLong(column);
        long varyingBits = 0;
        for (int line = 0; line < LINE_COUNT; line++) {
            varyingBits |= getLong(column + (long) line * LINE_LENGTH) ^ first;
        }
        return varyingBits;
    }

    private static void encodeColumn(long column, int varyingBits, ByteBuffer chunk) {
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

    private static void packColumn(long column, int shift, int width, byte[] bytes, int offset) {
        long mask = Integer.toUnsignedLong(getMask(width));
        long pendingBits = 0;
        int pendingCount = 0;
        int position = offset;
        int line = 0;
        // Two values and up to 7 pending bits fit in one store.
        for (int pairEnd = width <= MAX_PAIRED_WIDTH ? LINE_COUNT - 1 : 0; line < pairEnd; line += 2) {
            long address = column + (long) line * LINE_LENGTH;
            long values =
                    ((getInt(address) >>> shift) & mask) | ((getInt(address + LINE_LENGTH) >>> shift) & mask) << width;
            pendingBits |= values << pendingCount;
            LONGS.set(bytes, position, pendingBits);
            pendingCount += 2 * width;
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
        for (; line < LINE_COUNT; line++) {
            pendingBits |= ((getInt(column + (long) line * LINE_LENGTH) >>> shift) & mask) << pendingCount;
            LONGS.set(bytes, position, pendingBits);
            pendingCount += width;
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
    }

    private static void unpackColumn(byte[] bytes, int offset, int constantBits, int shift, int width, long column) {
        int line = 0;
        if (width == 0) {
            for (; line < LINE_COUNT; line++) {
                putInt(column + (long) line * LINE_LENGTH, constantBits);
            }
        }
        int mask = getMask(width);
        int bitIndex = offset * Byte.SIZE;
        for (int pairEnd = width <= MAX_PAIRED_WIDTH ? LINE_COUNT - 1 : 0; line < pairEnd; line += 2) {
            long address = column + (long) line * LINE_LENGTH;
            long values = getBits(bytes, bitIndex);
            putInt(address, constantBits | ((int) values & mask) << shift);
            putInt(address + LINE_LENGTH, constantBits | ((int) (values >>> width) & mask) << shift);
            bitIndex += 2 * width;
        }
        for (; line < LINE_COUNT; line++) {
            putInt(column + (long) line * LINE_LENGTH, constantBits | ((int) getBits(bytes, bitIndex) & mask) << shift);
            bitIndex += width;
        }
    }

    /** Returns at least 57 bits from bitIndex on. */
    private static long getBits(byte[] bytes, int bitIndex) {
        return (long) LONGS.get(bytes, bitIndex >>> 3) >>> (bitIndex & 7);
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
