package io.beacon.partition.sequencer;

import io.beacon.journal.ClockOffset;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * The clock of an epoch's timestamps. It continues the predecessor's and follows the elapsed time, except for explicit steps
 * to the wall clock. A log that records those steps therefore shows the elapsed time between any two entries.
 */
public final class EntryClock {
    /**
     * What a migration's target knows of the last entry that an owner has timestamped. EPOCH_START does not count: its writer has no EntryClock.
     *
     * @param earliestNanos a local monotonic time before the timestamp was taken
     * @param latestNanos a local monotonic time after it
     */
    public record LastEntry(long timestampNanos, long earliestNanos, long latestNanos) {}

    private static final long MAX_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Environment environment;

    /** A timestamp less the monotonic time. */
    private long offsetNanos;

    private EntryClock(Environment environment, long offsetNanos) {
        this.environment = environment;
        this.offsetNanos = offsetNanos;
    }

    /** The wall clock tells the time since lastEntry, unless the monotonic bounds contradict it. The lower bound applies then. */
    public static EntryClock createAfterHandoff(Environment environment, LastEntry lastEntry) {
        long wallOffsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        boolean wallClockAhead = wallOffsetNanos > lastEntry.timestampNanos() - lastEntry.earliestNanos();
        long minOffsetNanos = lastEntry.timestampNanos() - lastEntry.latestNanos();
        return new EntryClock(environment, wallClockAhead ? minOffsetNanos : Math.max(minOffsetNanos, wallOffsetNanos));
    }

    /**
     * Starts at the time nearest to the wall clock's that the bounds permit, so the error exceeds neither their width nor the skew.
     *
     * @param receiptNanos the local monotonic time at which the entry with lastTimestampNanos arrived
     * @param clockOffset the predecessor's clock less the local monotonic clock, as far as the journal replicas know it
     */
    public static EntryClock createAfterTakeover(
            Environment environment, long lastTimestampNanos, long receiptNanos, ClockOffset clockOffset) {
        long offsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        if (clockOffset.isKnown()) {
            offsetNanos = Math.max(clockOffset.minNanos(), Math.min(offsetNanos, clockOffset.maxNanos()));
        }
        return new EntryClock(environment, Math.max(offsetNanos, lastTimestampNanos - receiptNanos));
    }

    long getOffsetNanos() {
        return offsetNanos;
    }

    long getTimestampNanos() {
        return environment.getMonotonicNanos() + offsetNanos;
    }

    /** Returns how far the wall clock is ahead, or 0 within MAX_ERROR_NANOS. A pause between two readings is no step. */
    long measureStepNanos() {
        long timestampNanos = getTimestampNanos();
        long wallNanos = environment.getEpochNanos();
        if (Math.abs(wallNanos - timestampNanos) <= MAX_ERROR_NANOS) {
            return 0;
        }
        long stepNanos = wallNanos - getTimestampNanos();
        return wallNanos < timestampNanos || stepNanos > MAX_ERROR_NANOS ? stepNanos : 0;
    }

    void applyStep(long stepNanos) {
        offsetNanos += stepNanos;
    }
}
