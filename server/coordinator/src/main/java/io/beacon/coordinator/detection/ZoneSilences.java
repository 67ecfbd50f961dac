package io.beacon.coordinator.detection;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects that every member of a zone has become silent while another zone is heard. A garbage collection or a busy event loop
 * affects one process, so the silence of all needs a shorter timeout than that of one.
 */
final class ZoneSilences {
    private static final long MIN_TIMEOUT_NANOS = 4 * CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS;

    /** With fewer than two partitions in a zone, the slower heartbeats of its other members must be overdue too. */
    private static final long SMALL_ZONE_TIMEOUT_NANOS = CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS * 5 / 4;

    private static final class Zone {
        long silenceNanos = Long.MAX_VALUE;
        int connectedCount;
        int connectedPartitionCount;
    }

    private ZoneSilences() {}

    /** Sets {@link NodeView#zoneSilent}. pauseTimeoutNanos exceeds the recent pauses of the partitions' processes. */
    static void updateSilences(ClusterView view, long pauseTimeoutNanos) {
        Map<String, Zone> zonesByName = new HashMap<>();
        // A silence counts only until the last message from any zone, so this coordinator's own delay is excluded.
        long clusterSilenceNanos = Long.MAX_VALUE;
        for (NodeView node : view.nodes) {
            if (node.connection != null && !node.zone.equals(Zones.NO_ZONE)) {
                Zone zone = zonesByName.computeIfAbsent(node.zone, name -> new Zone());
                zone.connectedCount++;
                zone.silenceNanos = Math.min(zone.silenceNanos, node.heartbeats.getSilenceNanos());
                if (node instanceof PartitionView partition) {
                    zone.connectedPartitionCount++;
                    zone.silenceNanos = Math.min(zone.silenceNanos, partition.process.getSilenceNanos());
                }
                clusterSilenceNanos = Math.min(clusterSilenceNanos, zone.silenceNanos);
            }
        }
        long maxSilenceNanos = computeMaxSilenceNanos(zonesByName.values(), clusterSilenceNanos);
        for (NodeView node : view.nodes) {
            Zone zone = zonesByName.get(node.zone);
            node.zoneSilent = zone != null
                    && (node.zoneSilent ? zone.silenceNanos : Math.min(zone.silenceNanos, maxSilenceNanos))
                                    - clusterSilenceNanos
                            >= computeTimeoutNanos(zone, node.zoneSilent, pauseTimeoutNanos);
        }
    }

    /** If most zones are overdue, this coordinator is probably cut off. They then time out together, so that none looks failed alone. */
    private static long computeMaxSilenceNanos(Collection<Zone> zones, long clusterSilenceNanos) {
        long[] overdueNanos = zones.stream()
                .mapToLong(zone -> zone.silenceNanos)
                .filter(silenceNanos -> silenceNanos - clusterSilenceNanos >= MIN_TIMEOUT_NANOS / 2)
                .sorted()
                .toArray();
        return 2 * overdueNanos.length > zones.size() ? overdueNanos[0] : Long.MAX_VALUE;
    }

    /** A silence that has been detected lasts until a member is heard, although the zone's connections close one by one. */
    private static long computeTimeoutNanos(Zone zone, boolean silent, long pauseTimeoutNanos) {
        if (silent) {
            return MIN_TIMEOUT_NANOS;
        }
        if (zone.connectedPartitionCount >= 2) {
            // Two processes must pause together, so half of the margin for one suffices.
            return Math.max(pauseTimeoutNanos / 2, MIN_TIMEOUT_NANOS);
        }
        return zone.connectedCount < 2 ? Long.MAX_VALUE : Math.max(pauseTimeoutNanos, SMALL_ZONE_TIMEOUT_NANOS);
    }
}
