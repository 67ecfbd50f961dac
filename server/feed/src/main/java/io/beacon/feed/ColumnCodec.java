package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Decodes a block of version 1, which has its outcomes arranged by field (journal/feed-storage.md). A column is a width byte,
 * the first value, and then, for each of the width low bytes, that byte of every later value's zigzag-encoded difference
 * from its predecessor. Not thread safe.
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
}
