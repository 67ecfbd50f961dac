package io.beacon.protocol;

import static io.beacon.protocol.PackedValues.getLength;
import static io.beacon.protocol.PackedValues.readValue;
import static io.beacon.protocol.PackedValues.writeValue;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The payload of an OutcomeBatch. Apart from {@link ShortAcks} it is lossless for any records, and each payload is
 * independent of the others. See journal/feed-link.md.
 *
 * <p>A record is 3 bytes of length codes, 3 bytes of enumerations and flags, and eight {@link PackedValues}. If any of eight
 * further values is not 0, they follow with their own codes. Each value is the difference between a field and its
 * prediction, which comes from the previous record or from other fields.
 */
@SuppressWarnings({"deprecation", "removal"}) // Bounds are checked once per call or record.
public final class OutcomeCodec {
    private static final int CODES_LENGTH = 3;
    private static final int HEADER_LENGTH = 2 * CODES_LENGTH;
    private static final int MAX_RECORD_LENGTH = HEADER_LENGTH + CODES_LENGTH + 16 * Long.BYTES;

    /** The bits of the first 8 bytes, which are enumerations, that the header holds. */
    private static final long COMMON_ENUM_BITS = 0x01_1F_0F_01_03_07_03_07L;

    private static final int SHORT_ACK_SHIFT = Long.bitCount(COMMON_ENUM_BITS);
    private static final int RARE_VALUES_FLAG = 2 << SHORT_ACK_SHIFT;

    private static final int COUNTER_BITS = Long.bitCount(MAX_COUNTER);
    private static final int GENERATION_BITS = Long.SIZE - COUNTER_BITS;

    private static final int GATEWAY_ID = OutcomeDecoder.gatewayIdEncodingOffset();
    private static final int SESSION_ID = OutcomeDecoder.sessionIdEncodingOffset();
    private static final int ACCOUNT_ID = OutcomeDecoder.accountIdEncodingOffset();
    private static final int REQUEST_SEQUENCE = OutcomeDecoder.requestSequenceEncodingOffset();
    private static final int CLIENT_ORDER_ID = OutcomeDecoder.clientOrderIdEncodingOffset();
    private static final int PRICE = OutcomeDecoder.priceEncodingOffset();
    private static final int QUANTITY = OutcomeDecoder.quantityEncodingOffset();
    private static final int RELATED_ID = OutcomeDecoder.relatedIdEncodingOffset();
    private static final int TIMESTAMP = OutcomeDecoder.timestampNanosEncodingOffset();
    private static final int SEQUENCE = OutcomeDecoder.sequenceEncodingOffset();
    private static final int ENTRY_SEQUENCE = OutcomeDecoder.entrySequenceEncodingOffset();
    private static final int PREVIOUS_SEQUENCE = OutcomeDecoder.previousSessionSequenceEncodingOffset();
    private static final int ORDER_ID = OutcomeDecoder.orderIdEncodingOffset();
    private static final int REMAINING_QUANTITY = OutcomeDecoder.remainingQuantityEncodingOffset();
    private static final int FILLED_QUANTITY = OutcomeDecoder.filledQuantityEncodingOffset();

    private OutcomeCodec() {}

    /** The fields of the previous record that predict the next one's, and the position in the payload. */
    private static class Context {
        byte[] payload = new byte[4 * MAX_RECORD_LENGTH];
        int position;
        int sessionId;
        int accountDistance;
        /** The gatewayId, followed by the generation of the requestSequence. */
        long login;

        long counter;
        long clientOrderId;
        long price;
        long timestampNanos;
        long sequence;
        long entrySequence;

        final void resetContext() {
            position = 0;
            sessionId = 0;
            accountDistance = 0;
            login = 0;
            counter = 0;
            clientOrderId = 0;
            price = 0;
            timestampNanos = 0;
            sequence = 0;
            entrySequence = 0;
        }
    }

    /** Builds one payload at a time. Not thread safe. */
    public static final class Encoder extends Context {
        private final UnsafeBuffer buffer = new UnsafeBuffer(payload);

        /** -1 if acks are shortened, and otherwise 0. */
        private final long shorteningMask;

