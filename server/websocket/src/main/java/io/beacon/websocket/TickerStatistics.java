package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.feed.statistics.Trade;
import io.beacon.feed.statistics.TradeStatistics;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import org.jspecify.annotations.Nullable;

/** The part of a ticker that derives from trades. statistics is null if they are not current. Two samples are equal unless a trade or the window's start separates them. */
record TickerStatistics(DecimalPair pair, @Nullable TradeStatistics statistics, long windowStartNanos) {
    static TickerStatistics sampleStatistics(MarketDataServer server, DecimalPair pair) {
        TradeStatistics statistics = server.requestStatistics(pair);
        return new TickerStatistics(
                pair,
                statistics,
                statistics == null ? 0 : statistics.getWindowStart(server.environment.getEpochNanos()));
    }

    JsonOutput writeFields(JsonOutput output) {
        output.writeString(Field.SYMBOL, pair.getSymbol());
        if (statistics == null) {
            return output.writeBoolean(Field.UNAVAILABLE, true);
        }
        Trade lastTrade = statistics.getLastTrade();
        if (lastTrade != null) {
            TradeMessages.writeTrade(output.beginObject(Field.LAST_TRADE), pair, lastTrade)
                    .endObject();
        }
        return TradeMessages.writeCandle(
                        output.beginObject(Field.DAY),
                        pair,
                        windowStartNanos,
                        statistics.summarizeWindow(windowStartNanos))
                .endObject();
    }
}
