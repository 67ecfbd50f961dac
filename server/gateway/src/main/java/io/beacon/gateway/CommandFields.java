package io.beacon.gateway;

import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.util.Objects;
import org.agrona.MutableDirectBuffer;

/**
 * The fields of one command, reused for every command of a shard. The enum fields are raw bytes, so that an invalid
 * value reaches the matcher, which rejects it with a specific reason.
 */
public final class CommandFields {
    private final EntryEncoder encoder = new EntryEncoder();

    EntryType entryType = EntryType.NULL_VAL;
    long requestSequence;
    int pairId;
    public short side;
    public short orderType;
    public short selfTradePrevention;
    public long clientOrderId;
    public long price;
    public long quantity;
    public long relatedId;

    final OptionalFields optionalFields = new OptionalFields();

    /** See {@link Session#computeOrderDeadlineNanos}. */
    public long deadlineNanos;

    /** Starts the next command; all other fields become 0. */
    public CommandFields reset(EntryType newEntryType, long newRequestSequence, int newPairId) {
        entryType = newEntryType;
        requestSequence = newRequestSequence;
        pairId = newPairId;
        side = 0;
        orderType = 0;
        selfTradePrevention = 0;
        clientOrderId = 0;
        price = 0;
        quantity = 0;
        relatedId = 0;
        optionalFields.clear();
        deadlineNanos = Long.MAX_VALUE;
        return this;
    }

    /** Sets clientOrderId to an identifier that may be text. The matcher rejects the command if text is invalid. */
    public void setClientOrderText(CharSequence text) {
        clientOrderId = ClientOrderTexts.encodeText(text, ContinuationType.CLIENT_ORDER_TEXT, optionalFields);
    }

    /** Does the same for the new identifier of a REPLACE. */
    public void setNewClientOrderText(CharSequence text) {
        relatedId = ClientOrderTexts.encodeText(text, ContinuationType.NEW_CLIENT_ORDER_TEXT, optionalFields);
    }

    /** Throws NullPointerException if entryType is not that of a client's command. */
    CommandType getCommandType() {
        return Objects.requireNonNull(CommandType.findForEntry(entryType));
    }

    /** A transfer key sends only funds commands. Of those, a trading key sends only the query of its own account. */
    boolean isPermitted(int accountId, boolean transferKey) {
        if (!getCommandType().isFundsCommand()) {
            return !transferKey;
        }
        boolean ownQuery = entryType == EntryType.QUERY_FUNDS && clientOrderId == 0 && relatedId == accountId;
        return transferKey || ownQuery;
    }

    /** Writes every byte of an entry at offset 0. */
    void encodeEntry(MutableDirectBuffer entry, int gatewayId, Session session) {
        entry.putLong(0, 0);
        entry.putByte(EntryEncoder.sideEncodingOffset(), (byte) side);
        entry.putByte(EntryEncoder.orderTypeEncodingOffset(), (byte) orderType);
        entry.putByte(EntryEncoder.selfTradePreventionEncodingOffset(), (byte) selfTradePrevention);
        encoder.wrap(entry, 0)
                .entryType(entryType)
                .cancelOnDisconnect(session.hasCancelOnDisconnect() ? BooleanType.TRUE : BooleanType.FALSE)
                .continuationCount((short) Integer.bitCount(optionalFields.getTypeMask()))
                .gatewayId(gatewayId)
                .sessionId(session.getSessionId())
                .accountId(session.getAccountId())
                .requestSequence(requestSequence)
                .clientOrderId(clientOrderId)
                .price(price)
                .quantity(quantity)
                .relatedId(relatedId)
                .timestampNanos(0);
    }
}
