package io.beacon.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.coordinator.catalog.CatalogLog.Document;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The result of the documents of the catalog's log, and its encoding as a checkpoint: pages of keys, and then a summary. */
final class CatalogLogState implements DocumentLog.StateMachine {
    static final int PAGE_KEY_COUNT = 4_096;

    /** Starts both kinds of CheckpointDocument. */
    private static final String CHECKPOINT_PREFIX = "{\"checkpoint";

    private static final String SUMMARY_PREFIX = CHECKPOINT_PREFIX + "\"";
    private static final long MIN_CHECKPOINT_INTERVAL_BYTES = 32 << 10;

    /** Exactly one component is present. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record CheckpointDocument(
            @Nullable KeyPage checkpointKeys, @Nullable Summary checkpoint) {}

    /** rows is in Base64. */
    private record KeyPage(int firstIndex, String rows) {}

    private record Summary(Catalog catalog, Map<String, String> records, CommandHistory commands, int keyCount) {}

    private final Map<String, String> records = new TreeMap<>();
    private Catalog catalog = Catalog.EMPTY;
    private KeyRegistry keys = new KeyRegistry();
    private CommandHistory commands = CommandHistory.createEmpty();

    /** The pages that the search for a checkpoint has read. */
    private KeyRegistry loadedKeys = new KeyRegistry();

    private long bytesSinceCheckpoint;
    private long summaryBytes;

    Catalog getCatalog() {
        return catalog;
    }

    KeyRegistry getKeys() {
        return keys;
    }

    CommandHistory getCommands() {
        return commands;
    }

    Map<String, String> getRecords() {
        return Collections.unmodifiableMap(records);
    }

    @Override
    public void applyDocument(String text) {
        if (text.startsWith(SUMMARY_PREFIX)) {
            recordCheckpoint(text);
        } else if (!text.startsWith(CHECKPOINT_PREFIX)) {
            applyDocument(Json.parseJson(text, Document.class), text.length());
        }
    }

    void applyDocument(Document document, int byteCount) {
        bytesSinceCheckpoint += byteCount;
        if (document.change() != null) {
            Catalog base = catalog;
            catalog = document.change().applyTo(base);
            commands.recordImpliedCommands(base, document.change(), catalog);
            if (!base.isCommitted()) {
                // The first change is a whole catalog, which a checkpoint would only repeat.
                summaryBytes = byteCount;
                bytesSinceCheckpoint = 0;
            }
        }
        if (document.command() != null) {
            commands.recordCommand(document.command(), catalog.version());
        }
        if (document.key() != null) {
            keys.addKey(document.key());
        }
        if (document.records() != null) {
            records.putAll(document.records());
        }
    }

    /** A checkpoint is due once the documents since the last one exceed its size, so checkpoints about double the log at most. */
    boolean isCheckpointDue() {
        long keyBytes = (long) keys.getKeyCount() * KeyRegistry.ENCODED_KEY_LENGTH * 4 / 3;
        return bytesSinceCheckpoint > Math.max(MIN_CHECKPOINT_INTERVAL_BYTES, summaryBytes + keyBytes);
    }

    String formatKeyPage(int firstIndex) {
        String rows = Base64.getEncoder().encodeToString(keys.encodeKeys(firstIndex, PAGE_KEY_COUNT));
        return Json.formatJson(new CheckpointDocument(new KeyPage(firstIndex, rows), null));
    }

    /** Returns the summary, which must follow the pages of all current keys. */
    String finishCheckpoint() {
        String text = new String(
                Json.encodeJson(
                        new CheckpointDocument(null, new Summary(catalog, records, commands, keys.getKeyCount()))),
                UTF_8);
        recordCheckpoint(text);
        return text;
    }

    @Override
    public boolean tryLoadCheckpoint(String text) {
        if (!text.startsWith(CHECKPOINT_PREFIX)) {
            return false;
        }
        CheckpointDocument document = Json.parseJson(text, CheckpointDocument.class);
        if (document.checkpointKeys() != null) {
            loadKeyPage(document.checkpointKeys());
        }
        Summary summary = document.checkpoint();
        if (summary == null || summary.keyCount() != loadedKeys.getKeyCount()) {
            return false;
        }
        catalog = summary.catalog();
        records.putAll(summary.records());
        commands = summary.commands();
        keys = loadedKeys;
        recordCheckpoint(text);
        return true;
    }

    /** Ignores a page whose predecessors lie before the start of the search. */
    private void loadKeyPage(KeyPage page) {
        if (page.firstIndex() == 0) {
            loadedKeys = new KeyRegistry();
        }
        if (page.firstIndex() == loadedKeys.getKeyCount()) {
            loadedKeys.addEncodedKeys(Base64.getDecoder().decode(page.rows()));
        }
    }

    private void recordCheckpoint(String summaryText) {
        summaryBytes = summaryText.length();
        bytesSinceCheckpoint = 0;
    }
}
