package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Rearranges outcomes by field, which shrinks them and helps LZ4 (journal/feed-storage.md). A column is a width byte,
 * the first value, and then, for each of the width low bytes, that byte of every later value's zigzag-encoded difference
 * from its predecessor. It is lossless for any bytes. Not thread safe.
 */
final class ColumnCodec {
    /** The lengths of the columns of an outcome: its eight 1-byte fields together, three ints and twelve longs. */
    private static final int[] COLUMN_LENGTHS = {8, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8};

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private long[] differences = new long[0];

    static int getMaxEncodedLength(int outcomeCount) {
        return COLUMN_LENGTHS.length * (1 + Long.BYTES) + (outcomeCount - 1) * OUTCOME_LENGTH;
    }

    /** Returns the number of bytes written to destination. */
    int encodeColumns(DirectBuffer outcomes, int outcomeCount, MutableDirectBuffer destination) {
        int count = prepareDifferences(outcomeCount);
        int position = 0;
        int fieldOffset = 0;
        for (int columnLength : COLUMN_LENGTHS) {
            int width = computeDifferences(outcomes, fieldOffset, columnLength, count);
            destination.putByte(position, (byte) width);
            destination.putLong(position + 1, readField(outcomes, fieldOffset, columnLength), LITTLE_ENDIAN);
            position += 1 + Long.BYTES;
            for (int plane = 0; plane < width; plane++, position += count) {
                writePlane(destination.byteArray(), position, plane * Byte.SIZE, count);
            }
            fieldOffset += columnLength;
        }
        return position;
    }

    /** Returns whether the first length bytes of source are exactly the columns of outcomeCount outcomes. */
    static boolean hasExactLength(DirectBuffer source, int length, int outcomeCount) {
        int position = 0;
        for (int column = 0; column < COLUMN_LENGTHS.length; column++) {
            int width = position < length ? source.getByte(position) : -1;
            if (width < 0 || width > Long.BYTES) {
                return false;
            }
            position += 1 + Long.BYTES + width * (outcomeCount - 1);
        }
        return position == length;
    }

    void decodeColumns(DirectBuffer source, int outcomeCount, MutableDirectBuffer outcomes) {
        int count = prepareDifferences(outcomeCount);
        int position = 0;
        int fieldOffset = outcomes.wrapAdjustment();
        for (int columnLength : COLUMN_LENGTHS) {
            int width = source.getByte(position);
            long firstValue = source.getLong(position + 1, LITTLE_ENDIAN);
            position += 1 + Long.BYTES;
            readPlanes(source.byteArray(), position, width, count);
            writeColumn(outcomes.byteArray(), fieldOffset, columnLength, firstValue, outcomeCount);
            position += width * count;
            fieldOffset += columnLength;
        }
    }

    private int prepareDifferences(int outcomeCount) {
        if (differences.length < outcomeCount) {
            differences = new long[outcomeCount];
        }
        return outcomeCount - 1;
    }

    /** Returns the number of bytes that the largest difference needs. */
    private int computeDifferences(DirectBuffer outcomes, int fieldOffset, int columnLength, int count) {
        long previous = readField(outcomes, fieldOffset, columnLength);
        long usedBits = 0;
        for (int i = 0; i < count; i++) {
            long value = readField(outcomes, fieldOffset + (i + 1) * OUTCOME_LENGTH, columnLength);
            long difference = columnLength == Integer.BYTES ? (int) (value - previous) : value - previous;
            differences[i] = (difference << 1) ^ (difference >> 63);
            usedBits |= differences[i];
            previous = value;
        }
        return (Long.SIZE - Long.numberOfLeadingZeros(usedBits) + Byte.SIZE - 1) / Byte.SIZE;
    }

    private void writePlane(byte[] destination, int position, int shift, int count) {
        for (int i = 0; i < count; i++) {
            destination[position + i] = (byte) (differences[i] >>> shift);
        }
    }

    /** Fills differences, with two planes per pass. */
    private void readPlanes(byte[] source, int position, int width, int count) {
        long[] values = differences;
        int plane = width & ~1;
        if (plane == width) {
            Arrays.fill(values, 0, count, 0);
        } else {
            int offset = position + plane * count;
            for (int i = 0; i < count; i++) {
                values[i] = source[offset + i] & 0xFF;
            }
        }
        for (; plane > 0; plane -= 2) {
            int highOffset = position + (plane - 1) * count;
            int lowOffset = highOffset - count;
            for (int i = 0; i < count; i++) {
                values[i] = values[i] << Short.SIZE
                        | (source[highOffset + i] & 0xFFL) << Byte.SIZE
                        | (source[lowOffset + i] & 0xFFL);
            }
        }
    }

    /** The last element of differences that it reads has no effect. */
    private void writeColumn(byte[] outcomes, int fieldOffset, int columnLength, long firstValue, int outcomeCount) {
        long[] values = differences;
        long value = firstValue;
        for (int i = 0; i < outcomeCount; i++) {
            if (columnLength == Integer.BYTES) {
                INT_VIEW.set(outcomes, fieldOffset + i * OUTCOME_LENGTH, (int) value);
            } else {
                LONG_VIEW.set(outcomes, fieldOffset + i * OUTCOME_LENGTH, value);
            }
            value += (values[i] >>> 1) ^ -(values[i] & 1);
        }
    }

    private static long readField(DirectBuffer outcomes, int offset, int length) {
        return length == Integer.BYTES
                ? outcomes.getInt(offset, LITTLE_ENDIAN)
                : outcomes.getLong(offset, LITTLE_ENDIAN);
    }
}
