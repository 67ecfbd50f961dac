package io.beacon.websocket;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The trading pairs of the newest catalog, by symbol and by identifier. Used on one thread. */
final class PairTable {
    record Pair(PairDefinition definition, DecimalUnit tick, DecimalUnit lot) {
        int getPairId() {
            return definition.pairId();
        }

        String getSymbol() {
            return definition.symbol();
        }
    }

    private final Supplier<Catalog> catalogSource;
    private final Map<String, Pair> pairsBySymbol = new HashMap<>();
    private final Int2ObjectHashMap<Pair> pairsById = new Int2ObjectHashMap<>();
    private @Nullable Catalog indexedCatalog;

    PairTable(Supplier<Catalog> catalogSource) {
        this.catalogSource = catalogSource;
    }

    @Nullable
    Pair findPair(String symbol) {
        updateIndexes();
        return pairsBySymbol.get(symbol);
    }

    Pair getPair(int pairId) {
        updateIndexes();
        return Objects.requireNonNull(pairsById.get(pairId), "pairId is not in the catalog");
    }

    /** Returns the pair that the message's symbol names. */
    Pair getPair(JsonInput message) throws MessageException {
        Pair pair = findPair(message.getString(Field.SYMBOL));
        if (pair == null) {
            throw MessageException.createForField(ErrorCode.UNKNOWN_PAIR, Field.SYMBOL, "is not a known pair");
        }
        return pair;
    }

    void sendPairList(JsonOutput output, WebSocketStream stream, Predicate<PairDefinition> filter) {
        output.beginMessage("pairs").beginArray(Field.PAIRS);
        for (PairDefinition definition : catalogSource.get().getTradingPairs()) {
            if (filter.test(definition)) {
                Pair pair = getPair(definition.pairId());
                output.beginObject()
                        .writeString(Field.SYMBOL, definition.symbol())
                        .writeString(Field.TICK_SIZE, pair.tick.formatCount(1))
                        .writeString(Field.LOT_SIZE, pair.lot.formatCount(1))
                        .writeString(Field.MAX_PRICE, pair.tick.formatCount(definition.maxPrice()))
                        .writeString(Field.MIN_QUANTITY, pair.lot.formatCount(definition.minQuantity()))
                        .writeString(Field.MAX_QUANTITY, pair.lot.formatCount(definition.maxQuantity()))
                        .endObject();
            }
        }
        output.endArray().sendMessage(stream);
    }

    /** A later catalog only adds pairs. */
    @SuppressWarnings("ReferenceEquality") // It runs for every message, and a catalog is immutable.
    private void updateIndexes() {
        Catalog catalog = catalogSource.get();
        if (catalog == indexedCatalog) {
            return;
        }
        indexedCatalog = catalog;
        for (PairDefinition definition : catalog.getTradingPairs()) {
            Pair pair =
                    new Pair(definition, new DecimalUnit(definition.tickSize()), new DecimalUnit(definition.lotSize()));
            pairsBySymbol.put(definition.symbol(), pair);
            pairsById.put(definition.pairId(), pair);
        }
    }
}
