package io.beacon.runtime.metrics;

/** Counts latencies in {@link LatencyBuckets}. Not thread safe. */
public final class LatencyHistogram {
    private final long[] bucketCounts = new long[LatencyBuckets.BUCKET_COUNT];
    private long totalCount;
    private double sumNanos;
    private long maxNanos;

    public void recordLatency(long latencyNanos, long count) {
        bucketCounts[LatencyBuckets.getBucketIndex(latencyNanos)] += count;
        totalCount += count;
        sumNanos += (double) latencyNanos * count;
        maxNanos = Math.max(maxNanos, latencyNanos);
    }

    public void addHistogram(LatencyHistogram other) {
        for (int index = 0; index < bucketCounts.length; index++) {
            bucketCounts[index] += other.bucketCounts[index];
        }
        totalCount += other.totalCount;
        sumNanos += other.sumNanos;
        maxNanos = Math.max(maxNanos, other.maxNanos);
    }

    public long getCountInBucket(int bucketIndex) {
        return bucketCounts[bucketIndex];
    }

    public long getTotalCount() {
        return totalCount;
    }

    public double getSumNanos() {
        return sumNanos;
    }

    public long getMaxNanos() {
        return maxNanos;
    }

    public long getPercentileNanos(int percentile) {
        return Math.min(maxNanos, LatencyBuckets.getPercentileNanos(bucketCounts, percentile));
    }
}
