package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.feed.statistics.Candle;
import io.beacon.feed.statistics.Trade;
import io.beacon.protocol.codec.Side;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import org.jspecify.annotations.Nullable;

/** Writes the fields of trades and candles into the current JSON object. */
final class TradeMessages {
    private TradeMessages() {}

    static JsonOutput writeTrade(JsonOutput output, DecimalPair pair, Trade trade) {
        return output.writeInteger(Field.SEQUENCE, trade.sequence())
                .writeIdentifier(Field.TIMESTAMP_NANOS, trade.timestampNanos())
                .writeLabel(Field.TAKER_SIDE, Labels.SIDES.getLabel((trade.takerBuys() ? Side.BUY : Side.SELL).value()))
                .writeString(Field.PRICE, pair.tick().formatCount(trade.price()))
                .writeString(Field.QUANTITY, pair.lot().formatCount(trade.quantity()));
    }

    /** candle is null for a period without trades, which has no prices. */
    static JsonOutput writeCandle(JsonOutput output, DecimalPair pair, long startNanos, @Nullable Candle candle) {
        output.writeIdentifier(Field.START_NANOS, startNanos);
        if (candle == null) {
            return output.writeString(Field.VOLUME, "0")
                    .writeString(Field.QUOTE_VOLUME, "0")
                    .writeInteger(Field.TRADE_COUNT, 0);
        }
        return output.writeString(Field.OPEN, pair.tick().formatCount(candle.open()))
                .writeString(Field.HIGH, pair.tick().formatCount(candle.high()))
                .writeString(Field.LOW, pair.tick().formatCount(candle.low()))
                .writeString(Field.CLOSE, pair.tick().formatCount(candle.close()))
                .writeString(Field.VOLUME, pair.lot().formatCount(candle.volume()))
                .writeString(Field.QUOTE_VOLUME, pair.createQuoteUnit().formatCount(candle.quoteVolume()))
                .writeInteger(Field.TRADE_COUNT, candle.tradeCount());
    }
}
