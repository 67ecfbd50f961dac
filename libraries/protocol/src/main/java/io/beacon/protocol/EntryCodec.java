package io.beacon.protocol;

import static io.beacon.protocol.PackedValues.getLength;
import static io.beacon.protocol.PackedValues.readValue;
import static io.beacon.protocol.PackedValues.writeValue;
import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import io.beacon.protocol.codec.EntryDecoder;
import java.util.Arrays;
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
@SuppressWarnings({"deprecation", "removal"}) // Bounds are checked once per payload. See journal/entry-encoding.md.
public final class EntryCodec {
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

    /** The most bytes that one entry takes. */
    public static final int MAX_ENCODED_LENGTH = Integer.BYTES + VALUE_COUNT * Long.BYTES;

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
        byte[] bytes = reservePayload(Math.multiplyExact(entryCount, MAX_ENCODED_LENGTH));
        int position = 0;
        source.boundsCheck(firstOffset, entryCount * ENTRY_LENGTH);
        byte[] sourceArray = source.byteArray();
        long firstAddress = source.addressOffset() + firstOffset;
        long previousEnums = 0;
        long previousLogin = 0;
        int previousAccountDistance = 0;
        long previousTimestamp = 0;
        for (int index = 0; index < entryCount; index++) {
            long address = firstAddress + (long) index * ENTRY_LENGTH;
            long enums = UNSAFE.getLong(sourceArray, address);
            long request = UNSAFE.getLong(sourceArray, address + REQUEST_OFFSET);
            long gatewayId = Integer.toUnsignedLong(UNSAFE.getInt(sourceArray, address + GATEWAY_OFFSET));
            long login = (gatewayId << GENERATION_BITS) | (request >>> COUNTER_BITS);
            int sessionId = UNSAFE.getInt(sourceArray, address + SESSION_OFFSET);
            int accountDistance = UNSAFE.getInt(sourceArray, address + ACCOUNT_OFFSET) - sessionId;
            long timestamp = UNSAFE.getLong(sourceArray, address + TIMESTAMP_OFFSET);
            long cursor = (long) position + Integer.BYTES;
            cursor = writeValue(bytes, cursor, 0, separateNibbles(enums ^ previousEnums));
            cursor = writeValue(bytes, cursor, 1, login ^ previousLogin);
            cursor = writeValue(bytes, cursor, 2, Integer.toUnsignedLong(sessionId));
            cursor = writeValue(bytes, cursor, 3, Integer.toUnsignedLong(accountDistance ^ previousAccountDistance));
            cursor = writeValue(bytes, cursor, 4, request & MAX_COUNTER);
            cursor = writeValue(bytes, cursor, 5, UNSAFE.getLong(sourceArray, address + CLIENT_ORDER_OFFSET));
            cursor = writeValue(bytes, cursor, 6, UNSAFE.getLong(sourceArray, address + PRICE_OFFSET));
            cursor = writeValue(bytes, cursor, 7, UNSAFE.getLong(sourceArray, address + QUANTITY_OFFSET));
            cursor = writeValue(bytes, cursor, 8, UNSAFE.getLong(sourceArray, address + RELATED_OFFSET));
            cursor = writeValue(bytes, cursor, 9, timestamp ^ previousTimestamp);
            UNSAFE.putInt(bytes, ARRAY_BASE_OFFSET + position, (int) (cursor >>> Integer.SIZE));
            position = (int) cursor;
            previousEnums = enums;
            previousLogin = login;
            previousAccountDistance = accountDistance;
            previousTimestamp = timestamp;
        }
        return position;
    }

    /** Decodes the payload of the frame at offset, and returns the number of entries. */
    public int decodeFramePayload(DirectBuffer frame, int offset, int length) {
        int payloadOffset = Messages.getPayloadOffset(frame, offset);
        return decodeEntries(frame, payloadOffset, offset + length - payloadOffset);
    }

    /** Returns the number of entries. */
    public int decodeEntries(DirectBuffer source, int sourceOffset, int length) {
        byte[] bytes = reservePayload(Math.addExact(length, MAX_ENCODED_LENGTH));
        source.getBytes(sourceOffset, bytes, 0, length);
        long position = 0;
        byte[] target = entries.byteArray();
        long enums = 0;
        long login = 0;
        int accountDistance = 0;
        long timestamp = 0;
        int offset = 0;
        for (; position < length; offset += ENTRY_LENGTH) {
            if (offset == target.length) {
                target = Arrays.copyOf(target, 2 * offset);
                entries.wrap(target);
            }
            int codes = UNSAFE.getInt(bytes, ARRAY_BASE_OFFSET + position);
            position += Integer.BYTES;
            enums ^= interleaveNibbles(readValue(bytes, position, codes, 0));
            position += getLength(codes, 0);
            login ^= readValue(bytes, position, codes, 1);
            position += getLength(codes, 1);
            int sessionId = (int) readValue(bytes, position, codes, 2);
            position += getLength(codes, 2);
            accountDistance ^= (int) readValue(bytes, position, codes, 3);
            position += getLength(codes, 3);
            UNSAFE.putLong(target, ARRAY_BASE_OFFSET + offset, enums);
            UNSAFE.putInt(target, ARRAY_BASE_OFFSET + offset + GATEWAY_OFFSET, (int) (login >>> GENERATION_BITS));
            UNSAFE.putInt(target, ARRAY_BASE_OFFSET + offset + SESSION_OFFSET, sessionId);
            UNSAFE.putInt(target, ARRAY_BASE_OFFSET + offset + ACCOUNT_OFFSET, sessionId + accountDistance);
            UNSAFE.putLong(
                    target,
                    ARRAY_BASE_OFFSET + offset + REQUEST_OFFSET,
                    (login << COUNTER_BITS) | readValue(bytes, position, codes, 4));
            position += getLength(codes, 4);
            UNSAFE.putLong(
                    target, ARRAY_BASE_OFFSET + offset + CLIENT_ORDER_OFFSET, readValue(bytes, position, codes, 5));
            position += getLength(codes, 5);
            UNSAFE.putLong(target, ARRAY_BASE_OFFSET + offset + PRICE_OFFSET, readValue(bytes, position, codes, 6));
            position += getLength(codes, 6);
            UNSAFE.putLong(target, ARRAY_BASE_OFFSET + offset + QUANTITY_OFFSET, readValue(bytes, position, codes, 7));
            position += getLength(codes, 7);
            UNSAFE.putLong(target, ARRAY_BASE_OFFSET + offset + RELATED_OFFSET, readValue(bytes, position, codes, 8));
            position += getLength(codes, 8);
            timestamp ^= readValue(bytes, position, codes, 9);
            position += getLength(codes, 9);
            UNSAFE.putLong(target, ARRAY_BASE_OFFSET + offset + TIMESTAMP_OFFSET, timestamp);
        }
        if (position != length) {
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
}
