package io.beacon.coordinator.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.Json;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.KeyRegistry.IssuedKey;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RecordStore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's copy of the log that holds the catalog, the key registry and the operators' settings. Its getters
 * include the entries that are appended and not yet committed. A callback runs once its entry is committed, and never if
 * the log is closed first.
 */
public final class CatalogLog implements RecordStore {
    public static final int JOURNAL_GROUP = 0;

    public static final int LOG_ID = JournalClient.CATALOG_LOG_ID;

    /** The journal tells writers apart by a partitionId, which is negative for other roles. */
    private static final int FIRST_WRITER_ID = -1_000_000;

    /** One of change, key and records is present. command accompanies the change that it caused. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Document(
            @Nullable CatalogChange change,
            @Nullable Command command,
            @Nullable IssuedKey key,
            @Nullable Map<String, String> records) {}

    private final CatalogLogState state = new CatalogLogState();
    private final DocumentLog log;
    private boolean writingCheckpoint;
    private long uncommittedByteCount;

    /** Follows the log until {@link #startTerm}, so that an election replays only its end. */
    public CatalogLog(Environment environment, JournalClient journal, DocumentLog.Listener listener) {
        log = new DocumentLog(environment, journal, LOG_ID, state, listener);
    }

    /** Fences the previous leader, and replays the rest of the log. */
    public void startTerm(int coordinatorIndex) {
        log.startTerm(FIRST_WRITER_ID - coordinatorIndex);
    }

    /** Returns {@link Catalog#EMPTY} if the log has no catalog yet. */
    public Catalog getCatalog() {
        return state.getCatalog();
    }

    public KeyRegistry getKeys() {
        return state.getKeys();
    }

    CommandHistory getCommands() {
        return state.getCommands();
    }

    public Map<String, String> getRecords() {
        return state.getRecords();
    }

    void appendCatalog(Catalog next, @Nullable Command command, Runnable onCommitted) {
        appendDocument(new Document(CatalogChange.computeChange(getCatalog(), next), command, null, null), onCommitted);
    }

    /** Omits the checkpoints, whose size the catalog's limits bound. */
    long getUncommittedByteCount() {
        return uncommittedByteCount;
    }

    public void appendKey(IssuedKey key, Runnable onCommitted) {
        appendDocument(new Document(null, null, key, null), onCommitted);
    }

    @Override
    public void writeRecord(String key, String value, Runnable onWritten) {
        appendDocument(new Document(null, null, null, Map.of(key, value)), onWritten);
    }

    public boolean isWaitingForJournal() {
        return log.isWaitingForJournal();
    }

    /** Returns a number that increases with each restore or accepted loss of the journal group, and is 0 before. */
    public long getDiskGeneration() {
        return log.getDiskGeneration();
    }

    public long getLastReadSequence() {
        return log.getLastReadSequence();
    }

    public void close() {
        log.close();
    }

    private void appendDocument(Document document, Runnable onCommitted) {
        String text = Json.formatJson(document);
        int byteCount = text.length();
        state.applyDocument(document, byteCount);
        uncommittedByteCount += byteCount;
        appendText(text, () -> {
            uncommittedByteCount -= byteCount;
            onCommitted.run();
        });
        if (!writingCheckpoint && state.isCheckpointDue()) {
            writingCheckpoint = true;
            continueCheckpoint(0);
        }
    }

    /** Appends one page of keys per commit, so that a large registry delays no command. Keys never change once registered. */
    private void continueCheckpoint(int firstKeyIndex) {
        int keyCount = getKeys().getKeyCount();
        int nextKeyIndex = firstKeyIndex + CatalogLogState.PAGE_KEY_COUNT;
        if (nextKeyIndex < keyCount) {
            appendText(state.formatKeyPage(firstKeyIndex), () -> continueCheckpoint(nextKeyIndex));
            return;
        }
        appendText(state.formatKeyPage(firstKeyIndex), () -> {});
        appendText(state.finishCheckpoint(), () -> {});
        writingCheckpoint = false;
    }

    private void appendText(String text, Runnable onCommitted) {
        log.appendDocument(DocumentLog.NEWEST_VERSION, text, onCommitted);
    }
}
