package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.DecimalUnit;
import io.beacon.gateway.CommandFields;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import java.util.EnumSet;
import java.util.Set;

/** The JSON fields of the commands of docs/funds.md, and of their acks. */
final class FundsMessages {
    static final Set<Field> QUERY_FIELDS = EnumSet.of(Field.TYPE, Field.REQUEST_ID, Field.SYMBOL, Field.ACCOUNT_ID);
    static final Set<Field> TRANSFER_FIELDS = EnumSet.of(
            Field.TYPE,
            Field.REQUEST_ID,
            Field.SYMBOL,
            Field.ACCOUNT_ID,
            Field.TRANSFER_NUMBER,
            Field.BASE_AMOUNT,
            Field.QUOTE_AMOUNT);

    private FundsMessages() {}

    static void decodeTransfer(JsonInput input, DecimalPair pair, CommandFields fields) throws MessageException {
        fields.clientOrderId = input.getIdentifier(Field.TRANSFER_NUMBER);
        fields.relatedId = input.getInteger(Field.ACCOUNT_ID, Integer.MAX_VALUE);
        fields.quantity = input.getOptionalDecimal(Field.BASE_AMOUNT, pair.lot());
        fields.price = input.getOptionalDecimal(Field.QUOTE_AMOUNT, pair.createQuoteUnit());
    }

    static void writeAck(JsonOutput output, DecimalPair pair, OutcomeDecoder ack) {
        if (ack.outcomeType() != OutcomeType.ACCEPTED || ack.entryType() == EntryType.RECONCILE_FUNDS) {
            return;
        }
        DecimalUnit quote = pair.createQuoteUnit();
        output.writeInteger(Field.ACCOUNT_ID, ack.relatedId());
        if (ack.entryType() == EntryType.QUERY_FUNDS) {
            output.writeString(Field.FREE_BASE, pair.lot().formatCount(ack.quantity()))
                    .writeString(Field.RESERVED_BASE, pair.lot().formatCount(ack.filledQuantity()))
                    .writeString(Field.FREE_QUOTE, quote.formatCount(ack.price()))
                    .writeString(Field.RESERVED_QUOTE, quote.formatCount(ack.remainingQuantity()));
            output.writeOptionalIdentifier(Field.LAST_TRANSFER_NUMBER, ack.clientOrderId());
            output.writeOptionalIdentifier(Field.HISTORY_GENERATION, ack.orderId());
        } else {
            output.writeIdentifier(Field.TRANSFER_NUMBER, ack.clientOrderId())
                    .writeString(Field.BASE_AMOUNT, pair.lot().formatCount(ack.filledQuantity()))
                    .writeString(Field.QUOTE_AMOUNT, quote.formatCount(ack.remainingQuantity()))
                    .writeBoolean(Field.REPEATED, ack.orderId() != ack.entrySequence());
        }
    }
}
