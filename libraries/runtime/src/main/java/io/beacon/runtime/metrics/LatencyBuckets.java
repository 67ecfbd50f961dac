package io.beacon.runtime.metrics;

/**
 * The histogram buckets of GatewayTraffic. Bucket 0 ends at 2^16 ns (66 us), each later power of two has 8 buckets, and
 * the last bucket also holds everything above 2^35 ns (34 s). The layout is part of the protocol.
 */
public final class LatencyBuckets {
    private static final int MIN_EXPONENT = 16;
    private static final int MAX_EXPONENT = 35;
    private static final int FRACTION_BITS = 3;

    public static final int BUCKETS_PER_DOUBLING = 1 << FRACTION_BITS;
    public static final int BUCKET_COUNT = 1 + (MAX_EXPONENT - MIN_EXPONENT) * BUCKETS_PER_DOUBLING;

    private LatencyBuckets() {}

    public static int getBucketIndex(long nanos) {
        if (nanos < 1L << MIN_EXPONENT) {
            return 0;
        }
        int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(nanos);
        int fraction = (int) (nanos >>> (exponent - FRACTION_BITS)) - BUCKETS_PER_DOUBLING;
        return Math.min(1 + (exponent - MIN_EXPONENT) * BUCKETS_PER_DOUBLING + fraction, BUCKET_COUNT - 1);
    }

    public static long getUpperBoundNanos(int bucketIndex) {
        long mantissa = (long) BUCKETS_PER_DOUBLING + bucketIndex % BUCKETS_PER_DOUBLING;
        return mantissa << (MIN_EXPONENT - FRACTION_BITS + bucketIndex / BUCKETS_PER_DOUBLING);
    }

    /** Returns the upper bound of the bucket with the nearest-rank percentile, or 0 if all counts are 0. */
    public static long getPercentileNanos(long[] counts, int percentile) {
        long totalCount = 0;
        for (long count : counts) {
            totalCount += count;
        }
        if (totalCount == 0) {
            return 0;
        }
        long remainingCount = (totalCount * percentile + 99) / 100;
        int bucketIndex = 0;
        while (remainingCount > counts[bucketIndex]) {
            remainingCount -= counts[bucketIndex++];
        }
        return getUpperBoundNanos(bucketIndex);
    }
}
