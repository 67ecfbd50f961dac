package io.beacon.coordinator.store;

import io.beacon.cluster.Json;
import io.beacon.runtime.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One key of the store. Its value is a line with the format version, followed by a JSON document. At most one write is
 * in flight; changes made meanwhile share the next one.
 */
public final class StoredRecord {
    private static final String HEADER = "beacon-coordinator 1\n";

    private final RecordStore store;
    private final String key;
    private final Supplier<?> document;
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private boolean dirty;
    private boolean writing;

    public StoredRecord(RecordStore store, String key, Supplier<?> document) {
        this.store = store;
        this.key = key;
        this.document = document;
    }

    /** Returns null if the key is absent. A format that this release cannot read stops the coordinator. */
    public static <T> @Nullable T parseRecord(Map<String, String> records, String key, Class<T> type) {
        String value = records.get(key);
        if (value == null) {
            return null;
        }
        if (!value.startsWith(HEADER)) {
            throw new IllegalStateException("unsupported format of a stored record: key=" + key + ", expectedHeader="
                    + HEADER.strip() + ", actualHeader="
                    + value.lines().findFirst().orElse(""));
        }
        return Json.parseJson(value.substring(HEADER.length()), type);
    }

    public void writeDocument() {
        dirty = true;
        startWrite();
    }

    /** onWritten runs once the current document is durable, and never if leadership is lost first. */
    public void writeDocument(Runnable onWritten) {
        pendingCallbacks.add(onWritten);
        writeDocument();
    }

    private void startWrite() {
        if (writing || !dirty) {
            return;
        }
        writing = true;
        dirty = false;
        List<Runnable> callbacks = pendingCallbacks;
        pendingCallbacks = new ArrayList<>();
        store.writeRecord(key, HEADER + Json.formatJson(document.get()), () -> {
            callbacks.forEach(Runnable::run);
            writing = false;
            startWrite();
        });
    }
}
