package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One connection's subscriptions to the channel "status". They follow the catalog, so they need no book. */
final class StatusSubscriptions {
    static final String CHANNEL = "status";

    private final MarketDataServer server;
    private final WebSocketStream stream;
    private final Map<Integer, TradingStatus> sentStatusesByPairId = new TreeMap<>();

    StatusSubscriptions(MarketDataServer server, WebSocketStream stream) {
        this.server = server;
        this.stream = stream;
    }

    boolean isEmpty() {
        return sentStatusesByPairId.isEmpty();
    }

    /** Requires that pair has no subscription. */
    void addSubscription(DecimalPair pair) {
        server.subscriptionCount++;
        sentStatusesByPairId.put(pair.getPairId(), sendStatusIfChanged(pair.getPairId(), TradingStatus.NULL_VAL));
    }

    void removeSubscription(DecimalPair pair) {
        if (sentStatusesByPairId.remove(pair.getPairId()) != null) {
            server.subscriptionCount--;
        }
    }

    void removeSubscriptions() {
        server.subscriptionCount -= sentStatusesByPairId.size();
        sentStatusesByPairId.clear();
    }

    void sendChanges() {
        for (int pairId : List.copyOf(sentStatusesByPairId.keySet())) {
            DecimalPair pair = server.pairs.getPair(pairId);
            try {
                requireCurrentStatus(pair);
                sentStatusesByPairId.computeIfPresent(pairId, this::sendStatusIfChanged);
            } catch (MessageException e) {
                removeSubscription(pair);
                server.output
                        .beginMessage("refused")
                        .writeString(Field.SYMBOL, pair.getSymbol())
                        .writeString(Field.CHANNEL, CHANNEL)
                        .writeError(e)
                        .sendMessage(stream);
            }
        }
    }

    /** The owner ends a timed auction by itself, and only a leader records that in the catalog. */
    void requireCurrentStatus(DecimalPair pair) throws MessageException {
        requireCurrentCatalog();
        if (pair.tradingStatus() == TradingStatus.AUCTION && !server.hasLeader()) {
            throw new MessageException(
                    ErrorCode.UNAVAILABLE,
                    null,
                    "without a leading coordinator, only the channel auction shows whether the auction has ended");
        }
    }

    void requireCurrentCatalog() throws MessageException {
        if (!server.isCatalogCurrent()) {
            throw new MessageException(
                    ErrorCode.UNAVAILABLE,
                    null,
                    "the feed cannot confirm that its pairs and their statuses are current");
        }
    }

    private TradingStatus sendStatusIfChanged(int pairId, TradingStatus sentStatus) {
        DecimalPair pair = server.pairs.getPair(pairId);
        if (pair.tradingStatus() != sentStatus) {
            server.output
                    .beginMessage("status")
                    .writeString(Field.SYMBOL, pair.getSymbol())
                    .writeString(Field.TRADING_STATUS, Labels.formatLabel(pair.tradingStatus()))
                    .sendMessage(stream);
        }
        return pair.tradingStatus();
    }
}
