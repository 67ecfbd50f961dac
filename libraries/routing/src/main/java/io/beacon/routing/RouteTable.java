package io.beacon.routing;

import io.beacon.cluster.OpenedAuctions;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The newest route of each pair that the partitions have sent, and the auction status that came with it. Used on one thread. */
final class RouteTable {
    /** The owner of a pair in the newest epoch that any partition has named. */
    record Route(int partitionId, long epoch, long historyGeneration) {
        /** A new history reuses the epochs of lost entries, so epochs decide only within one history. */
        boolean isNewerThan(Route other) {
            return isOfOtherHistory(other) ? historyGeneration > other.historyGeneration : epoch > other.epoch;
        }

        boolean isOfOtherHistory(Route other) {
            return historyGeneration != other.historyGeneration;
        }
    }

    /**
     * An owner's own route with a lower generation than the stored one. Either that owner has missed the loss of its history, or newer
     * disks were put back and continue it. Only in the second case does the journal confirm the owner.
     */
    private record Claim(Route route, long openRevision) {}

    private final Int2ObjectHashMap<Claim> claimsByPairId = new Int2ObjectHashMap<>();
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
        if (hasClaim(route.pairId(), senderPartitionId)) {
            claimsByPairId.remove(route.pairId()); // A later confirmation is for the sender's last route.
        }
        Route received = new Route(route.partitionId(), route.epoch(), route.historyGeneration());
        boolean newer = storeRoute(route.pairId(), received);
        Route stored = findRoute(route.pairId());
        if (stored != null && stored.isOfOtherHistory(received)) {
            if (received.partitionId() == senderPartitionId) {
                claimsByPairId.put(route.pairId(), new Claim(received, route.openRevision()));
            }
        } else if (stored != null && stored.partitionId() == senderPartitionId && stored.epoch() == route.epoch()) {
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

    /** Returns whether the partition's route waits for {@link #recordConfirmation}. */
    boolean hasClaim(int pairId, int partitionId) {
        Claim claim = claimsByPairId.get(pairId);
        return claim != null && claim.route().partitionId() == partitionId;
    }

    /** Call it for each OwnerConfirmed. Returns true if the sender's claim has replaced the stored route. */
    boolean recordConfirmation(int pairId, int senderPartitionId) {
        if (!hasClaim(pairId, senderPartitionId)) {
            return false;
        }
        Claim claim = Objects.requireNonNull(claimsByPairId.remove(pairId));
        routesByPairId.put(pairId, claim.route());
        openedAuctions.recordStatus(pairId, claim.openRevision());
        return true;
    }

    private boolean storeRoute(int pairId, Route route) {
        Route stored = routesByPairId.get(pairId);
        if (route.partitionId() < 0 || (stored != null && !route.isNewerThan(stored))) {
            return false;
        }
        routesByPairId.put(pairId, route);
        claimsByPairId.remove(pairId);
        return true;
    }
}
