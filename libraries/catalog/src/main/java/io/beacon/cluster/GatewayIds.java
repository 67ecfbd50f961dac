package io.beacon.cluster;

import java.util.random.RandomGenerator;

/** The layout of a gatewayId, which identifies one shard of one gateway process. */
public final class GatewayIds {
    private static final int RANDOM_ID_BITS = 17;

    /** Includes the indexes of shards that serve only another protocol. */
    private static final int SHARD_INDEX_COUNT = 32;

    private static final int MAX_MEMBER_COUNT = (1 << (Integer.SIZE - 1 - RANDOM_ID_BITS)) / SHARD_INDEX_COUNT;

    private GatewayIds() {}

    /**
     * Member and shard index make the identifier unique among live shards. The random bits distinguish a restarted
     * shard from its predecessor, so that owners notice the predecessor's loss and cancel its sessions' orders. If they
     * repeat, an owner admits this shard only after that cancellation.
     */
    public static int createGatewayId(RandomGenerator random, int memberIndex, int shardIndex) {
        if (memberIndex >= MAX_MEMBER_COUNT || shardIndex < 0 || shardIndex >= SHARD_INDEX_COUNT) {
            throw new IllegalArgumentException("memberIndex=" + memberIndex + " must be below " + MAX_MEMBER_COUNT
                    + " and shardIndex=" + shardIndex + " below " + SHARD_INDEX_COUNT);
        }
        int shardNumber = memberIndex * SHARD_INDEX_COUNT + shardIndex;
        return shardNumber << RANDOM_ID_BITS | random.nextInt(1, 1 << RANDOM_ID_BITS);
    }

    public static int getMemberIndex(int gatewayId) {
        return (gatewayId >>> RANDOM_ID_BITS) / SHARD_INDEX_COUNT;
    }
}
