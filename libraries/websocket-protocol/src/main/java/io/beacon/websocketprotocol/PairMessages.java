package io.beacon.websocketprotocol;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.FundsRules;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairIndex;
import java.util.function.Predicate;

/** The symbol field and the pair list, which the trading and market data endpoints share. */
public final class PairMessages {
    private PairMessages() {}

    /** Returns the pair that the message's symbol names. */
    public static DecimalPair decodePair(JsonInput message, PairIndex pairs) throws MessageException {
        DecimalPair pair = pairs.findPair(message.getString(Field.SYMBOL));
        if (pair == null) {
            throw MessageException.createForField(ErrorCode.UNKNOWN_PAIR, Field.SYMBOL, "is not a known pair");
        }
        return pair;
    }

    public static void sendPairList(
            JsonOutput output, WebSocketStream stream, PairIndex pairs, Predicate<PairDefinition> filter) {
        output.beginMessage("pairs").beginArray(Field.PAIRS);
        for (DecimalPair pair : pairs.listPairs()) {
            PairDefinition definition = pair.definition();
            if (filter.test(definition)) {
                output.beginObject()
                        .writeString(Field.SYMBOL, definition.symbol())
                        .writeString(Field.TICK_SIZE, pair.tick().formatCount(1))
                        .writeString(Field.LOT_SIZE, pair.lot().formatCount(1))
                        .writeString(Field.MAX_PRICE, pair.tick().formatCount(definition.maxPrice()))
                        .writeString(Field.MIN_QUANTITY, pair.lot().formatCount(definition.minQuantity()))
                        .writeString(Field.MAX_QUANTITY, pair.lot().formatCount(definition.maxQuantity()))
                        .writeString(
                                Field.PRICE_INCREMENT,
                                pair.tick().formatCount(definition.rules().priceIncrement()))
                        .writeString(
                                Field.QUANTITY_INCREMENT,
                                pair.lot().formatCount(definition.rules().quantityIncrement()))
                        .writeInteger(
                                Field.PRICE_BAND_BASIS_POINTS,
                                definition.rules().priceBandBasisPoints())
                        .writeString(Field.TRADING_STATUS, Labels.formatLabel(pairs.getListedStatus(pair)));
                writeFundsRules(output, pair);
                output.endObject();
            }
        }
        output.endArray().sendMessage(stream);
    }

    private static void writeFundsRules(JsonOutput output, DecimalPair pair) {
        FundsRules funds = pair.definition().rules().funds();
        if (funds != null) {
            output.writeBoolean(Field.FUNDS_CHECK, funds.fundsCheck())
                    .writeInteger(Field.MAKER_FEE_PPM, funds.makerFeePpm())
                    .writeInteger(Field.TAKER_FEE_PPM, funds.takerFeePpm())
                    .writeString(Field.MIN_NOTIONAL, pair.createQuoteUnit().formatCount(funds.minNotional()));
        }
    }

    /** Returns error, or a retryable one if it says that a pair is unknown and the node's catalog may be old. */
    public static MessageException qualifyError(MessageException error, boolean catalogCurrent) {
        return error.code == ErrorCode.UNKNOWN_PAIR && !catalogCurrent
                ? new MessageException(ErrorCode.UNAVAILABLE, null, "the node's list of pairs may be old")
                : error;
    }
}
