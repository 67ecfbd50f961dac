package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.protocol.codec.TradingStatus;
import java.util.Map;
import java.util.TreeMap;

/** Copies the trading statuses that the owners report into the catalog, for pair lists and for a log that loses the entry. */
final class TradingStatusPublisher {
    /** For a status that an earlier release has set without a revision. It is below that of every request, also a pending one. */
    private static final long LEGACY_REVISION = 1;

    private TradingStatusPublisher() {}

    static void publishStatuses(CoordinatorContext context, CatalogKeeper catalogs) {
        Catalog catalog = catalogs.getLatest();
        Map<Integer, TradingStatus> statuses = new TreeMap<>(catalog.tradingStatusesByPairId());
        Map<Integer, Long> revisions = new TreeMap<>(catalog.statusRevisionsByPairId());
        for (PairView pair : context.view.pairs) {
            PairCopy owner = context.failures.findOwner(pair);
            TradingStatus status = owner == null ? TradingStatus.NULL_VAL : TradingStatus.get(owner.tradingStatus);
            long revision = catalog.getStatusRevision(pair.getId());
            if (owner == null || status == TradingStatus.NULL_VAL) {
                continue;
            }
            if (owner.statusRevision < revision) {
                context.instructions.sendTradingStatus(owner, catalog.getTradingStatus(pair.getId()), revision);
            } else if (owner.statusRevision > 0 || status != TradingStatus.OPEN) {
                revisions.put(pair.getId(), Math.max(owner.statusRevision, LEGACY_REVISION));
                statuses.put(pair.getId(), status);
                statuses.remove(pair.getId(), TradingStatus.OPEN); // The catalog omits the default value.
            } else if (statuses.containsKey(pair.getId())) {
                revisions.put(pair.getId(), LEGACY_REVISION); // The log has lost the entry before the upgrade.
            }
        }
        if (!statuses.equals(catalog.tradingStatusesByPairId())
                || !revisions.equals(catalog.statusRevisionsByPairId())) {
            catalogs.storeCatalog(catalog.withTradingStatuses(statuses, revisions), () -> {});
        }
    }
}
