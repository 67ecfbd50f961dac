package io.beacon.gateway;

import io.beacon.cluster.PartitionLinks;

/**
 * Notices that a shard reaches no partition. It would still answer heartbeats, so its clients would wait for their
 * progress timeout although another gateway could serve them.
 */
final class IsolationDetector {
    static final int TIMEOUT_MILLIS = 1000;

    private final PartitionLinks links;
    private long answerCount;
    /** Counts ticks instead of time, so that a pause of this process is not taken for a network cut. */
    private long silentTickCount;

    IsolationDetector(PartitionLinks links) {
        this.links = links;
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. A shard that has never reached a partition is still starting. */
    boolean checkIsolation() {
        silentTickCount = links.getPingAnswerCount() == answerCount ? silentTickCount + 1 : 0;
        answerCount = links.getPingAnswerCount();
        if (silentTickCount == 0) {
            links.pingLastAnsweringPartition();
        } else {
            links.pingAllPartitions();
        }
        return answerCount > 0 && silentTickCount * SessionManager.TICK_MILLIS >= TIMEOUT_MILLIS;
    }
}
