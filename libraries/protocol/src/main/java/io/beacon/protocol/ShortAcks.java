package io.beacon.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * An owner does not send a gateway the fields that an ack repeats from its command, because the gateway holds the command
 * until then: accountId, clientOrderId, relatedId and, except for a cancel, price and quantity. They are decoded as 0, and an
 * open order's remainingQuantity is decoded without its quantity. A gateway discards the ack of a command that it no longer
 * holds. Feeds store and send whole acks, so a session that resumes needs no command.
 *
 * <p>A mask is -1 for true and 0 for false, because the codec could not predict a branch. enums is an outcome's first 8 bytes.
 */
public final class ShortAcks {
    private static final int OUTCOME_TYPE_SHIFT = OutcomeDecoder.outcomeTypeEncodingOffset() * Byte.SIZE;
    private static final int ACCEPTED = OutcomeType.ACCEPTED.value();
    private static final int REJECTED = OutcomeType.REJECTED.value();
    private static final int CANCEL = EntryType.CANCEL.value();
    private static final int REPLACE = EntryType.REPLACE.value();
    private static final int QUERY_FUNDS = EntryType.QUERY_FUNDS.value();

    // These offsets are the same in an entry.
    private static final int SIDE = OutcomeDecoder.sideEncodingOffset();
    private static final int ACCOUNT_ID = OutcomeDecoder.accountIdEncodingOffset();
    private static final int CLIENT_ORDER_ID = OutcomeDecoder.clientOrderIdEncodingOffset();
    private static final int PRICE = OutcomeDecoder.priceEncodingOffset();
    private static final int QUANTITY = OutcomeDecoder.quantityEncodingOffset();
    private static final int RELATED_ID = OutcomeDecoder.relatedIdEncodingOffset();

    private static final int REMAINING_QUANTITY = OutcomeDecoder.remainingQuantityEncodingOffset();

    private ShortAcks() {}

    /** Also true for a whole ack in which these fields are 0, and which {@link #completeAck} therefore does not change. */
    public static boolean isShortAck(DirectBuffer outcome, int offset) {
        long enums = outcome.getLong(offset, LITTLE_ENDIAN);
        long orderBits = outcome.getLong(offset + PRICE) | outcome.getLong(offset + QUANTITY);
        long identifierBits = outcome.getInt(offset + ACCOUNT_ID)
                | outcome.getLong(offset + CLIENT_ORDER_ID)
                | outcome.getLong(offset + RELATED_ID);
        return (~getAckMask(enums) | identifierBits | (orderBits & ~getCancelMask(enums))) == 0;
    }

    /** Restores the ack at offset from its command, which is at offset 0 of entry. Has no effect on any other outcome. */
    public static void completeAck(MutableDirectBuffer ack, int offset, DirectBuffer entry) {
        if (!isShortAck(ack, offset)) {
            return;
        }
        long enums = ack.getLong(offset, LITTLE_ENDIAN);
        long quantity = entry.getLong(QUANTITY, LITTLE_ENDIAN);
        ack.putInt(offset + ACCOUNT_ID, entry.getInt(ACCOUNT_ID));
        ack.putLong(offset + CLIENT_ORDER_ID, entry.getLong(CLIENT_ORDER_ID));
        ack.putLong(offset + RELATED_ID, isAcceptedScopedCommand(enums, entry) ? 0 : entry.getLong(RELATED_ID));
        addToField(ack, offset + PRICE, entry.getLong(PRICE, LITTLE_ENDIAN) & ~getCancelMask(enums));
        addToField(ack, offset + QUANTITY, quantity & ~getCancelMask(enums));
        addToField(ack, offset + REMAINING_QUANTITY, quantity & getOpenOrderMask(enums));
    }

    /** Selects the acks that can be shortened. That of a QUERY_FUNDS has results in the fields of its command. */
    static long getAckMask(long enums) {
        return (matchLowByte(enums >>> OUTCOME_TYPE_SHIFT, ACCEPTED)
                        | matchLowByte(enums >>> OUTCOME_TYPE_SHIFT, REJECTED))
                & ~matchLowByte(enums, QUERY_FUNDS);
    }

    static long getCancelMask(long enums) {
        return matchLowByte(enums, CANCEL);
    }

    /** Selects the outcomes whose remainingQuantity is sent relative to their unfilled quantity. */
    static long getOpenOrderMask(long enums) {
        return matchLowByte(enums >>> OUTCOME_TYPE_SHIFT, ACCEPTED) & ~getCancelMask(enums);
    }

    /** The ack of such a CANCEL or REPLACE does not repeat relatedId. */
    private static boolean isAcceptedScopedCommand(long enums, DirectBuffer entry) {
        long typeMask = getCancelMask(enums) | matchLowByte(enums, REPLACE);
        return (matchLowByte(enums >>> OUTCOME_TYPE_SHIFT, ACCEPTED) & typeMask & entry.getByte(SIDE)) != 0;
    }

    private static long matchLowByte(long bits, int expectedByte) {
        return (((bits & 0xFF) ^ expectedByte) - 1) >> (Long.SIZE - 1);
    }

    private static void addToField(MutableDirectBuffer buffer, int offset, long addend) {
        buffer.putLong(offset, buffer.getLong(offset, LITTLE_ENDIAN) + addend, LITTLE_ENDIAN);
    }
}
