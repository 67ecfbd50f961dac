package io.beacon.partition.admission;

/** The commands without a result that one gateway shard last reported for a pair, queued or forwarded. */
public final class ShardDemand {
    int orderCount;
    int cancelCount;
    long reportNanos;

    /** Whether the list of its {@link PairAdmission} contains it. */
    boolean listed;
}
