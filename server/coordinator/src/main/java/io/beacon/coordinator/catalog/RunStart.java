package io.beacon.coordinator.catalog;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.PairCopy;

/**
 * The end of the catalog's log when the cluster last started or recorded a restore. No other history of the cluster has run since,
 * so whatever the log has after this position is later than every change of a copy.
 *
 * @param version the catalog's version
 * @param sessionIdLimit exceeds the session identifier of each key that was registered
 */
record RunStart(long version, int sessionIdLimit) {
    private static final String KEY = "run-start";

    /**
     * Returns the stored position if an owner has served since an earlier term of log, and otherwise stores and returns the log's end.
     * Call it after the partitions have reported and before the term's first takeover, and at each restore.
     */
    static RunStart resolveRunStart(CoordinatorContext context, CatalogLog log, boolean restored) {
        RunStart stored = StoredRecord.parseRecord(log.getRecords(), KEY, RunStart.class);
        if (stored != null
                && !restored
                && context.view.pairs.stream()
                        .map(context.failures::findOwner)
                        .anyMatch(owner -> owner != null && stored.isFollowedBy(owner, log))) {
            return stored;
        }
        RunStart logEnd = new RunStart(log.getCatalog().version(), log.getKeys().getSessionIdLimit());
        new StoredRecord(log, KEY, () -> logEnd).writeDocument();
        return logEnd;
    }

    /** An owner with any other catalog belongs to the run of another history. */
    private boolean isFollowedBy(PairCopy owner, CatalogLog log) {
        long ownerVersion = owner.partition.catalogVersion;
        return ownerVersion >= version && log.getCatalog().includesVersion(ownerVersion);
    }
}
