package io.beacon.fix;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.math.BigInteger;
import quickfix.field.OrdStatus;

/** An order of the session, as its outcomes so far describe it. Prices are in ticks and quantities in lots. */
final class Order {
    record Key(int pairId, long orderId) {}

    static final String NO_ORDER_ID = "NONE";

    /** Unique in the session. Log records refer to the order by it. */
    final long number;

    /** 0 if the request was invalid; such an order has only its ClOrdID and status. */
    final int pairId;

    String clOrdId;

    /** The fingerprint of the first ClOrdID of an open order that has been replaced, or 0. {@link RetiredIds} stores it. */
    long firstIdFingerprint;

    /** Account (1) of its NewOrderSingle, or "". */
    String account = "";

    char status = OrdStatus.PENDING_NEW;
    long clientOrderId;

    /** 0 until the order is accepted. */
    long orderId;

    /** Distinguishes the order from those that had its orderId in a discarded history, or is 0. See {@link ReportIds}. */
    long historyTag;

    Side side = Side.NONE;
    OrderType orderType = OrderType.NONE;

    /** 0 for a market order, and if unknown. */
    long price;

    long quantity;
    long filledQuantity;

    /** The sum of price times quantity, and of quantity, over the fills that this session has seen. */
    BigInteger observedNotional = BigInteger.ZERO;

    long observedQuantity;

    Order(long number, int pairId, String clOrdId) {
        this.number = number;
        this.pairId = pairId;
        this.clOrdId = clOrdId;
    }

    static Order decodeOrder(RecordBuffer record) {
        Order order = new Order(record.readLong(), record.readInt(), record.readString());
        int statusByte = record.readByte();
        order.status = (char) (statusByte & ~RecordBuffer.EXTENSION_FLAG);
        order.clientOrderId = record.readLong();
        order.orderId = record.readLong();
        int sideByte = record.readByte();
        order.side = Side.get((short) (sideByte & ~RecordBuffer.EXTENSION_FLAG));
        order.orderType = OrderType.get((short) record.readByte());
        order.price = record.readLong();
        order.quantity = record.readLong();
        order.filledQuantity = record.readLong();
        order.observedNotional = new BigInteger(record.readArray());
        order.observedQuantity = record.readLong();
        order.account = statusByte == order.status ? "" : record.readString();
        order.historyTag = sideByte == order.side.value() ? 0 : record.readLong();
        return order;
    }

    void encodeOrder(RecordBuffer record) {
        record.writeLong(number)
                .writeInt(pairId)
                .writeString(clOrdId)
                .writeByte(account.isEmpty() ? status : status | RecordBuffer.EXTENSION_FLAG);
        record.writeLong(clientOrderId)
                .writeLong(orderId)
                .writeByte(historyTag == 0 ? side.value() : side.value() | RecordBuffer.EXTENSION_FLAG)
                .writeByte(orderType.value());
        record.writeLong(price).writeLong(quantity).writeLong(filledQuantity);
        record.writeArray(observedNotional.toByteArray()).writeLong(observedQuantity);
        if (!account.isEmpty()) {
            record.writeString(account);
        }
        if (historyTag != 0) {
            record.writeLong(historyTag);
        }
    }

    /** The sessions of an account share its client order identifiers, so each FIX session has its own range. */
    static long createClientOrderId(int sessionId, long orderNumber) {
        return Records.createReservedClientOrderId(sessionId, orderNumber);
    }

    /** Copies every field that outcomes determine. */
    void copyState(Order source) {
        status = source.status;
        clientOrderId = source.clientOrderId;
        orderId = source.orderId;
        side = source.side;
        orderType = source.orderType;
        price = source.price;
        quantity = source.quantity;
        filledQuantity = source.filledQuantity;
        observedNotional = source.observedNotional;
        observedQuantity = source.observedQuantity;
    }

    boolean hasSameState(Order other) {
        return status == other.status
                && clientOrderId == other.clientOrderId
                && price == other.price
                && quantity == other.quantity
                && filledQuantity == other.filledQuantity;
    }

    /** Returns the value of OrderID (37). */
    String formatOrderId() {
        return orderId == 0 ? NO_ORDER_ID : pairId + "-" + orderId + ReportIds.formatSuffix(historyTag);
    }

    boolean isClosed() {
        return status == OrdStatus.FILLED || status == OrdStatus.CANCELED || status == OrdStatus.REJECTED;
    }

    /** A maker trades at its limit, except in an auction. */
    static boolean isFillAtLimit(OutcomeDecoder outcome) {
        return outcome.outcomeType() == OutcomeType.FILL
                && outcome.placement() == Placement.RESTING
                && outcome.reason() != OutcomeReason.AUCTION;
    }

    /** Applies an accepted command of this order, or an order report. */
    void applyOutcome(OutcomeDecoder outcome) {
        orderId = outcome.orderId();
        side = outcome.side();
        orderType = outcome.orderType();
        filledQuantity = outcome.filledQuantity();
        boolean fill = outcome.outcomeType() == OutcomeType.FILL;
        if (fill) {
            quantity = filledQuantity + outcome.remainingQuantity();
            observedNotional = observedNotional.add(
                    BigInteger.valueOf(outcome.price()).multiply(BigInteger.valueOf(outcome.quantity())));
            observedQuantity += outcome.quantity();
            if (isFillAtLimit(outcome)) {
                price = outcome.price();
            }
        } else {
            price = outcome.price();
            quantity = outcome.quantity();
        }
        boolean renamed = outcome.outcomeType() == OutcomeType.ACCEPTED
                && outcome.entryType() == EntryType.REPLACE
                && outcome.relatedId() != 0;
        clientOrderId = renamed ? outcome.relatedId() : outcome.clientOrderId();
        if (outcome.remainingQuantity() > 0) {
            status = filledQuantity > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
        } else {
            status = fill ? OrdStatus.FILLED : OrdStatus.CANCELED;
        }
    }
}
