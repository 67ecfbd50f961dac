package io.beacon.protocol;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.OutcomeDecoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The payload of an OutcomeBatch. It is lossless for any records, and each payload is independent of the others.
 *
 * <p>A record is a 16-bit mask, two varints, and one varint for each set bit. The values are the differences between the
 * fields and their predictions, which come from the previous record and from other fields; the mask omits the zeros. The
 * trailing zero bits of a varint's first byte give its length, so neither side loops over bytes.
 */
public final class OutcomeCodec {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);

    /** The mask, 18 varints of 9 bytes, and the rest of the last 8-byte access. */
    private static final int MAX_RECORD_LENGTH = Short.BYTES + 18 * 9 + Long.BYTES;

    private static final int MAX_SHORT_VARINT_BITS = 56;

    /** The bits of the first 8 bytes, which are enumerations, that nearly every outcome may set. */
    private static final long COMMON_ENUM_BITS = 0x01_00_0F_01_00_07_03_07L;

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
        int mask;
        int gatewayId;
        int sessionId;
        int accountId;
        long generation;
        long clientOrderIdExcess;
        long price;
        long timestampNanos;
        long sequence;
        long entrySequence;

        final void resetContext() {
            position = 0;
            gatewayId = 0;
            sessionId = 0;
            accountId = 0;
            generation = 0;
            clientOrderIdExcess = 0;
            price = 0;
            timestampNanos = 0;
            sequence = 0;
            entrySequence = 0;
        }
    }

    /** Builds one payload at a time. Not thread safe. */
    public static final class Encoder extends Context {
        private final UnsafeBuffer buffer = new UnsafeBuffer(payload);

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
            for (int index = 0; index < outcomeCount; index++) {
                appendOutcome(outcomes, offset + index * OUTCOME_LENGTH);
            }
        }

        public void appendOutcome(DirectBuffer source, int offset) {
            if (position + MAX_RECORD_LENGTH > payload.length) {
                payload = Arrays.copyOf(payload, 2 * payload.length);
                buffer.wrap(payload);
            }
            int maskPosition = position;
            position += Short.BYTES;
            long enums = source.getLong(offset, LITTLE_ENDIAN);
            position += writeVarint(packEnums(enums));
            writeOptional(enums & ~COMMON_ENUM_BITS);
            writeIdentity(source, offset);
            writeSequences(source, offset);
            writeOrder(source, offset, enums);
            SHORT.set(payload, maskPosition, (short) mask);
        }

        private void writeIdentity(DirectBuffer source, int offset) {
            int gatewayChange = source.getInt(offset + GATEWAY_ID, LITTLE_ENDIAN) ^ gatewayId;
            int sessionChange = source.getInt(offset + SESSION_ID, LITTLE_ENDIAN) - sessionId;
            int accountChange = source.getInt(offset + ACCOUNT_ID, LITTLE_ENDIAN) - accountId;
            writeOptional(Integer.toUnsignedLong(gatewayChange));
            writeSigned(sessionChange);
            writeSigned(accountChange - sessionChange);
            gatewayId ^= gatewayChange;
            sessionId += sessionChange;
            accountId += accountChange;
            long requestSequence = source.getLong(offset + REQUEST_SEQUENCE, LITTLE_ENDIAN);
            long counter = RequestSequences.getCounter(requestSequence);
            position += writeVarint(counter);
            generation = writeDifference(RequestSequences.getGeneration(requestSequence), generation);
            clientOrderIdExcess = writeDifference(
                    source.getLong(offset + CLIENT_ORDER_ID, LITTLE_ENDIAN) - counter, clientOrderIdExcess);
        }

        private void writeSequences(DirectBuffer source, int offset) {
            timestampNanos = writeDifference(source.getLong(offset + TIMESTAMP, LITTLE_ENDIAN), timestampNanos);
            sequence = writeDifference(source.getLong(offset + SEQUENCE, LITTLE_ENDIAN), sequence + 1);
            entrySequence = writeDifference(source.getLong(offset + ENTRY_SEQUENCE, LITTLE_ENDIAN), entrySequence + 1);
            writeOptional(sequence - source.getLong(offset + PREVIOUS_SEQUENCE, LITTLE_ENDIAN));
        }

        private void writeOrder(DirectBuffer source, int offset, long enums) {
            long quantity = source.getLong(offset + QUANTITY, LITTLE_ENDIAN);
            long filledQuantity = source.getLong(offset + FILLED_QUANTITY, LITTLE_ENDIAN);
            writeOptional(entrySequence - source.getLong(offset + ORDER_ID, LITTLE_ENDIAN));
            writeOptional(source.getLong(offset + RELATED_ID, LITTLE_ENDIAN));
            price = writeDifference(source.getLong(offset + PRICE, LITTLE_ENDIAN), price);
            writeOptional(quantity);
            writeOptional(filledQuantity);
            writeSigned(source.getLong(offset + REMAINING_QUANTITY, LITTLE_ENDIAN)
                    - predictRemainingQuantity(enums, quantity, filledQuantity));
        }

        /** Returns value. */
        private long writeDifference(long value, long prediction) {
            writeSigned(value - prediction);
            return value;
        }

        private void writeSigned(long value) {
            writeOptional((value << 1) ^ (value >> 63));
        }

        /** Has no branch, because whether value is 0 is not predictable. */
        private void writeOptional(long value) {
            int present = (int) ((value | -value) >>> 63);
            mask = (mask << 1) | present;
            position += writeVarint(value) & -present;
        }

        /** Writes at position, and returns the length. */
        private int writeVarint(long value) {
            if (value >>> MAX_SHORT_VARINT_BITS != 0) {
                payload[position] = 0;
                LONG.set(payload, position + 1, value);
                return 1 + Long.BYTES;
            }
            int extraLength = ((63 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // Divides by 7.
            LONG.set(payload, position, ((value << 1) | 1) << extraLength);
            return extraLength + 1;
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
                readOutcome(outcomes.byteArray(), count * OUTCOME_LENGTH);
            }
            if (position != length) {
                throw new IllegalArgumentException("payload ends inside an outcome: length=" + length);
            }
            return count;
        }

        private void readOutcome(byte[] target, int offset) {
            mask = (short) SHORT.get(payload, position) << Short.SIZE;
            position += Short.BYTES;
            long enums = unpackEnums(readVarint(-1)) | readOptional();
            LONG.set(target, offset, enums);
            readIdentity(target, offset);
            readSequences(target, offset);
            readOrder(target, offset, enums);
        }

        private void readIdentity(byte[] target, int offset) {
            gatewayId ^= (int) readOptional();
            int sessionChange = (int) readSigned();
            sessionId += sessionChange;
            accountId += sessionChange + (int) readSigned();
            outcomes.putInt(offset + GATEWAY_ID, gatewayId, LITTLE_ENDIAN);
            outcomes.putInt(offset + SESSION_ID, sessionId, LITTLE_ENDIAN);
            outcomes.putInt(offset + ACCOUNT_ID, accountId, LITTLE_ENDIAN);
            long counter = readVarint(-1);
            generation += readSigned();
            clientOrderIdExcess += readSigned();
            LONG.set(
                    target,
                    offset + REQUEST_SEQUENCE,
                    RequestSequences.createRequestSequence((int) generation, counter));
            LONG.set(target, offset + CLIENT_ORDER_ID, counter + clientOrderIdExcess);
        }

        private void readSequences(byte[] target, int offset) {
            timestampNanos += readSigned();
            sequence += 1 + readSigned();
            entrySequence += 1 + readSigned();
            LONG.set(target, offset + TIMESTAMP, timestampNanos);
            LONG.set(target, offset + SEQUENCE, sequence);
            LONG.set(target, offset + ENTRY_SEQUENCE, entrySequence);
            LONG.set(target, offset + PREVIOUS_SEQUENCE, sequence - readOptional());
        }

        private void readOrder(byte[] target, int offset, long enums) {
            LONG.set(target, offset + ORDER_ID, entrySequence - readOptional());
            LONG.set(target, offset + RELATED_ID, readOptional());
            price += readSigned();
            long quantity = readOptional();
            long filledQuantity = readOptional();
            LONG.set(target, offset + PRICE, price);
            LONG.set(target, offset + QUANTITY, quantity);
            LONG.set(target, offset + FILLED_QUANTITY, filledQuantity);
            LONG.set(
                    target,
                    offset + REMAINING_QUANTITY,
                    predictRemainingQuantity(enums, quantity, filledQuantity) + readSigned());
        }

        private long readSigned() {
            long value = readOptional();
            return (value >>> 1) ^ -(value & 1);
        }

        private long readOptional() {
            int presentBits = mask >> 31;
            mask <<= 1;
            return readVarint(presentBits);
        }

        /** presentBits is -1, or 0 to read nothing and return 0. */
        private long readVarint(int presentBits) {
            long word = ((long) LONG.get(payload, position) & presentBits) | (presentBits + 1);
            if ((byte) word == 0) {
                position += 1 + Long.BYTES;
                return (long) LONG.get(payload, position - Long.BYTES);
            }
            int length = Long.numberOfTrailingZeros(word) + 1;
            position += length & presentBits;
            return (word << (Long.SIZE - Byte.SIZE * length)) >>> (Long.SIZE - 7 * length);
        }
    }

    /** Moves COMMON_ENUM_BITS to the low 14 bits. */
    private static long packEnums(long enums) {
        return (enums & 0x7)
                | ((enums >>> 5) & 0x18)
                | ((enums >>> 11) & 0xE0)
                | ((enums >>> 24) & 0x100)
                | ((enums >>> 31) & 0x1E00)
                | ((enums >>> 43) & 0x2000);
    }

    private static long unpackEnums(long bits) {
        return (bits & 0x7)
                | ((bits & 0x18) << 5)
                | ((bits & 0xE0) << 11)
                | ((bits & 0x100) << 24)
                | ((bits & 0x1E00) << 31)
                | ((bits & 0x2000) << 43);
    }

    /** A resting order has its unfilled quantity left, and most others have nothing. */
    private static long predictRemainingQuantity(long enums, long quantity, long filledQuantity) {
        return (quantity - filledQuantity) & -((enums >>> (OutcomeDecoder.placementEncodingOffset() * Byte.SIZE)) & 1);
    }
}
