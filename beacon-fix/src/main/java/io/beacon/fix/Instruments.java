package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The trading pairs of the newest catalog, by symbol and by pairId. */
final class Instruments {
    record Instrument(int pairId, String symbol, DecimalUnit tick, DecimalUnit lot) {}

    private final Supplier<Catalog> catalogSource;
    private final Map<String, Instrument> instrumentsBySymbol = new LinkedHashMap<>();
    private final Int2ObjectHashMap<Instrument> instrumentsByPairId = new Int2ObjectHashMap<>();
    private long catalogVersion = -1;

    Instruments(Supplier<Catalog> catalogSource) {
        this.catalogSource = catalogSource;
    }

    @Nullable
    Instrument findBySymbol(String symbol) {
        loadCatalog();
        return instrumentsBySymbol.get(symbol);
    }

    /** The session core accepts a login only if it knows every pair that the session has used. */
    Instrument getByPairId(int pairId) {
        loadCatalog();
        return requireNonNull(instrumentsByPairId.get(pairId));
    }

    Collection<Instrument> listInstruments() {
        loadCatalog();
        return instrumentsBySymbol.values();
    }

    private void loadCatalog() {
        Catalog catalog = catalogSource.get();
        if (catalog.version() != catalogVersion) {
            catalogVersion = catalog.version();
            for (PairDefinition pair : catalog.getTradingPairs()) {
                Instrument instrument = new Instrument(
                        pair.pairId(),
                        pair.symbol(),
                        new DecimalUnit(pair.tickSize()),
                        new DecimalUnit(pair.lotSize()));
                instrumentsBySymbol.put(pair.symbol(), instrument);
                instrumentsByPairId.put(pair.pairId(), instrument);
            }
        }
    }
}
