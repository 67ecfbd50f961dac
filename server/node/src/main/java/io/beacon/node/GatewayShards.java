package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;

/** Sizes a gateway for its machine. Each shard costs a thread and heap, and each busy one its own writes to every partition. */
public final class GatewayShards {
    /** The other core is for the kernel's network processing and for other processes. */
    private static final int CORES_PER_SHARD = 2;

    private static final int MAX_REGULAR_SHARD_COUNT = 4;

    private GatewayShards() {}

    /** Returns settings.gateway.shard_count. Without it, the count includes a reserve for the sessions of a failed gateway. */
    public static int chooseShardCount(ClusterFile file, Member gateway, Machine machine) {
        int regularCount = chooseRegularShardCount(file, gateway, machine);
        if (file.getCatalog().getMembers(Role.GATEWAY).size() == 1) {
            return regularCount;
        }
        // A failed gateway on this host leaves its cores to the others.
        return deriveShardCount(
                file, machine.coreCount() / Math.max(1, countHostGateways(file, gateway) - 1), 2 * regularCount);
    }

    static int chooseRegularShardCount(ClusterFile file, Member gateway, Machine machine) {
        return deriveShardCount(file, machine.coreCount() / countHostGateways(file, gateway), MAX_REGULAR_SHARD_COUNT);
    }

    private static int deriveShardCount(ClusterFile file, int coreCount, int maxCount) {
        return file.findSetting(Role.GATEWAY.getLabel(), "shard_count")
                .asInt(Math.max(1, Math.min(coreCount / CORES_PER_SHARD, maxCount)));
    }

    private static int countHostGateways(ClusterFile file, Member gateway) {
        return (int) file.getCatalog().getMembers(Role.GATEWAY).stream()
                .filter(other -> other.host().equals(gateway.host()))
                .count();
    }
}
