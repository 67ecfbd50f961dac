package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.Json;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Environment;

/** Appends the first catalog without a clusterId, as release 0.2.0 did. */
public final class ReleasedCatalogLog implements DocumentLog.Listener {
    private static final int RELEASED_FORMAT_VERSION = 2;

    private final Catalog catalog;
    private final CatalogLogState state = new CatalogLogState();
    private final DocumentLog log;
    private boolean committed;

    public ReleasedCatalogLog(Environment environment, JournalClient journal, Catalog catalog) {
        this.catalog = catalog;
        log = new DocumentLog(environment, journal, CatalogLog.LOG_ID, state, this);
        log.startTerm(-2);
    }

    public boolean isCommitted() {
        return committed;
    }

    @Override
    public void onReplayed() {
        if (state.getCatalog().isCommitted()) {
            throw new IllegalStateException("the catalog's log is not empty: version="
                    + state.getCatalog().version());
        }
        CatalogChange change = CatalogChange.computeChange(Catalog.EMPTY, catalog);
        log.appendDocument(
                RELEASED_FORMAT_VERSION,
                Json.formatJson(new CatalogLog.Document(change, null, null, null)),
                () -> committed = true);
    }

    @Override
    public void onDocumentsLost() {}

    @Override
    public void onFenced() {}
}
