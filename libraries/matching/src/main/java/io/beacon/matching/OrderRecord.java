package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

/** The layout of an order: one 64-byte line. Accessors take its address. Links are indexes of order records. */
final class OrderRecord {
    static final int LENGTH = 64;
    static final int PREVIOUS_IN_SEGMENT = 0;
    static final int NEXT_IN_SEGMENT = 4;
    static final int PREVIOUS_IN_ACCOUNT = 8;
    static final int NEXT_IN_ACCOUNT = 12;
    /** NO_RECORD in a free record. */
    static final int SESSION_INDEX = 16;
    /** The index in {@link LevelSegments}, and in the highest bit the listing parity of {@link AccountScans}. */
    static final int SEGMENT_AND_PARITY = 20;

    static final int CLIENT_ORDER_ID = 24;
    static final int PRICE = 32;
    static final int QUANTITY = 40;
    static final int FILLED_QUANTITY = 48;
    static final int PADDING = 62;
    static final int MAX_ORDER_TYPE = 7;
    /** The bytes of side, orderType and selfTradePrevention in the first word of an entry or an outcome. */
    static final long ATTRIBUTE_BYTES_MASK = 0xFFFFFF00L;

    /** From the lowest bit: orderId (48 bits), PADDING (8), side (2), orderType (3), selfTradePrevention (2), and whether {@link OrderFieldTable} has a record of the order (1). */
    private static final int ID_AND_ATTRIBUTES = 56;

    private static final int SIDE_SHIFT = 56;
    private static final int ORDER_TYPE_SHIFT = 58;
    private static final int SELF_TRADE_PREVENTION_SHIFT = 61;

    private OrderRecord() {}

    /** Sets all fields except the links from a valid NEW_ORDER entry. */
    static void initializeOrder(long order, long entry, long orderId, int sessionIndex) {
        putInt(order + SESSION_INDEX, sessionIndex);
        putLong(order + CLIENT_ORDER_ID, EntryRecord.getClientOrderId(entry));
        putLong(order + PRICE, EntryRecord.getPrice(entry));
        putLong(order + QUANTITY, EntryRecord.getQuantity(entry));
        putLong(order + FILLED_QUANTITY, 0);
        putLong(
                order + ID_AND_ATTRIBUTES,
                orderId
                        | (long) EntryRecord.getSide(entry) << SIDE_SHIFT
                        | (long) EntryRecord.getOrderType(entry) << ORDER_TYPE_SHIFT
                        | (long) EntryRecord.getSelfTradePrevention(entry) << SELF_TRADE_PREVENTION_SHIFT);
    }

    /** Copies all fields except the links. */
    static void copyOrder(long source, long destination) {
        putInt(destination + SESSION_INDEX, getSessionIndex(source));
        putLong(destination + CLIENT_ORDER_ID, getClientOrderId(source));
        putLong(destination + PRICE, getPrice(source));
        putLong(destination + QUANTITY, getQuantity(source));
        putLong(destination + FILLED_QUANTITY, getFilledQuantity(source));
        putLong(destination + ID_AND_ATTRIBUTES, getLong(source + ID_AND_ATTRIBUTES));
    }

    /** Hashes all fields except the links. A session's index is its rank by first entry, so it is logical state. */
    static long hashOrder(long order) {
        // Factors of 32 bits fit in the instruction.
        return Hashes.mixBits(getLong(order + ID_AND_ATTRIBUTES) * 0xD6E8FEB86659FD93L
                + getClientOrderId(order) * 0x78BD642F
                + getPrice(order) * 0x60B428DB
                + getQuantity(order) * 0x5C88C6E3
                + getFilledQuantity(order) * 0x75374CC3
                + getSessionIndex(order));
    }

    static long getOrderId(long order) {
        return getLong(order + ID_AND_ATTRIBUTES) & ((1L << SIDE_SHIFT) - 1);
    }

    static int getSide(long order) {
        return (int) (getLong(order + ID_AND_ATTRIBUTES) >>> SIDE_SHIFT) & 3;
    }

    static int getOrderType(long order) {
        return (int) (getLong(order + ID_AND_ATTRIBUTES) >>> ORDER_TYPE_SHIFT) & MAX_ORDER_TYPE;
    }

    static int getSelfTradePrevention(long order) {
        return (int) (getLong(order + ID_AND_ATTRIBUTES) >>> SELF_TRADE_PREVENTION_SHIFT) & 3;
    }

    static boolean hasOptionalFields(long order) {
        return getLong(order + ID_AND_ATTRIBUTES) < 0;
    }

    static void setHasOptionalFields(long order, boolean hasFields) {
        long bits = getLong(order + ID_AND_ATTRIBUTES) & Long.MAX_VALUE;
        putLong(order + ID_AND_ATTRIBUTES, hasFields ? bits | Long.MIN_VALUE : bits);
    }

    /** Returns the attributes at their positions in ATTRIBUTE_BYTES_MASK. */
    static long getAttributeBytes(long order) {
        long attributes = getLong(order + ID_AND_ATTRIBUTES) >>> SIDE_SHIFT;
        return ((attributes << 8) | (attributes << (16 - 2)) | (attributes << (24 - 5))) & 0x03070300L;
    }

    static int getSessionIndex(long order) {
        return getInt(order + SESSION_INDEX);
    }

    static int getSegmentIndex(long order) {
        return getInt(order + SEGMENT_AND_PARITY) & Integer.MAX_VALUE;
    }

    static long getClientOrderId(long order) {
        return getLong(order + CLIENT_ORDER_ID);
    }

    static long getPrice(long order) {
        return getLong(order + PRICE);
    }

    static long getQuantity(long order) {
        return getLong(order + QUANTITY);
    }

    static long getFilledQuantity(long order) {
        return getLong(order + FILLED_QUANTITY);
    }

    static long getRemainingQuantity(long order) {
        return getQuantity(order) - getFilledQuantity(order);
    }

    static void addFilledQuantity(long order, long quantity) {
        putLong(order + FILLED_QUANTITY, getFilledQuantity(order) + quantity);
    }
}
