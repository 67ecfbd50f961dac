package io.beacon.gateway;

import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.protocol.codec.GatewayTrafficEncoder;
import io.beacon.runtime.metrics.LatencyBuckets;

/** The results that a shard or a gateway has sent to its clients on one pair since the last GatewayTraffic report. */
final class PairTraffic {
    final int[] ackCounts = new int[LatencyBuckets.BUCKET_COUNT];
    long latencySumNanos;
    int refusedCount;
    boolean hasAcks;

    /** The age of the oldest command without a result. */
    long waitingNanos;

    void recordAck(long latencyNanos) {
        ackCounts[LatencyBuckets.getBucketIndex(latencyNanos)]++;
        latencySumNanos += latencyNanos;
        hasAcks = true;
    }

    void addRow(GatewayTrafficDecoder.PairsDecoder row) {
        refusedCount += row.refusedCount();
        waitingNanos = Math.max(waitingNanos, row.waitingNanos());
        for (GatewayTrafficDecoder.PairsDecoder.BucketsDecoder bucket : row.buckets()) {
            ackCounts[bucket.bucketIndex()] += bucket.ackCount();
        }
    }

    /** Encodes the row after its pairId, and resets all counts. */
    void drainToRow(GatewayTrafficEncoder.PairsEncoder row) {
        int usedBucketCount = 0;
        for (int count : ackCounts) {
            usedBucketCount += count == 0 ? 0 : 1;
        }
        GatewayTrafficEncoder.PairsEncoder.BucketsEncoder buckets =
                row.waitingNanos(waitingNanos).refusedCount(refusedCount).bucketsCount(usedBucketCount);
        for (int index = 0; index < ackCounts.length; index++) {
            if (ackCounts[index] != 0) {
                buckets.next().bucketIndex((short) index).ackCount(ackCounts[index]);
                ackCounts[index] = 0;
            }
        }
        latencySumNanos = 0;
        refusedCount = 0;
        waitingNanos = 0;
        hasAcks = false;
    }
}
