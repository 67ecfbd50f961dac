package io.beacon.routing;

import io.beacon.routing.rows.CommandRowWriter;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the link to the owner of a pair. Used on the environment's thread. */
final class OwnerLinks {
    final RouteTable routes = new RouteTable();
    final Int2ObjectHashMap<PartitionLink> linksByPartitionId = new Int2ObjectHashMap<>();

    /** Returns the link to the partition of the newest route, which need not be connected. */
    @Nullable
    PartitionLink findLink(int pairId) {
        RouteTable.Route route = routes.findRoute(pairId);
        return route == null ? null : linksByPartitionId.get(route.partitionId());
    }

    @Nullable
    CommandRowWriter findConnection(int pairId) {
        PartitionLink link = findLink(pairId);
        return link == null ? null : link.findUsableConnection();
    }
}
