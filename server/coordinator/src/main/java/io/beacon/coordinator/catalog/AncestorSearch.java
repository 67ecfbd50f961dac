package io.beacon.coordinator.catalog;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.journal.client.JournalClient;
import io.beacon.replay.LogReader;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the catalog's log for its newest version from which a copy descends. */
public final class AncestorSearch {
    private final CatalogDecoder decoder = new CatalogDecoder();
    private final long logVersion;
    private final Catalog copy;
    private final LogReader reader;
    private final Map<String, Long> commandVersionsByTarget = new HashMap<>();
    private Catalog ancestor = Catalog.EMPTY;

    /** The search ends at logVersion. */
    public AncestorSearch(JournalClient journal, long logVersion, Catalog copy) {
        this.logVersion = logVersion;
        this.copy = copy;
        reader = journal.read(CatalogLog.LOG_ID, 1, this::onEntries);
    }

    public long getCopyVersion() {
        return copy.version();
    }

    /** Returns null until the search has ended. */
    public @Nullable Catalog pollAncestor() {
        return decoder.getCatalog().version() >= logVersion ? ancestor : null;
    }

    /** Returns latest, the log's catalog, with the version of every command since the ancestor. */
    public Catalog addEvictedCommands(Catalog latest) {
        Map<String, Long> versions = new TreeMap<>(commandVersionsByTarget);
        versions.putAll(latest.commandVersionsByTarget());
        return latest.withCommandVersions(versions);
    }

    public void close() {
        reader.close();
    }

    private void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            Catalog previous = decoder.getCatalog();
            decoder.onEntries(firstSequence + index, entries, offset + index * ENTRY_LENGTH, 1);
            if (copy.descendsFrom(decoder.getCatalog())) {
                ancestor = decoder.getCatalog();
            } else if (decoder.getCatalog().version() != previous.version()) {
                commandVersionsByTarget.putAll(decoder.getCatalog().commandVersionsByTarget());
            }
        }
    }
}