        public Encoder() {
            this(0);
        }

        private Encoder(long shorteningMask) {
            this.shorteningMask = shorteningMask;
        }

        /** For the gateway that holds the acknowledged commands; see {@link ShortAcks}. */
        public static Encoder createWithShortAcks() {
            return new Encoder(-1);
        }

        /** Starts an empty payload. */
        public void reset() {
            resetContext();
        }

        /** Returns the payload, which starts at offset 0. */
        public DirectBuffer getBuffer() {
            return buffer;
        }

        public int getLength() {
            return position;
        }

        public void appendOutcomes(DirectBuffer outcomes, int offset, int outcomeCount) {
            outcomes.boundsCheck(offset, Math.multiplyExact(outcomeCount, OUTCOME_LENGTH));
            byte[] source = outcomes.byteArray();
            long address = outcomes.addressOffset() + offset;
            for (int index = 0; index < outcomeCount; index++, address += OUTCOME_LENGTH) {
                if (position + MAX_RECORD_LENGTH > payload.length) {
                    payload = Arrays.copyOf(payload, 2 * payload.length);
                    buffer.wrap(payload);
                }
                writeOutcome(source, address);
            }
        }

        private void writeOutcome(byte[] source, long address) {
            long enums = UNSAFE.getLong(source, address);
            long shortMask = ShortAcks.getAckMask(enums) & shorteningMask;
            long keptOrderMask = ~shortMask | ShortAcks.getCancelMask(enums);
            int sessionChange = UNSAFE.getInt(source, address + SESSION_ID) ^ sessionId;
            long counterChange = (UNSAFE.getLong(source, address + REQUEST_SEQUENCE) & MAX_COUNTER) ^ counter;
            long clientOrderChange = (UNSAFE.getLong(source, address + CLIENT_ORDER_ID) ^ clientOrderId) & ~shortMask;
            long priceChange = (UNSAFE.getLong(source, address + PRICE) ^ price) & keptOrderMask;
            long newSequence = UNSAFE.getLong(source, address + SEQUENCE);
            long orderAge =
                    UNSAFE.getLong(source, address + ENTRY_SEQUENCE) - UNSAFE.getLong(source, address + ORDER_ID);
            byte[] bytes = payload;
            int start = position;
            long cursor = (long) start + HEADER_LENGTH;
            cursor = writeValue(bytes, cursor, 0, Integer.toUnsignedLong(sessionChange));
            cursor = writeValue(bytes, cursor, 1, counterChange);
            cursor = writeValue(bytes, cursor, 2, clientOrderChange);
            cursor = writeValue(bytes, cursor, 3, priceChange);
            cursor = writeValue(bytes, cursor, 4, UNSAFE.getLong(source, address + QUANTITY) & keptOrderMask);
            cursor = writeValue(bytes, cursor, 5, newSequence - sequence - 1);
            cursor = writeValue(bytes, cursor, 6, newSequence - UNSAFE.getLong(source, address + PREVIOUS_SEQUENCE));
            cursor = writeValue(bytes, cursor, 7, orderAge);
            position = (int) cursor;
            sessionId ^= sessionChange;
            counter ^= counterChange;
            clientOrderId ^= clientOrderChange;
            price ^= priceChange;
            sequence = newSequence;
            int flags = packEnums(enums)
                    | (((int) shortMask & 1) << SHORT_ACK_SHIFT)
                    | writeRareValues(source, address, enums, shortMask);
            UNSAFE.putInt(
                    bytes,
                    ARRAY_BASE_OFFSET + start,
                    (int) (cursor >>> Integer.SIZE) | (flags << (CODES_LENGTH * Byte.SIZE)));
            UNSAFE.putShort(bytes, ARRAY_BASE_OFFSET + start + Integer.BYTES, (short) (flags >>> Byte.SIZE));
        }

