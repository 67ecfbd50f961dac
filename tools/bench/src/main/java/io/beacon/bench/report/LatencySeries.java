package io.beacon.bench.report;

import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;

/** Latencies by intended send time, in buckets of a tenth of a second; of a whole second for a long run. */
final class LatencySeries {
    /** p99Millis may be infinite. */
    record Window(double startSeconds, double p99Millis) {}

    private static final double MAX_SECONDS_WITH_SHORT_BUCKETS = 600;

    private final int bucketsPerSecond;
    private final LatencyDistribution[] buckets;

    LatencySeries(double durationSeconds) {
        bucketsPerSecond = durationSeconds <= MAX_SECONDS_WITH_SHORT_BUCKETS ? 10 : 1;
        buckets = new LatencyDistribution[(int) Math.ceil(durationSeconds * bucketsPerSecond)];
        for (int index = 0; index < buckets.length; index++) {
            buckets[index] = new LatencyDistribution();
        }
    }

    void recordMicros(long intendedMicros, int micros) {
        buckets[(int) Math.min(buckets.length - 1, intendedMicros * bucketsPerSecond / 1_000_000)].recordMicros(micros);
    }

    /** Merges the buckets whose middle, in seconds, satisfies the condition. */
    LatencyDistribution mergeBuckets(DoublePredicate condition) {
        LatencyDistribution merged = new LatencyDistribution();
        for (int index = 0; index < buckets.length; index++) {
            if (condition.test((index + 0.5) / bucketsPerSecond)) {
                merged.addDistribution(buckets[index]);
            }
        }
        return merged;
    }

    LatencyDistribution mergeSecond(int second) {
        return mergeOneSecondFrom(second * bucketsPerSecond);
    }

    /** Slides a 1-second window, bucket by bucket, from startSeconds to the end. Returns null without samples. */
    @Nullable
    Window findWorstWindow(double startSeconds) {
        int lastIndex = Math.max(0, buckets.length - bucketsPerSecond);
        Window worst = null;
        for (int index = Math.min(lastIndex, (int) (startSeconds * bucketsPerSecond)); index <= lastIndex; index++) {
            Double p99Millis = mergeOneSecondFrom(index).getPercentileMillis(99);
            if (p99Millis != null && (worst == null || p99Millis > worst.p99Millis())) {
                worst = new Window((double) index / bucketsPerSecond, p99Millis);
            }
        }
        return worst;
    }

    private LatencyDistribution mergeOneSecondFrom(int firstIndex) {
        LatencyDistribution merged = new LatencyDistribution();
        for (int index = firstIndex; index < Math.min(buckets.length, firstIndex + bucketsPerSecond); index++) {
            merged.addDistribution(buckets[index]);
        }
        return merged;
    }
}
