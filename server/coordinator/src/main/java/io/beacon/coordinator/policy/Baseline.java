package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/** A pair's usual demand: the median of its recent half-second buckets, excluding idle ones. */
final class Baseline {
    static final double UNKNOWN = -1;

    private static final long BUCKET_NANOS = MILLISECONDS.toNanos(500);
    private static final int MAX_BUCKET_COUNT = 64;
    private static final int MIN_BUCKET_COUNT = 3;
    private static final double MIN_TRADING_RATE = 20;

    private final double surgeFactor;
    /** The newest is first. */
    private final double[] bucketRates = new double[MAX_BUCKET_COUNT];

    private int bucketCount;
    private double rate = UNKNOWN;
    private long openBucketNanos;
    private long openBucketWorkCount;
    private boolean trading;

    Baseline(double surgeFactor) {
        this.surgeFactor = surgeFactor;
    }

    /** An idle pair without a measured baseline assumes marketRate, the baseline of a typical pair. */
    void addSample(long workCount, long intervalNanos, double marketRate) {
        openBucketNanos += intervalNanos;
        openBucketWorkCount += workCount;
        if (openBucketNanos < BUCKET_NANOS) {
            return;
        }
        double bucketRate = openBucketWorkCount * 1e9 / openBucketNanos;
        openBucketNanos = 0;
        openBucketWorkCount = 0;
        boolean wasTrading = trading;
        trading = bucketRate >= MIN_TRADING_RATE;
        // Trading starts inside its first bucket, whose rate is therefore too low.
        if (trading && wasTrading) {
            addBucket(bucketRate);
        } else if (!trading && !isMeasured()) {
            bucketCount = 0;
            rate = marketRate;
        }
    }

    void restoreRate(double storedRate) {
        rate = storedRate;
        bucketCount = storedRate < 0 ? 0 : MAX_BUCKET_COUNT;
        Arrays.fill(bucketRates, storedRate);
    }

    double getRate() {
        return rate;
    }

    boolean isMeasured() {
        return bucketCount >= MIN_BUCKET_COUNT;
    }

    private void addBucket(double bucketRate) {
        System.arraycopy(bucketRates, 0, bucketRates, 1, MAX_BUCKET_COUNT - 1);
        bucketRates[0] = bucketRate;
        bucketCount = Math.min(bucketCount + 1, MAX_BUCKET_COUNT);
        if (!isMeasured()) {
            return;
        }
        // Buckets that are surgeFactor times the newest ones were a surge themselves, such as the filling of a book.
        double newestRate =
                Arrays.stream(bucketRates, 0, MIN_BUCKET_COUNT).max().orElseThrow();
        if (newestRate * surgeFactor <= computeMedianRate()) {
            bucketCount = MIN_BUCKET_COUNT;
        }
        rate = computeMedianRate();
    }

    private double computeMedianRate() {
        double[] sortedRates = Arrays.copyOf(bucketRates, bucketCount);
        Arrays.sort(sortedRates);
        return sortedRates[bucketCount / 2];
    }
}
