package io.beacon.runtime;

import java.util.Map;

/** Leader election, and durable records that only the leader writes. All calls are on the environment's thread. */
public interface CoordinatorStore {
    interface Listener {
        /** Delivers all records. No earlier leader can write after they were read. */
        void onLeadershipAcquired(Map<String, String> records);

        /** May come some time after another coordinator became the leader. */
        void onLeadershipLost();
    }

    /** Joins the election, and joins it again after each loss. */
    void start(Listener listener);

    /** Lets another candidate lead, if there is one. {@link Listener#onLeadershipLost} follows. */
    void resignLeadership();

    /**
     * Replaces a record. Writes apply in order. Either onWritten runs or leadership is lost, in which case the write
     * may or may not have been applied.
     */
    void writeRecord(String key, String value, Runnable onWritten);
}
