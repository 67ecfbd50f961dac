package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.LostStatuses;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Copies the trading statuses that the owners report into the catalog, for pair lists and for a log that loses the entry. */
final class TradingStatusPublisher {
    /** For a status in the catalog of an earlier release. It is below that of every request, also a pending one. */
    static final long LEGACY_REVISION = 1;

    private long comparedVersion = -1;

    /** A change has the status of every pair, so at most one is uncommitted. */
    private boolean storing;

    /** Whether a comparison has found a difference while storing. */
    private boolean changeDeferred;

    /** Compares every pair with a new catalog, and afterwards only those whose reports have changed. An owner receives a
     * status that it lacks also while journal group 0 cannot commit. */
    void publishStatuses(CoordinatorContext context, CatalogKeeper catalogs) {
        Catalog catalog = catalogs.getLatest();
        Set<PairView> changedPairs = context.view.changedStatusPairs;
        List<PairView> pairs = List.copyOf(catalog.version() == comparedVersion ? changedPairs : context.view.pairs);
        comparedVersion = catalog.version();
        if (pairs.isEmpty()) {
            return;
        }
        Map<Integer, TradingStatus> statuses = new TreeMap<>(catalog.tradingStatusesByPairId());
        Map<Integer, Long> revisions = new TreeMap<>(catalog.statusRevisionsByPairId());
        for (PairView pair : pairs) {
            PairCopy owner = context.failures.findOwner(pair);
            TradingStatus status = owner == null ? TradingStatus.NULL_VAL : TradingStatus.get(owner.tradingStatus);
            long revision = catalog.getStatusRevision(pair.getId());
            if (owner == null || owner.statusRevision < revision) {
                changedPairs.add(pair);
            } else {
                changedPairs.remove(pair);
            }
            if (owner == null || status == TradingStatus.NULL_VAL) {
                continue;
            }
            if (owner.statusRevision < revision) {
                context.instructions.sendTradingStatus(
                        owner, LostStatuses.selectStatus(catalog.getTradingStatus(pair.getId()), status), revision, 0);
            } else if (owner.statusRevision == 0
                    && statuses.containsKey(pair.getId())
                    && !revisions.containsKey(pair.getId())) {
                revisions.put(pair.getId(), LEGACY_REVISION);
                if (status == TradingStatus.DELISTED) {
                    statuses.put(pair.getId(), status);
                }
            } else {
                // A stored revision of 0 marks a status that only the log has, which may be an older one from a backup.
                revisions.put(pair.getId(), owner.statusRevision);
                statuses.put(pair.getId(), status);
                // The catalog omits the default values.
                if (statuses.remove(pair.getId(), TradingStatus.OPEN)) {
                    revisions.remove(pair.getId(), 0L);
                }
            }
        }
        if (!statuses.equals(catalog.tradingStatusesByPairId())
                || !revisions.equals(catalog.statusRevisionsByPairId())) {
            storeStatuses(catalogs, catalog.withTradingStatuses(statuses, revisions));
        }
    }

    private void storeStatuses(CatalogKeeper catalogs, Catalog changed) {
        changeDeferred = storing;
        if (!storing) {
            storing = true;
            catalogs.storeCatalog(changed, () -> {
                storing = false;
                if (changeDeferred) {
                    comparedVersion = -1;
                }
            });
        }
    }
}