        /** Returns RARE_VALUES_FLAG, or 0 if all are 0 and nothing was written. */
        private int writeRareValues(byte[] source, long address, long enums, long shortMask) {
            long rareEnums = enums & ~COMMON_ENUM_BITS;
            long gatewayId = Integer.toUnsignedLong(UNSAFE.getInt(source, address + GATEWAY_ID));
            long generation = UNSAFE.getLong(source, address + REQUEST_SEQUENCE) >>> COUNTER_BITS;
            long loginChange = ((gatewayId << GENERATION_BITS) | generation) ^ login;
            int accountChange =
                    ((UNSAFE.getInt(source, address + ACCOUNT_ID) - sessionId) ^ accountDistance) & (int) ~shortMask;
            long timestampChange = UNSAFE.getLong(source, address + TIMESTAMP) ^ timestampNanos;
            long entryStep = UNSAFE.getLong(source, address + ENTRY_SEQUENCE) - entrySequence;
            long relatedId = UNSAFE.getLong(source, address + RELATED_ID) & ~shortMask;
            long filledQuantity = UNSAFE.getLong(source, address + FILLED_QUANTITY);
            long remainingChange = UNSAFE.getLong(source, address + REMAINING_QUANTITY)
                    - ((UNSAFE.getLong(source, address + QUANTITY) - filledQuantity)
                            & ShortAcks.getOpenOrderMask(enums));
            entrySequence += entryStep;
            if ((rareEnums
                            | loginChange
                            | accountChange
                            | timestampChange
                            | (entryStep ^ 1)
                            | relatedId
                            | filledQuantity
                            | remainingChange)
                    == 0) {
                return 0;
            }
            byte[] bytes = payload;
            long cursor = (long) position + CODES_LENGTH;
            cursor = writeValue(bytes, cursor, 0, rareEnums);
            cursor = writeValue(bytes, cursor, 1, loginChange);
            cursor = writeValue(bytes, cursor, 2, Integer.toUnsignedLong(accountChange));
            cursor = writeValue(bytes, cursor, 3, timestampChange);
            cursor = writeValue(bytes, cursor, 4, entryStep ^ 1);
            cursor = writeValue(bytes, cursor, 5, relatedId);
            cursor = writeValue(bytes, cursor, 6, filledQuantity);
            cursor = writeValue(bytes, cursor, 7, remainingChange);
            int codes = (int) (cursor >>> Integer.SIZE);
            UNSAFE.putShort(bytes, ARRAY_BASE_OFFSET + position, (short) codes);
            bytes[position + Short.BYTES] = (byte) (codes >>> Short.SIZE);
            position = (int) cursor;
            login ^= loginChange;
            accountDistance ^= accountChange;
            timestampNanos ^= timestampChange;
            return RARE_VALUES_FLAG;
        }
    }

    /** Restores the records of one payload at a time. Not thread safe. */
    public static final class Decoder extends Context {
        private final UnsafeBuffer outcomes = new UnsafeBuffer(new byte[4 * OUTCOME_LENGTH]);

        /** Returns the records of the last payload, which start at offset 0. */
        public DirectBuffer getOutcomes() {
            return outcomes;
        }

        /** Decodes the payload of the frame at offset, and returns the number of outcomes. */
        public int decodeFrame(DirectBuffer buffer, int offset, int length) {
            int payloadOffset = Messages.getPayloadOffset(buffer, offset);
            return decodePayload(buffer, payloadOffset, offset + length - payloadOffset);
        }

        /** Returns the number of outcomes. */
        public int decodePayload(DirectBuffer buffer, int offset, int length) {
            if (payload.length < length + MAX_RECORD_LENGTH) {
                payload = new byte[2 * (length + MAX_RECORD_LENGTH)];
            }
            buffer.getBytes(offset, payload, 0, length);
            resetContext();
            int count = 0;
            for (; position < length; count++) {
                if (count * OUTCOME_LENGTH == outcomes.capacity()) {
                    outcomes.wrap(Arrays.copyOf(outcomes.byteArray(), 2 * outcomes.capacity()));
                }
                readOutcome(outcomes.byteArray(), ARRAY_BASE_OFFSET + (long) count * OUTCOME_LENGTH);
            }
            if (position != length) {
                throw new IllegalArgumentException("payload ends inside an outcome: length=" + length);
            }
            return count;
        }

