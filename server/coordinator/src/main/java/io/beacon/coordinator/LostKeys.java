package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.KeyRegistry;
import java.util.Objects;

/**
 * A key stays valid without its registry entry. So after a restore or an accepted loss in the catalog's journal group, the leader
 * revokes every session identifier that the lost entries may have issued, and continues above them.
 */
final class LostKeys {
    private static final String KEY = "lost-keys";

    /** sessionIds were revoked when the group's disks had this generation. */
    private record Document(long generation, SessionIdRange sessionIds) {}

    private final CoordinatorContext context;
    private final CatalogLog log;
    private final CatalogKeeper catalogs;
    private final StoredRecord record;
    private Document document;
    private boolean storing;

    LostKeys(CoordinatorContext context, CatalogLog log, CatalogKeeper catalogs) {
        this.context = context;
        this.log = log;
        this.catalogs = catalogs;
        document = Objects.requireNonNullElse(
                StoredRecord.parseRecord(log.getRecords(), KEY, Document.class),
                new Document(0, new SessionIdRange(0, 0)));
        record = new StoredRecord(log, KEY, () -> document);
    }

    /** Returns whether a revocation is due or not committed yet. */
    boolean isRevocationPending() {
        return storing || getGeneration() > document.generation() || isReplacedByCopy();
    }

    void revokeLostKeys() {
        if (storing || !isRevocationPending()) {
            return;
        }
        Catalog catalog = catalogs.getLatest();
        KeyState keys = isReplacedByCopy()
                ? catalog.keys().withUnregisteredRange(document.sessionIds().first())
                : catalog.keys();
        int first = Math.max(log.getKeys().getSessionIdLimit(), keys.sessionIdLimit());
        int base = Math.max(first, KeyRegistry.computeClockSessionId(context.clock.getEpochNanos()));
        int limit = Math.min(base + KeyRegistry.MAX_KEY_COUNT, KeyRegistry.MAX_ID + 1);
        document = new Document(getGeneration(), new SessionIdRange(first, limit));
        storing = true;
        catalogs.storeWithNextVersion(
                catalog.withKeys(keys.withRevokedRange(document.sessionIds())), () -> storing = false);
        record.writeDocument();
    }

    /** Returns whether a node's copy from the lost entries has been appended since. Its keys and revocations apply. */
    private boolean isReplacedByCopy() {
        return catalogs.getLatest().keys().sessionIdLimit()
                < document.sessionIds().limit();
    }

    private long getGeneration() {
        return Math.max(
                log.getDiskGeneration(),
                context.losses.getAcceptance(CatalogLog.JOURNAL_GROUP).generation());
    }
}
