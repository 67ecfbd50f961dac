package io.beacon.cluster;

import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The newest route of each pair that the partitions have sent, and the auction status that came with it. Used on one thread. */
final class RouteTable {
    /** The owner of a pair in the newest epoch that any partition has named. Release 0.4.0 names no historyGeneration. */
    record Route(int partitionId, long epoch, long historyGeneration) {
        /** A new history reuses the epochs of lost entries. Newer disks that are put back continue a lower generation. */
        boolean isNewerThan(Route other) {
            return epoch > other.epoch
                    || (other.historyGeneration != RouteDecoder.historyGenerationNullValue()
                            && historyGeneration > other.historyGeneration);
        }
    }

    private final Int2ObjectHashMap<Route> routesByPairId = new Int2ObjectHashMap<>();
    private final OpenedAuctions openedAuctions = new OpenedAuctions();

    @Nullable
    Route findRoute(int pairId) {
        return routesByPairId.get(pairId);
    }

    OpenedAuctions getOpenedAuctions() {
        return openedAuctions;
    }

    /** Returns true if the route is newer than the stored one. The auction status counts only if senderPartitionId is the owner. */
    boolean recordRoute(int senderPartitionId, RouteDecoder route) {
        boolean newer =
                storeRoute(route.pairId(), new Route(route.partitionId(), route.epoch(), route.historyGeneration()));
        Route stored = findRoute(route.pairId());
        if (stored != null && stored.partitionId() == senderPartitionId && stored.epoch() == route.epoch()) {
            openedAuctions.recordStatus(route.pairId(), route.openRevision());
        }
        return newer;
    }

    /** Returns true if the rejection names a newer route than the stored one. */
    boolean recordRejection(SubscriptionRejectedDecoder rejection) {
        return storeRoute(
                rejection.pairId(),
                new Route(rejection.partitionId(), rejection.epoch(), rejection.historyGeneration()));
    }

    private boolean storeRoute(int pairId, Route route) {
        Route stored = routesByPairId.get(pairId);
        if (route.partitionId() < 0 || (stored != null && !route.isNewerThan(stored))) {
            return false;
        }
        routesByPairId.put(pairId, route);
        return true;
    }
}
