package io.beacon.bench.run;

import io.beacon.coordinator.admin.MigrationRecord;

/**
 * The share of time in which a restricted node runs. A fixed share gives replay rates that differ several times between
 * machines, so a scenario can state the rate instead, and the share follows the source's measurements. Thread safe.
 */
final class CpuShare {
    private static final double MIN_FRACTION = 0.001;
    /** With less backlog the target waits for entries, and its rate does not depend on its share. */
    private static final double MIN_BACKLOG_SECONDS = 0.05;

    private volatile double fraction;

    CpuShare(double initialFraction) {
        fraction = initialFraction;
    }

    double getFraction() {
        return fraction;
    }

    /** Corrects half of the logarithmic error, because each measurement lags the share. One thread calls it. */
    void adjustFraction(MigrationRecord.Progress progress, double expectedPerSecond) {
        if (progress.replayPerSecond() > 0 && progress.lagEntryCount() > expectedPerSecond * MIN_BACKLOG_SECONDS) {
            double ratio = Math.max(0.25, Math.min(4, expectedPerSecond / progress.replayPerSecond()));
            fraction = Math.max(MIN_FRACTION, Math.min(1, fraction * Math.sqrt(ratio)));
        }
    }
}
