package io.beacon.partition.admission;

/** The average time from an append to its commit. A single stall changes it little. */
public final class CommitLatencyMeter {
    private static final double AVERAGED_COMMIT_COUNT = 16;

    /** A sample counts as at most twice the average plus this. */
    private static final long MAX_EXCESS_NANOS = 4_000_000;

    private double averageNanos;

    public void addSample(long latencyNanos) {
        double sampleNanos = Math.min((double) latencyNanos, 2 * averageNanos + MAX_EXCESS_NANOS);
        averageNanos += (sampleNanos - averageNanos) / AVERAGED_COMMIT_COUNT;
    }

    public long getAverageNanos() {
        return (long) averageNanos;
    }
}
