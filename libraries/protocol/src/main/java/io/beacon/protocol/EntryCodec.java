package io.beacon.protocol;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.EntryDecoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts entries to and from the form that links between nodes and journal files hold, which takes about a quarter of their length. It is
 * lossless for any bytes, and a payload needs no state from another. One thread uses an instance.
 *
 * <p>An entry is 4 bytes with ten 3-bit lengths, in which 7 stands for 8, followed by ten little-endian values without
 * their high zero bytes. A field that tends to repeat is XORed with that of the previous entry. Each value is one 8-byte
 * access, so no branch depends on the data.
 */
public final class EntryCodec {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);

    private static final int GATEWAY_OFFSET = EntryDecoder.gatewayIdEncodingOffset();
    private static final int SESSION_OFFSET = EntryDecoder.sessionIdEncodingOffset();
    private static final int ACCOUNT_OFFSET = EntryDecoder.accountIdEncodingOffset();
    private static final int REQUEST_OFFSET = EntryDecoder.requestSequenceEncodingOffset();
    private static final int CLIENT_ORDER_OFFSET = EntryDecoder.clientOrderIdEncodingOffset();
    private static final int PRICE_OFFSET = EntryDecoder.priceEncodingOffset();
    private static final int QUANTITY_OFFSET = EntryDecoder.quantityEncodingOffset();
    private static final int RELATED_OFFSET = EntryDecoder.relatedIdEncodingOffset();
    private static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();

    private static final int COUNTER_BITS = Long.bitCount(MAX_COUNTER);
    private static final int GENERATION_BITS = Long.SIZE - COUNTER_BITS;
    private static final int VALUE_COUNT = 10;
    private static final int CODE_BITS = 3;
    private static final int MAX_CODE = (1 << CODE_BITS) - 1;

    /** The most bytes that one entry takes. */
    public static final int MAX_ENCODED_LENGTH = Integer.BYTES + VALUE_COUNT * Long.BYTES;

    private static final long[] MASKS_BY_CODE = IntStream.rangeClosed(0, MAX_CODE)
            .mapToLong(code -> code == MAX_CODE ? -1 : (1L << (code * Byte.SIZE)) - 1)
            .toArray();

    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[0]);
    private final UnsafeBuffer entries = new UnsafeBuffer(new byte[ENTRY_LENGTH]);

    /** Returns the result of {@link #encodeEntries}, from offset 0. It is valid until the next conversion. */
    public DirectBuffer getPayload() {
        return payload;
    }

    /** Returns the result of {@link #decodeEntries}, from offset 0. It is valid until the next call of that. */
    public MutableDirectBuffer getEntries() {
        return entries;
    }

    /** Returns the length of the payload. */
    public int encodeEntries(DirectBuffer source, int firstOffset, int entryCount) {
        Cursor cursor = new Cursor(reservePayload(entryCount * MAX_ENCODED_LENGTH));
        long previousEnums = 0;
        long previousLogin = 0;
        int previousAccountDistance = 0;
        long previousTimestamp = 0;
        for (int index = 0; index < entryCount; index++) {
            int offset = firstOffset + index * ENTRY_LENGTH;
            long enums = source.getLong(offset, LITTLE_ENDIAN);
            long request = source.getLong(offset + REQUEST_OFFSET, LITTLE_ENDIAN);
            long gatewayId = Integer.toUnsignedLong(source.getInt(offset + GATEWAY_OFFSET, LITTLE_ENDIAN));
            long login = (gatewayId << GENERATION_BITS) | (request >>> COUNTER_BITS);
            int sessionId = source.getInt(offset + SESSION_OFFSET, LITTLE_ENDIAN);
            int accountDistance = source.getInt(offset + ACCOUNT_OFFSET, LITTLE_ENDIAN) - sessionId;
            long timestamp = source.getLong(offset + TIMESTAMP_OFFSET, LITTLE_ENDIAN);
            int start = cursor.position;
            cursor.position += Integer.BYTES;
            cursor.codes = 0;
            cursor.writeValue(separateNibbles(enums ^ previousEnums));
            cursor.writeValue(login ^ previousLogin);
            cursor.writeValue(Integer.toUnsignedLong(sessionId));
            cursor.writeValue(Integer.toUnsignedLong(accountDistance ^ previousAccountDistance));
            cursor.writeValue(request & MAX_COUNTER);
            cursor.writeValue(source.getLong(offset + CLIENT_ORDER_OFFSET, LITTLE_ENDIAN));
            cursor.writeValue(source.getLong(offset + PRICE_OFFSET, LITTLE_ENDIAN));
            cursor.writeValue(source.getLong(offset + QUANTITY_OFFSET, LITTLE_ENDIAN));
            cursor.writeValue(source.getLong(offset + RELATED_OFFSET, LITTLE_ENDIAN));
            cursor.writeValue(timestamp ^ previousTimestamp);
            INTS.set(cursor.bytes, start, cursor.codes);
            previousEnums = enums;
            previousLogin = login;
            previousAccountDistance = accountDistance;
            previousTimestamp = timestamp;
        }
        return cursor.position;
    }

    /** Decodes the payload of the frame at offset, and returns the number of entries. */
    public int decodeFramePayload(DirectBuffer frame, int offset, int length) {
        int payloadOffset = Messages.getPayloadOffset(frame, offset);
        return decodeEntries(frame, payloadOffset, offset + length - payloadOffset);
    }

    /** Returns the number of entries. */
    public int decodeEntries(DirectBuffer source, int sourceOffset, int length) {
        Cursor cursor = new Cursor(reservePayload(length + MAX_ENCODED_LENGTH));
        source.getBytes(sourceOffset, cursor.bytes, 0, length);
        byte[] target = entries.byteArray();
        long enums = 0;
        long login = 0;
        int accountDistance = 0;
        long timestamp = 0;
        int offset = 0;
        for (; cursor.position < length; offset += ENTRY_LENGTH) {
            if (offset == target.length) {
                target = Arrays.copyOf(target, 2 * offset);
                entries.wrap(target);
            }
            cursor.codes = (int) INTS.get(cursor.bytes, cursor.position);
            cursor.position += Integer.BYTES;
            enums ^= interleaveNibbles(cursor.readValue());
            login ^= cursor.readValue();
            int sessionId = (int) cursor.readValue();
            accountDistance ^= (int) cursor.readValue();
            LONGS.set(target, offset, enums);
            INTS.set(target, offset + GATEWAY_OFFSET, (int) (login >>> GENERATION_BITS));
            INTS.set(target, offset + SESSION_OFFSET, sessionId);
            INTS.set(target, offset + ACCOUNT_OFFSET, sessionId + accountDistance);
            LONGS.set(target, offset + REQUEST_OFFSET, (login << COUNTER_BITS) | cursor.readValue());
            LONGS.set(target, offset + CLIENT_ORDER_OFFSET, cursor.readValue());
            LONGS.set(target, offset + PRICE_OFFSET, cursor.readValue());
            LONGS.set(target, offset + QUANTITY_OFFSET, cursor.readValue());
            LONGS.set(target, offset + RELATED_OFFSET, cursor.readValue());
            timestamp ^= cursor.readValue();
            LONGS.set(target, offset + TIMESTAMP_OFFSET, timestamp);
        }
        if (cursor.position != length) {
            throw new IllegalArgumentException("payload ends inside an entry: length=" + length);
        }
        return offset / ENTRY_LENGTH;
    }

    private byte[] reservePayload(int capacity) {
        if (payload.capacity() < capacity) {
            payload.wrap(new byte[Math.max(capacity, 2 * payload.capacity())]);
        }
        return payload.byteArray();
    }

    /** Moves the low nibbles of all bytes to the low half, so that two small enum values share a byte. */
    private static long separateNibbles(long word) {
        return swapBits(swapBits(swapBits(word, 0x00F000F000F000F0L, 4), 0x0000FF000000FF00L, 8), 0xFFFF0000L, 16);
    }

    private static long interleaveNibbles(long word) {
        return swapBits(swapBits(swapBits(word, 0xFFFF0000L, 16), 0x0000FF000000FF00L, 8), 0x00F000F000F000F0L, 4);
    }

    /** Exchanges the bits of mask with those that are distance higher. */
    private static long swapBits(long word, long mask, int distance) {
        long difference = (word ^ (word >>> distance)) & mask;
        return word ^ difference ^ (difference << distance);
    }

    /** A position in a payload, and the length codes of the current entry. The compiler keeps it in registers. */
    private static final class Cursor {
        private final byte[] bytes;
        private int position;
        private int codes;

        Cursor(byte[] bytes) {
            this.bytes = bytes;
        }

        void writeValue(long value) {
            int length = Long.BYTES - (Long.numberOfLeadingZeros(value) >> 3);
            int code = length - (length >> CODE_BITS);
            LONGS.set(bytes, position, value);
            position += getLength(code);
            codes = (codes >>> CODE_BITS) | (code << (CODE_BITS * (VALUE_COUNT - 1)));
        }

        long readValue() {
            int code = codes & MAX_CODE;
            long value = (long) LONGS.get(bytes, position) & MASKS_BY_CODE[code];
            position += getLength(code);
            codes >>>= CODE_BITS;
            return value;
        }

        private static int getLength(int code) {
            return code + ((code + 1) >> CODE_BITS);
        }
    }
}
