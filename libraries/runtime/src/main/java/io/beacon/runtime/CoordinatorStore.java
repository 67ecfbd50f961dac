package io.beacon.runtime;

import java.util.Map;

/** Leader election, and records that can be recomputed. All calls are on the environment's thread. */
public interface CoordinatorStore extends RecordStore {
    interface Listener {
        String getCandidateName();

        /** Delivers all records. No earlier leader can write after they were read. */
        void onLeadershipAcquired(Map<String, String> records);

        /** May come some time after another coordinator became the leader. */
        void onLeadershipLost();
    }

    /** Joins the election, and joins it again after each loss. */
    void start(Listener listener);

    /** Returns whether a coordinator takes part in the election. The result may be as old as the previous call. */
    boolean isCandidate(String candidateName);

    /** Lets another candidate lead, if there is one. {@link Listener#onLeadershipLost} follows. */
    void resignLeadership();
}
