package io.beacon.coordinator.admin;

import java.util.List;

/**
 * One zone, and whether the members outside it could do its work now.
 *
 * @param members the names of its members, except those of ZooKeeper
 * @param connectionCount the logged-in connections of its running gateways
 * @param survivable whether shortages is empty
 * @param shortages what the other zones would lack after this zone's failure
 */
public record ZoneStatus(
        String name,
        List<String> members,
        int readyMemberCount,
        boolean draining,
        int ownedPairCount,
        int connectionCount,
        boolean survivable,
        List<String> shortages) {}
