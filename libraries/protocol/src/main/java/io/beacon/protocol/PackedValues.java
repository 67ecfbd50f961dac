package io.beacon.protocol;

import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * Little-endian values without their high zero bytes. A header has a 3-bit length code for each, in which 7 stands for 8.
 * Each value is one unchecked 8-byte access, so no branch depends on the data, and the caller reserves the space.
 */
@SuppressWarnings({"deprecation", "removal"}) // See journal/entry-encoding.md.
final class PackedValues {
    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new IllegalStateException(
                    "expected a little-endian processor: nativeOrder=" + ByteOrder.nativeOrder());
        }
    }

    private static final int MAX_VALUE_COUNT = 10;
    private static final int CODE_BITS = 3;
    private static final int MAX_CODE = (1 << CODE_BITS) - 1;

    private static final long[] MASKS_BY_CODE = IntStream.rangeClosed(0, MAX_CODE)
            .mapToLong(code -> code == MAX_CODE ? -1 : (1L << (code * Byte.SIZE)) - 1)
            .toArray();

    private static final long[] LENGTHS_BY_CODE = {0, 1, 2, 3, 4, 5, 6, 8};

    /** What each value adds to the cursor, by the value's index and its number of leading zero bits. */
    private static final long[] CURSOR_STEPS = IntStream.range(0, MAX_VALUE_COUNT * (Long.SIZE + 1))
            .mapToLong(index -> {
                int code = Math.min(MAX_CODE, Long.BYTES - index % (Long.SIZE + 1) / Byte.SIZE);
                return LENGTHS_BY_CODE[code] | ((long) code << (Integer.SIZE + CODE_BITS * (index / (Long.SIZE + 1))));
            })
            .toArray();

    private PackedValues() {}

    /** The cursor has the position in its low half and the entry's length codes in its high half. Returns the next one. */
    static long writeValue(byte[] bytes, long cursor, int valueIndex, long value) {
        UNSAFE.putLong(bytes, ARRAY_BASE_OFFSET + (int) cursor, value);
        return cursor + CURSOR_STEPS[valueIndex * (Long.SIZE + 1) + Long.numberOfLeadingZeros(value)];
    }

    static long readValue(byte[] bytes, long position, int codes, int valueIndex) {
        return UNSAFE.getLong(bytes, ARRAY_BASE_OFFSET + position)
                & MASKS_BY_CODE[(codes >>> (CODE_BITS * valueIndex)) & MAX_CODE];
    }

    static long getLength(int codes, int valueIndex) {
        return LENGTHS_BY_CODE[(codes >>> (CODE_BITS * valueIndex)) & MAX_CODE];
    }
}
