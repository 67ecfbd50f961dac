package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.getUnsignedByte;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;

/** Reads a journal entry by address. Enumerated fields are raw values, because an entry can contain any bytes. */
final class EntryRecord {
    static final int NO_SIDE = Side.NONE.value();
    static final int BUY = Side.BUY.value();
    static final int SELL = Side.SELL.value();
    static final int CANCEL_TAKER = SelfTradePrevention.CANCEL_TAKER.value();
    static final int CANCEL_MAKER = SelfTradePrevention.CANCEL_MAKER.value();
    static final int CANCEL_BOTH = SelfTradePrevention.CANCEL_BOTH.value();

    /** These two select bytes of an entry's first word. */
    static final long TYPE_MASK = 0xFF;

    static final long TYPE_AND_COUNT_MASK =
            TYPE_MASK | 0xFFL << (EntryDecoder.continuationCountEncodingOffset() * Byte.SIZE);

    private static final int TRUE = BooleanType.TRUE.value();
    private static final EntryType[] ENTRY_TYPES = new EntryType[256];

    static {
        for (short value = 0; value < ENTRY_TYPES.length; value++) {
            ENTRY_TYPES[value] = EntryType.get(value);
        }
    }

    private EntryRecord() {}

    static int getRawEntryType(long entry) {
        return getUnsignedByte(entry + EntryDecoder.entryTypeEncodingOffset());
    }

    static EntryType getEntryType(long entry) {
        return ENTRY_TYPES[getRawEntryType(entry)];
    }

    static int getContinuationCount(long entry) {
        return getUnsignedByte(entry + EntryDecoder.continuationCountEncodingOffset());
    }

    static int getSide(long entry) {
        return getUnsignedByte(entry + EntryDecoder.sideEncodingOffset());
    }

    static int getOrderType(long entry) {
        return getUnsignedByte(entry + EntryDecoder.orderTypeEncodingOffset());
    }

    static int getSelfTradePrevention(long entry) {
        return getUnsignedByte(entry + EntryDecoder.selfTradePreventionEncodingOffset());
    }

    static int getRawCancelOnDisconnect(long entry) {
        return getUnsignedByte(entry + EntryDecoder.cancelOnDisconnectEncodingOffset());
    }

    static boolean hasCancelOnDisconnect(long entry) {
        return getRawCancelOnDisconnect(entry) == TRUE;
    }

    /** Returns accountId above sessionId. */
    static long getSessionAndAccountIds(long entry) {
        return getLong(entry + EntryDecoder.sessionIdEncodingOffset());
    }

    static int getGatewayId(long entry) {
        return getInt(entry + EntryDecoder.gatewayIdEncodingOffset());
    }

    static int getSessionId(long entry) {
        return getInt(entry + EntryDecoder.sessionIdEncodingOffset());
    }

    static int getAccountId(long entry) {
        return getInt(entry + EntryDecoder.accountIdEncodingOffset());
    }

    static long getRequestSequence(long entry) {
        return getLong(entry + EntryDecoder.requestSequenceEncodingOffset());
    }

    static long getClientOrderId(long entry) {
        return getLong(entry + EntryDecoder.clientOrderIdEncodingOffset());
    }

    static long getPrice(long entry) {
        return getLong(entry + EntryDecoder.priceEncodingOffset());
    }

    static long getQuantity(long entry) {
        return getLong(entry + EntryDecoder.quantityEncodingOffset());
    }

    static long getRelatedId(long entry) {
        return getLong(entry + EntryDecoder.relatedIdEncodingOffset());
    }

    static long getTimestampNanos(long entry) {
        return getLong(entry + EntryDecoder.timestampNanosEncodingOffset());
    }
}
