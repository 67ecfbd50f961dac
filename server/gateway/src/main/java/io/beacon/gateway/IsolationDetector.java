package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.PartitionLinks;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;

/**
 * Notices that a shard reaches no partition. It would still answer heartbeats, so its clients would wait for their
 * progress timeout although another gateway could serve them.
 */
final class IsolationDetector {
    static final int TIMEOUT_MILLIS = 1000;

    private final PartitionLinks links;
    private final PeerLiveness partitions;
    private int respondingPartitionId;

    IsolationDetector(PartitionLinks links, RunClock clock) {
        this.links = links;
        partitions = new PeerLiveness(clock);
        links.addFrameListener((partitionId, pingResponse) -> {
            if (pingResponse) {
                partitions.recordResponse();
                respondingPartitionId = partitionId;
            }
        });
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. A shard that has never reached a partition is still starting. */
    boolean checkIsolation() {
        if (partitions.isWaiting()) {
            links.pingAllPartitions();
        } else {
            links.pingPartition(respondingPartitionId);
        }
        partitions.recordRequest();
        return partitions.hasResponded() && partitions.getSilenceNanos() >= MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    }
}
