package io.beacon.runtime.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyBucketsTest {
    @Test
    void shouldOverestimateByAtMostOneEighth() {
        for (long nanos = 1L << 16; nanos < 1L << 35; nanos += nanos / 97) {
            long upperBoundNanos = LatencyBuckets.getUpperBoundNanos(LatencyBuckets.getBucketIndex(nanos));
            assertThat(upperBoundNanos).isBetween(nanos + 1, nanos + nanos / 8);
        }
        assertThat(LatencyBuckets.getBucketIndex(-1)).isZero();
        assertThat(LatencyBuckets.getBucketIndex(Long.MAX_VALUE)).isEqualTo(LatencyBuckets.BUCKET_COUNT - 1);
    }

    @Test
    void shouldUseTheNearestRank() {
        long[] counts = new long[LatencyBuckets.BUCKET_COUNT];
        assertThat(LatencyBuckets.getPercentileNanos(counts, 99)).isZero();
        counts[3] = 99;
        counts[40] = 1;
        assertThat(LatencyBuckets.getPercentileNanos(counts, 99)).isEqualTo(LatencyBuckets.getUpperBoundNanos(3));
        counts[40] = 2;
        assertThat(LatencyBuckets.getPercentileNanos(counts, 99)).isEqualTo(LatencyBuckets.getUpperBoundNanos(40));
    }
}
