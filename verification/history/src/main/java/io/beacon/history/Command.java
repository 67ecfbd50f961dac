package io.beacon.history;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.reference.Outcomes;
import java.util.LinkedHashMap;
import java.util.Map;

/** The content of a client command. enums has the entryType, side, orderType and selfTradePrevention, lowest byte first. */
record Command(
        long requestSequence, int pairId, int enums, long clientOrderId, long price, long quantity, long relatedId) {
    private static final int ENTRY_TYPE_MASK = 0xFF;
    private static final int SIDE_MASK = 0xFF00;

    static Command decodeRecord(HistoryRecord record) {
        return new Command(
                record.getLong(HistoryRecord.SEQUENCE_OFFSET),
                record.getPairId(),
                record.getInt(HistoryRecord.ENUMS_OFFSET),
                record.getLong(HistoryRecord.CLIENT_ORDER_ID_OFFSET),
                record.getLong(HistoryRecord.PRICE_OFFSET),
                record.getLong(HistoryRecord.QUANTITY_OFFSET),
                record.getLong(HistoryRecord.RELATED_ID_OFFSET));
    }

    /**
     * Returns the command that ack, the answer to this one, repeats. It omits the order fields that an accepted CANCEL or REPLACE
     * adds, except those that a scoped one requires: the side, and the orderId as relatedId.
     */
    Command decodeAck(int ackPairId, OutcomeDecoder ack) {
        boolean isAccepted = ack.outcomeType() == OutcomeType.ACCEPTED;
        boolean isAcceptedCancel = isAccepted && ack.entryType() == EntryType.CANCEL;
        boolean namesOrder = ack.entryType() == EntryType.CANCEL || ack.entryType() == EntryType.REPLACE;
        boolean isScoped = namesOrder && (enums & SIDE_MASK) != 0;
        int ackEnums = ack.buffer().getInt(ack.offset());
        if (isAccepted && namesOrder) {
            ackEnums &= isScoped ? ENTRY_TYPE_MASK | SIDE_MASK : ENTRY_TYPE_MASK;
        }
        long ackRelatedId = ack.relatedId();
        if (isAccepted && ack.entryType() == EntryType.QUERY_FUNDS) {
            // The ack has the allowance in these fields. A query by position ignores its relatedId.
            long queriedId = clientOrderId == 0 ? ackRelatedId : relatedId;
            return new Command(ack.requestSequence(), ackPairId, ackEnums, clientOrderId, price, quantity, queriedId);
        }
        if (isScoped && ackRelatedId == 0) {
            // A rejected entry has no orderId if the gateway submitted it before the order's ack.
            ackRelatedId = isAccepted ? ack.orderId() : relatedId;
        }
        return new Command(
                ack.requestSequence(),
                ackPairId,
                ackEnums,
                ack.clientOrderId(),
                isAcceptedCancel ? 0 : ack.price(),
                isAcceptedCancel ? 0 : ack.quantity(),
                ackRelatedId);
    }

    Map<String, Object> getFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("requestSequence", requestSequence);
        fields.put("pairId", pairId);
        fields.put("entryType", Outcomes.formatEnum(EntryType.get(getEnumByte(0)), getEnumByte(0)));
        fields.put("side", Outcomes.formatEnum(Side.get(getEnumByte(1)), getEnumByte(1)));
        fields.put("orderType", Outcomes.formatEnum(OrderType.get(getEnumByte(2)), getEnumByte(2)));
        fields.put("selfTradePrevention", Outcomes.formatEnum(SelfTradePrevention.get(getEnumByte(3)), getEnumByte(3)));
        fields.put("clientOrderId", clientOrderId);
        fields.put("price", price);
        fields.put("quantity", quantity);
        fields.put("relatedId", relatedId);
        return fields;
    }

    private short getEnumByte(int index) {
        return (short) ((enums >>> (index * Byte.SIZE)) & 0xFF);
    }
}
