package io.beacon.bench.report;

import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/** The latencies of some commands, including infinite ones. A percentile is at most 1% above the true value. */
final class LatencyDistribution {
    private final IntCountsHistogram finiteMicros = new IntCountsHistogram(2);
    private long infiniteCount;

    void recordMicros(int micros) {
        if (micros == Sample.INFINITE_MICROS) {
            infiniteCount++;
        } else {
            finiteMicros.recordValue(micros);
        }
    }

    void addDistribution(LatencyDistribution other) {
        finiteMicros.add(other.finiteMicros);
        infiniteCount += other.infiniteCount;
    }

    long getCount() {
        return finiteMicros.getTotalCount() + infiniteCount;
    }

    long getInfiniteCount() {
        return infiniteCount;
    }

    /** Returns the nearest-rank percentile, which may be infinite, or null without samples. */
    @Nullable
    Double getPercentileMillis(double percentile) {
        if (getCount() == 0) {
            return null;
        }
        long rank = Math.max(1, (long) Math.ceil(percentile * getCount() / 100));
        long finiteCount = finiteMicros.getTotalCount();
        if (rank > finiteCount) {
            return Double.POSITIVE_INFINITY;
        }
        // The half keeps rounding inside the histogram from selecting the next rank.
        return finiteMicros.getValueAtPercentile(100 * (rank - 0.5) / finiteCount) / 1000.0;
    }
}
