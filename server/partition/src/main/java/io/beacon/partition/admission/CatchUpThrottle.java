package io.beacon.partition.admission;

/**
 * Decides from measured rates whether catch-up converges without a throttle, and if not, the highest intake at which it
 * converges in time. Pure: the caller supplies the time and the two positions. See journal/catch-up-throttle.md.
 */
public final class CatchUpThrottle {
    private static final long WINDOW_NANOS = 100_000_000;
    private static final double NANOS_PER_SECOND = 1e9;

    /** Rates are averages over this many windows, because a target that is short of CPU replays in bursts. */
    private static final int RATE_WINDOW_COUNT = 5;

    private static final int MIN_WINDOW_COUNT = 3;

    /** A retransmission causes a backlog this long, so it starts a throttle only after more windows. */
    private static final double TRANSIENT_BACKLOG_SECONDS = 0.3;

    private static final int TRANSIENT_WINDOW_COUNT = 12;

    /** A target that has applied nothing for this many windows has stopped. */
    private static final int STALL_WINDOW_COUNT = 3;

    /** With less backlog than this, the target waits for entries, and its rate says nothing about its capacity. */
    private static final double MIN_BACKLOG_SECONDS = 0.01;

    /** With less backlog than this, a throttled target replays only what the throttle admits. */
    private static final double FINAL_BACKLOG_SECONDS = 0.1;

    /** Intake is never cut below this share of the replay rate, nor below this share of the demand if that converges. */
    private static final double MIN_INTAKE_SHARE = 0.5;

    /** An intake of at most this share of the replay rate converges although the rates are inexact. */
    private static final double CONVERGING_INTAKE_SHARE = 0.75;

    /** No throttle starts for a target that replays less than this share of the demand. It is abandoned instead. */
    private static final double START_REPLAY_SHARE = 0.2;

    private static final double STOP_REPLAY_SHARE = 0.1;

    /** Waiting refuses no order, so a target that gains on the source gets this multiple of catchUpNanos. */
    private static final int UNTHROTTLED_TIME_FACTOR = 4;

    /** Each start extends the migration's progress timeout, so a target that keeps stopping must run out of them. */
    private static final int MAX_START_COUNT = 3;

    private static final double MIN_REMAINING_SECONDS = 0.2;

    private final long catchUpNanos;
    private final long unthrottledDeadlineNanos;

    /** Ring buffers of the positions at the ends of the last windows. Window 0 ends at the start of catch-up. */
    private final long[] timesNanos = new long[RATE_WINDOW_COUNT + 1];

    private final long[] sourceSequences = new long[RATE_WINDOW_COUNT + 1];
    private final long[] targetSequences = new long[RATE_WINDOW_COUNT + 1];
    private int windowCount;
    private int startCount;
    private long throttledDeadlineNanos;

    /** Measured only before the first start: retries and queued commands inflate the intake after a throttle. */
    private double demandPerSecond;

    private double replayPerSecond;
    private long limitPerSecond;

    public CatchUpThrottle(long nowNanos, long catchUpNanos, long sourceSequence, long targetSequence) {
        this.catchUpNanos = catchUpNanos;
        unthrottledDeadlineNanos = nowNanos + UNTHROTTLED_TIME_FACTOR * catchUpNanos;
        storePositions(nowNanos, sourceSequence, targetSequence);
    }

    /**
     * Returns the limit on sequenced entries per second, or 0 for none.
     *
     * @param transitCount the sequenced entries that the target cannot read yet; they are not its backlog
     */
    public long updateLimit(long nowNanos, long sourceSequence, long targetSequence, long transitCount) {
        if (nowNanos - timesNanos[getIndex(0)] < WINDOW_NANOS) {
            return limitPerSecond;
        }
        windowCount++;
        storePositions(nowNanos, sourceSequence, targetSequence);
        long lag = sourceSequence - targetSequence - transitCount;
        if (limitPerSecond > 0 && lag < replayPerSecond * FINAL_BACKLOG_SECONDS) {
            // Following the measured rate here would lower the limit, and with it that rate, in every window.
            limitPerSecond = isStalled()
                    ? 0
                    : Math.min(limitPerSecond, (long) Math.ceil(replayPerSecond * CONVERGING_INTAKE_SHARE));
            return limitPerSecond;
        }
        replayPerSecond = computeRate(targetSequences, RATE_WINDOW_COUNT);
        if (startCount == 0) {
            demandPerSecond = computeRate(sourceSequences, RATE_WINDOW_COUNT);
        }
        boolean mayBeTransient = startCount == 0 && lag < demandPerSecond * TRANSIENT_BACKLOG_SECONDS;
        if (windowCount >= (mayBeTransient ? TRANSIENT_WINDOW_COUNT : MIN_WINDOW_COUNT)
                && lag > Math.max(replayPerSecond * MIN_BACKLOG_SECONDS, 1)) {
            limitPerSecond = computeLimit(nowNanos, lag);
        }
        return limitPerSecond;
    }

    /** Returns the target's rate in the last window. */
    public long getReplayPerSecond() {
        return windowCount == 0 ? 0 : (long) computeRate(targetSequences, 1);
    }

    public long getDemandPerSecond() {
        return (long) demandPerSecond;
    }

    private boolean isStalled() {
        return targetSequences[getIndex(0)] == targetSequences[getIndex(STALL_WINDOW_COUNT)];
    }

    private long computeLimit(long nowNanos, long lag) {
        boolean throttling = limitPerSecond > 0;
        if (isStalled() || replayPerSecond < demandPerSecond * (throttling ? STOP_REPLAY_SHARE : START_REPLAY_SHARE)) {
            return 0;
        }
        if (!throttling) {
            if (startCount == MAX_START_COUNT
                    || computeConvergingIntake(lag, unthrottledDeadlineNanos - nowNanos) >= demandPerSecond) {
                return 0;
            }
            startCount++;
            throttledDeadlineNanos = nowNanos + catchUpNanos;
        }
        double intake = computeConvergingIntake(lag, throttledDeadlineNanos - nowNanos);
        // Cancels are about 40% of the demand and are never refused, so a lower limit could not be met.
        double minIntake = Math.min(
                Math.max(replayPerSecond, demandPerSecond) * MIN_INTAKE_SHARE,
                replayPerSecond * CONVERGING_INTAKE_SHARE);
        return (long) Math.ceil(Math.max(intake, minIntake));
    }

    /** Returns the intake at which the lag reaches 0 after remainingNanos. It is negative if there is none. */
    private double computeConvergingIntake(long lag, long remainingNanos) {
        return replayPerSecond - lag / Math.max(remainingNanos / NANOS_PER_SECOND, MIN_REMAINING_SECONDS);
    }

    private double computeRate(long[] sequences, int maxWindowCount) {
        int newestIndex = getIndex(0);
        int oldestIndex = getIndex(Math.min(windowCount, maxWindowCount));
        return (sequences[newestIndex] - sequences[oldestIndex])
                * NANOS_PER_SECOND
                / (timesNanos[newestIndex] - timesNanos[oldestIndex]);
    }

    private int getIndex(int ageInWindows) {
        return (windowCount - ageInWindows) % timesNanos.length;
    }

    private void storePositions(long nowNanos, long sourceSequence, long targetSequence) {
        int index = getIndex(0);
        timesNanos[index] = nowNanos;
        sourceSequences[index] = sourceSequence;
        targetSequences[index] = targetSequence;
    }
}
