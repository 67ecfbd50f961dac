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
     * What a follower knows of the last entry that an owner has timestamped. EPOCH_START does not count: its writer has no EntryClock.
     *
     * @param earliestNanos a local monotonic time before the timestamp was taken, or UNKNOWN_NANOS
     * @param latestNanos a local monotonic time after it
     */
    public record LastEntry(long timestampNanos, long earliestNanos, long latestNanos) {
        public static final long UNKNOWN_NANOS = Long.MIN_VALUE;

        /** clockOffset is the clock of timestampNanos less the local monotonic clock. The entry arrived here at receiptNanos. */
        public static LastEntry createFromOffset(long timestampNanos, long receiptNanos, ClockOffset clockOffset) {
            return clockOffset.isKnown()
                    ? new LastEntry(
                            timestampNanos,
                            timestampNanos - clockOffset.maxNanos(),
                            Math.min(receiptNanos, timestampNanos - clockOffset.minNanos()))
                    : new LastEntry(timestampNanos, UNKNOWN_NANOS, receiptNanos);
        }
    }

    private static final long MAX_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Environment environment;
    private final long inheritedIdleNanos;

    /** A timestamp less the monotonic time. */
    private long offsetNanos;

    /** The wall clock tells the time since lastEntry, unless the monotonic bounds contradict it. The lower bound applies then. */
    public EntryClock(Environment environment, LastEntry lastEntry) {
        this.environment = environment;
        long wallOffsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        boolean wallClockAhead = lastEntry.earliestNanos() != LastEntry.UNKNOWN_NANOS
                && wallOffsetNanos > lastEntry.timestampNanos() - lastEntry.earliestNanos();
        long minOffsetNanos = lastEntry.timestampNanos() - lastEntry.latestNanos();
        offsetNanos = wallClockAhead ? minOffsetNanos : Math.max(minOffsetNanos, wallOffsetNanos);
        inheritedIdleNanos = getTimestampNanos() - lastEntry.timestampNanos();
    }

    /** Returns the time from the predecessor's last entry to this clock's creation. */
    public long getInheritedIdleNanos() {
        return inheritedIdleNanos;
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
