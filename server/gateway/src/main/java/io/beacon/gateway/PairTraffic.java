package io.beacon.gateway;

import io.beacon.runtime.LatencyBuckets;

/** The results that a shard has sent to its clients on one pair since the last GatewayTraffic report. */
final class PairTraffic {
    final int[] ackCounts = new int[LatencyBuckets.BUCKET_COUNT];
    long latencySumNanos;
    int refusedCount;
    boolean hasAcks;

    void recordAck(long latencyNanos) {
        ackCounts[LatencyBuckets.getBucketIndex(latencyNanos)]++;
        latencySumNanos += latencyNanos;
        hasAcks = true;
    }
}
