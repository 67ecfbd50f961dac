package io.beacon.runtime;

import java.util.Map;
import org.jspecify.annotations.Nullable;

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

    /** Offers status to the leader, which may be cut off from this candidate. The store may drop it, so the caller repeats it. */
    void publishCandidateStatus(String status);

    /**
     * Returns a coordinator's status, which is empty if it has published none, or null if it takes no part in the election. The
     * result may be as old as the previous call.
     */
    @Nullable
    String findCandidateStatus(String candidateName);

    /** Lets another candidate lead, if there is one. {@link Listener#onLeadershipLost} follows. */
    void resignLeadership();
}
