package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;

/** Sizes a gateway for its machine. Each shard costs a thread, heap, a link to each partition and a subscription per pair. */
public final class GatewayShards {
    /** The other core is for the kernel's network processing and for other processes. */
    private static final int CORES_PER_SHARD = 2;

    private static final int MAX_DERIVED_SHARD_COUNT = 4;

    private GatewayShards() {}

    /** Returns settings.gateway.shard_count, or without it a count for this gateway's share of the cores. */
    public static int chooseShardCount(ClusterFile file, Member gateway, Machine machine) {
        long hostGatewayCount = file.getCatalog().getMembers(Role.GATEWAY).stream()
                .filter(other -> other.host().equals(gateway.host()))
                .count();
        int derivedCount = (int) (machine.coreCount() / hostGatewayCount / CORES_PER_SHARD);
        return file.findSetting(Role.GATEWAY.getLabel(), "shard_count")
                .asInt(Math.max(1, Math.min(derivedCount, MAX_DERIVED_SHARD_COUNT)));
    }
}