        private void readOutcome(byte[] target, long address) {
            long header = UNSAFE.getLong(payload, ARRAY_BASE_OFFSET + position);
            position += HEADER_LENGTH;
            int codes = (int) header;
            int flags = (int) (header >>> (CODES_LENGTH * Byte.SIZE));
            sessionId ^= (int) readNextValue(codes, 0);
            counter ^= readNextValue(codes, 1);
            clientOrderId ^= readNextValue(codes, 2);
            price ^= readNextValue(codes, 3);
            long quantity = readNextValue(codes, 4);
            sequence += readNextValue(codes, 5) + 1;
            long previousSequence = sequence - readNextValue(codes, 6);
            long orderAge = readNextValue(codes, 7);
            long enums = unpackEnums(flags);
            long entryStep = 1;
            long relatedId = 0;
            long filledQuantity = 0;
            long remainingChange = 0;
            if ((flags & RARE_VALUES_FLAG) != 0) {
                codes = UNSAFE.getInt(payload, ARRAY_BASE_OFFSET + position);
                position += CODES_LENGTH;
                enums |= readNextValue(codes, 0);
                login ^= readNextValue(codes, 1);
                accountDistance ^= (int) readNextValue(codes, 2);
                timestampNanos ^= readNextValue(codes, 3);
                entryStep ^= readNextValue(codes, 4);
                relatedId = readNextValue(codes, 5);
                filledQuantity = readNextValue(codes, 6);
                remainingChange = readNextValue(codes, 7);
            }
            entrySequence += entryStep;
            long keptMask = ((flags >>> SHORT_ACK_SHIFT) & 1) - 1L;
            UNSAFE.putLong(target, address, enums);
            UNSAFE.putInt(target, address + GATEWAY_ID, (int) (login >>> GENERATION_BITS));
            UNSAFE.putInt(target, address + SESSION_ID, sessionId);
            UNSAFE.putInt(target, address + ACCOUNT_ID, (sessionId + accountDistance) & (int) keptMask);
            UNSAFE.putLong(target, address + REQUEST_SEQUENCE, (login << COUNTER_BITS) | counter);
            UNSAFE.putLong(target, address + CLIENT_ORDER_ID, clientOrderId & keptMask);
            UNSAFE.putLong(target, address + PRICE, price & (keptMask | ShortAcks.getCancelMask(enums)));
            UNSAFE.putLong(target, address + QUANTITY, quantity);
            UNSAFE.putLong(target, address + RELATED_ID, relatedId);
            UNSAFE.putLong(target, address + TIMESTAMP, timestampNanos);
            UNSAFE.putLong(target, address + SEQUENCE, sequence);
            UNSAFE.putLong(target, address + ENTRY_SEQUENCE, entrySequence);
            UNSAFE.putLong(target, address + PREVIOUS_SEQUENCE, previousSequence);
            UNSAFE.putLong(target, address + ORDER_ID, entrySequence - orderAge);
            UNSAFE.putLong(
                    target,
                    address + REMAINING_QUANTITY,
                    ((quantity - filledQuantity) & ShortAcks.getOpenOrderMask(enums)) + remainingChange);
            UNSAFE.putLong(target, address + FILLED_QUANTITY, filledQuantity);
        }

        private long readNextValue(int codes, int valueIndex) {
            long value = readValue(payload, position, codes, valueIndex);
            position += (int) getLength(codes, valueIndex);
            return value;
        }
    }

    /** Moves COMMON_ENUM_BITS to the low 21 bits. */
    private static int packEnums(long enums) {
        return (int) ((enums & 0x7)
                | ((enums >>> 5) & 0x18)
                | ((enums >>> 11) & 0xE0)
                | ((enums >>> 16) & 0x300)
                | ((enums >>> 22) & 0x400)
                | ((enums >>> 29) & 0x7800)
                | ((enums >>> 33) & 0xF8000)
                | ((enums >>> 36) & 0x100000));
    }

    private static long unpackEnums(long bits) {
        return (bits & 0x7)
                | ((bits & 0x18) << 5)
                | ((bits & 0xE0) << 11)
                | ((bits & 0x300) << 16)
                | ((bits & 0x400) << 22)
                | ((bits & 0x7800) << 29)
                | ((bits & 0xF8000) << 33)
                | ((bits & 0x100000) << 36);
    }
}
