package io.beacon.coordinator.access;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogKeeper;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.KeyRegistry;
import io.beacon.coordinator.store.StoredRecord;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * A key stays valid without its registry entry. So after a restore or an accepted loss in the catalog's journal group, the leader
 * revokes every session identifier that the lost entries may have issued, and continues above them.
 */
public final class LostKeys {
    private static final String KEY = "lost-keys";

    /** The lost keys were last revoked when the group's disks had this generation. */
    private record Document(long generation) {}

    private final CoordinatorContext context;
    private final CatalogLog log;
    private final CatalogKeeper catalogs;
    private final StoredRecord record;
    private Document document;
    private boolean storing;

    public LostKeys(CoordinatorContext context, CatalogLog log, CatalogKeeper catalogs) {
        this.context = context;
        this.log = log;
        this.catalogs = catalogs;
        document = Objects.requireNonNullElse(
                StoredRecord.parseRecord(log.getRecords(), KEY, Document.class), new Document(0));
        record = new StoredRecord(log, KEY, () -> document);
    }

    /** Returns whether a revocation is due or not committed yet. */
    public boolean isRevocationPending() {
        return storing || getGeneration() > document.generation();
    }

    public void revokeLostKeys() {
        if (storing || !isRevocationPending()) {
            return;
        }
        Catalog catalog = catalogs.getLatest();
        KeyState keys = catalog.keys();
        int first = Math.max(log.getKeys().getSessionIdLimit(), keys.sessionIdLimit());
        int base = Math.max(first, KeyRegistry.computeClockSessionId(context.clock.getEpochNanos()));
        int limit = Math.min(base + KeyRegistry.MAX_KEY_COUNT, KeyRegistry.MAX_ID + 1);
        long keyGeneration = Math.max(
                keys.getKeyGeneration(first) + 1, TimeUnit.NANOSECONDS.toSeconds(context.clock.getEpochNanos()));
        LostRange range = new LostRange(new SessionIdRange(first, limit), keyGeneration);
        document = new Document(getGeneration());
        storing = true;
        catalogs.storeCatalog(catalog.withKeys(keys.withLostRange(range)), () -> storing = false);
        record.writeDocument();
    }

    private long getGeneration() {
        return Math.max(
                log.getDiskGeneration(),
                context.losses.getAcceptance(CatalogLog.JOURNAL_GROUP).generation());
    }
}
