package io.beacon.runtime;

/** Durable records that only the leading coordinator writes. All calls are on the environment's thread. */
public interface RecordStore {
    /**
     * Replaces a record. Writes apply in order. Either onWritten runs or leadership is lost, in which case the write
     * may or may not have been applied.
     */
    void writeRecord(String key, String value, Runnable onWritten);
}
