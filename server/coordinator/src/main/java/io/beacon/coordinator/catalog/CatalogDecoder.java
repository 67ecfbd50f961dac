package io.beacon.coordinator.catalog;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.Json;
import io.beacon.replay.LogReader;
import java.io.ByteArrayOutputStream;
import org.agrona.DirectBuffer;

/** Rebuilds the catalog from the entries of its log, starting with the first. */
public final class CatalogDecoder implements LogReader.Listener {
    private final ByteArrayOutputStream document = new ByteArrayOutputStream();
    private Catalog catalog = Catalog.EMPTY;

    /** Returns {@link Catalog#EMPTY} before the first change. */
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            DocumentLog.decodeEntry(
                    CatalogLog.LOG_ID, entries, offset + index * ENTRY_LENGTH, document, this::applyDocument);
        }
    }

    private void applyDocument(String text) {
        CatalogChange change = Json.parseJson(text, CatalogLog.Document.class).change();
        if (change != null) {
            catalog = change.applyTo(catalog);
        }
    }
}
