package io.beacon.fix;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import org.jspecify.annotations.Nullable;

/** A parsed application message. It is either one command for the session core, or answered from the session's state. */
final class Request {
    // The supported values of MsgType (35).
    static final char NEW_ORDER = 'D';
    static final char CANCEL = 'F';
    static final char REPLACE = 'G';
    static final char STATUS = 'H';
    static final char MASS_CANCEL = 'q';
    static final char SECURITY_LIST = 'x';

    /** Stands for the MsgType AF. */
    static final char MASS_STATUS = '*';
    /** Stands for the MsgType BB. */
    static final char QUERY_FUNDS = '$';
    /** Stands for a MASS_CANCEL with a timeout, which is in quantity. */
    static final char CANCEL_ALL_AFTER = '@';

    /** One of the constants above. */
    final char type;

    /** The fields that an answer repeats, as the client sent them; "" if absent. */
    String clOrdId = "";

    String origClOrdId = "";
    String symbol = "";
    String sideText = "";
    String account = "";

    /** Like the fields above, but "" in a command, which has quantity and price instead. */
    String quantityText = "";

    String priceText = "";

    /** OrdStatusReqID, MassStatusReqID, SecurityReqID or MassCancelRequestType. */
    String qualifier = "";

    /** Whether clOrdId is new, and from now on identifies this request. */
    boolean reservesClOrdId;

    /** Whether the answer is the order's status: for a status request, and for a possible duplicate of a known request. */
    boolean statusRequested;

    @Nullable
    Failure failure;

    int pairId;
    Side side = Side.NONE;
    OrderType orderType = OrderType.NONE;
    SelfTradePrevention selfTradePrevention = SelfTradePrevention.CANCEL_TAKER;
    long clientOrderId;
    /** The quote amount of a QUOTE_MARKET order. */
    long price;

    long quantity;

    /** Set by {@link TradingState}: the order that the request creates or names. */
    @Nullable
    Order order;

    Request(char type) {
        this.type = type;
    }

    static Request decodeRequest(RecordBuffer record) {
        int typeByte = record.readByte();
        Request request = new Request((char) (typeByte & ~RecordBuffer.EXTENSION_FLAG));
        request.clOrdId = record.readString();
        request.origClOrdId = record.readString();
        request.symbol = record.readString();
        request.sideText = record.readString();
        request.qualifier = record.readString();
        request.reservesClOrdId = record.readByte() != 0;
        request.statusRequested = record.readByte() != 0;
        if (record.readByte() != 0) {
            request.failure = new Failure(record.readString(), record.readByte() != 0, record.readString());
        }
        request.pairId = record.readInt();
        request.side = Side.get((short) record.readByte());
        request.orderType = OrderType.get((short) record.readByte());
        request.selfTradePrevention = SelfTradePrevention.get((short) record.readByte());
        request.clientOrderId = record.readLong();
        request.price = record.readLong();
        request.quantity = record.readLong();
        if (typeByte != request.type) {
            request.account = record.readString();
            request.quantityText = record.readString();
            request.priceText = record.readString();
        }
        return request;
    }

    void encodeRequest(RecordBuffer record) {
        boolean extended = !account.isEmpty() || !quantityText.isEmpty() || !priceText.isEmpty();
        record.writeByte(extended ? type | RecordBuffer.EXTENSION_FLAG : type)
                .writeString(clOrdId)
                .writeString(origClOrdId)
                .writeString(symbol);
        record.writeString(sideText).writeString(qualifier);
        record.writeByte(reservesClOrdId ? 1 : 0)
                .writeByte(statusRequested ? 1 : 0)
                .writeByte(failure == null ? 0 : 1);
        if (failure != null) {
            record.writeString(failure.code())
                    .writeByte(failure.retryable() ? 1 : 0)
                    .writeString(failure.detail());
        }
        record.writeInt(pairId)
                .writeByte(side.value())
                .writeByte(orderType.value())
                .writeByte(selfTradePrevention.value());
        record.writeLong(clientOrderId).writeLong(price).writeLong(quantity);
        if (extended) {
            record.writeString(account).writeString(quantityText).writeString(priceText);
        }
    }

    boolean isCommand() {
        return failure == null && !statusRequested && !isListRequest();
    }

    /** Returns whether the response is a series of messages. */
    boolean isListRequest() {
        return type == MASS_STATUS || type == SECURITY_LIST;
    }

    /** Returns whether the command concerns the account, and no single order. */
    boolean isAccountCommand() {
        return type == MASS_CANCEL || type == CANCEL_ALL_AFTER || type == QUERY_FUNDS;
    }

    EntryType getEntryType() {
        return switch (type) {
            case NEW_ORDER -> EntryType.NEW_ORDER;
            case CANCEL -> EntryType.CANCEL;
            case REPLACE -> EntryType.REPLACE;
            case MASS_CANCEL -> EntryType.MASS_CANCEL;
            case CANCEL_ALL_AFTER -> EntryType.CANCEL_ALL_AFTER;
            case QUERY_FUNDS -> EntryType.QUERY_FUNDS;
            default -> EntryType.LIST_ORDERS;
        };
    }
}
