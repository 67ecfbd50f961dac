package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a shard reaches no partition, or that its zone is cut off from the others. It would still answer heartbeats, so its clients would wait for their
 * progress timeout although another gateway could serve them.
 */
final class IsolationDetector {
    static final int TIMEOUT_MILLIS = 1000;

    /** The commit evidence of the own zone's partitions must have expired too, which takes longer. */
    private static final int ZONE_TIMEOUT_MILLIS = 500;

    private final PartitionLinks links;
    private final PeerLiveness partitions;
    private final PeerLiveness otherZones;
    private final IntHashSet otherZonePartitionIds = new IntHashSet();
    private int respondingPartitionId;
    private int otherZonePartitionId;

    IsolationDetector(PartitionLinks links, RunClock clock) {
        this.links = links;
        partitions = new PeerLiveness(clock);
        otherZones = new PeerLiveness(clock);
        links.addFrameListener((partitionId, pingResponse) -> {
            if (pingResponse) {
                partitions.recordResponse();
                respondingPartitionId = partitionId;
            }
            if (pingResponse && otherZonePartitionIds.contains(partitionId)) {
                otherZones.recordResponse();
                otherZonePartitionId = partitionId;
            }
        });
    }

    void updateCatalog(Catalog catalog, int gatewayIndex) {
        otherZonePartitionIds.clear();
        Member self = catalog.findMember(Role.GATEWAY, gatewayIndex);
        if (self != null && catalog.zones().isConfigured()) {
            catalog.getMembers(Role.PARTITION).stream()
                    .filter(partition -> !catalog.zones().shareZone(self, partition))
                    .forEach(partition -> otherZonePartitionIds.add(partition.index()));
        }
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. Returns the cause of an isolation, or null. A shard that has never reached a partition is still starting. */
    @Nullable
    String checkIsolation() {
        if (checkSilence(partitions, respondingPartitionId, TIMEOUT_MILLIS)) {
            return "the gateway reaches no partition: timeoutMillis=" + TIMEOUT_MILLIS;
        }
        if (!otherZonePartitionIds.isEmpty()
                && checkSilence(otherZones, otherZonePartitionId, ZONE_TIMEOUT_MILLIS)
                && !links.hasCommittingPartition()) {
            return "the gateway reaches no partition of another zone, and none that can commit: timeoutMillis="
                    + ZONE_TIMEOUT_MILLIS;
        }
        return null;
    }

    private boolean checkSilence(PeerLiveness liveness, int lastPartitionId, int timeoutMillis) {
        if (liveness.isWaiting()) {
            links.pingAllPartitions();
        } else {
            links.pingPartition(lastPartitionId);
        }
        liveness.recordRequest();
        return liveness.hasResponded() && liveness.getSilenceNanos() >= MILLISECONDS.toNanos(timeoutMillis);
    }
}
