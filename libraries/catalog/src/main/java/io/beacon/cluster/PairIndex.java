package io.beacon.cluster;

import static java.util.Objects.requireNonNull;

import io.beacon.protocol.codec.TradingStatus;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The trading pairs of the newest catalog, by symbol and by pairId, for the text protocols. Used on one thread. */
public final class PairIndex {
    private final Supplier<Catalog> catalogSource;
    private final OpenedAuctions openedAuctions;
    private final Map<String, DecimalPair> pairsBySymbol = new LinkedHashMap<>();
    private final Int2ObjectHashMap<DecimalPair> pairsById = new Int2ObjectHashMap<>();
    private @Nullable Catalog indexedCatalog;

    /** Creates a client's index, which has no links to the partitions. */
    public PairIndex(Supplier<Catalog> catalogSource) {
        this(catalogSource, new OpenedAuctions());
    }

    public PairIndex(Supplier<Catalog> catalogSource, OpenedAuctions openedAuctions) {
        this.openedAuctions = openedAuctions;
        this.catalogSource = catalogSource;
    }

    public @Nullable DecimalPair findPair(String symbol) {
        updateIndexes();
        return pairsBySymbol.get(symbol);
    }

    /** Requires that the catalog has pairId. A gateway accepts a login only if it knows every pair of the session. */
    public DecimalPair getPair(int pairId) {
        updateIndexes();
        return requireNonNull(pairsById.get(pairId), "pairId is not in the catalog");
    }

    /** Returns the pairs in the order of the catalog. */
    public Collection<DecimalPair> listPairs() {
        updateIndexes();
        return Collections.unmodifiableCollection(pairsBySymbol.values());
    }

    /** Returns the status for a pair list. pair.tradingStatus() is the catalog's, which lacks an auction's end while there is no leader. */
    public TradingStatus getListedStatus(DecimalPair pair) {
        return openedAuctions.getTradingStatus(catalogSource.get(), pair.getPairId());
    }

    /** A later catalog removes no pair. */
    @SuppressWarnings("ReferenceEquality") // It runs for every message, and a catalog is immutable.
    private void updateIndexes() {
        Catalog catalog = catalogSource.get();
        if (catalog == indexedCatalog) {
            return;
        }
        indexedCatalog = catalog;
        for (PairDefinition definition : catalog.getTradingPairs()) {
            DecimalPair pair = new DecimalPair(definition, catalog.getTradingStatus(definition.pairId()));
            pairsBySymbol.put(definition.symbol(), pair);
            pairsById.put(definition.pairId(), pair);
        }
    }
}
