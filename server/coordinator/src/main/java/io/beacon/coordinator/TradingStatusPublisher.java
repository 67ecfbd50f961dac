package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.protocol.codec.TradingStatus;
import java.util.Map;
import java.util.TreeMap;

/** Copies the trading statuses that the owners report into the catalog, for pair lists. No pair takes its status from there. */
final class TradingStatusPublisher {
    private TradingStatusPublisher() {}

    static void publishStatuses(CoordinatorContext context, CatalogKeeper catalogs) {
        Catalog catalog = catalogs.getLatest();
        Map<Integer, TradingStatus> statuses = new TreeMap<>(catalog.tradingStatusesByPairId());
        for (PairView pair : context.view.pairs) {
            PairCopy owner = context.failures.findOwner(pair);
            TradingStatus status = owner == null ? TradingStatus.NULL_VAL : TradingStatus.get(owner.tradingStatus);
            if (status == TradingStatus.OPEN) {
                statuses.remove(pair.getId());
            } else if (status != TradingStatus.NULL_VAL) {
                statuses.put(pair.getId(), status);
            }
        }
        if (!statuses.equals(catalog.tradingStatusesByPairId())) {
            catalogs.storeCatalog(catalog.withTradingStatuses(statuses), () -> {});
        }
    }
}
