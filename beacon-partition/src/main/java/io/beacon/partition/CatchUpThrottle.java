package io.beacon.partition;

/**
 * Decides from measured rates whether catch-up will converge in time, and if not, the highest intake at which it will.
 * Pure: the caller supplies the time and the two positions.
 */
final class CatchUpThrottle {
    private static final long WINDOW_NANOS = 100_000_000;
    private static final double NANOS_PER_SECOND = 1e9;
    /** With less backlog than this, the target waits for entries, and its rate says nothing about its capacity. */
    private static final double MIN_BACKLOG_SECONDS = 0.01;
    /** Intake is never cut below this share of the replay rate. */
    private static final double MIN_INTAKE_SHARE = 0.5;
    /** A target that replays less than this share of the demand is abandoned, which costs traders nothing. */
    private static final double MIN_REPLAY_SHARE = 0.2;

    private static final double MIN_REMAINING_SECONDS = 0.2;

    private final long deadlineNanos;
    private long windowStartNanos;
    private long windowSourceSequence;
    private long windowTargetSequence;
    private int slowWindowCount;
    private double demandPerSecond;
    private long replayPerSecond;
    private long limitPerSecond;

    CatchUpThrottle(long nowNanos, long catchUpNanos, long sourceSequence, long targetSequence) {
        deadlineNanos = nowNanos + catchUpNanos;
        startWindow(nowNanos, sourceSequence, targetSequence);
    }

    /** Returns the limit on sequenced entries per second, or 0 for none. */
    long updateLimit(long nowNanos, long sourceSequence, long targetSequence) {
        if (nowNanos - windowStartNanos < WINDOW_NANOS) {
            return limitPerSecond;
        }
        double seconds = (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
        double intake = (sourceSequence - windowSourceSequence) / seconds;
        double replay = (targetSequence - windowTargetSequence) / seconds;
        startWindow(nowNanos, sourceSequence, targetSequence);
        replayPerSecond = (long) replay;
        if (limitPerSecond == 0) {
            demandPerSecond = intake;
        }
        long lag = sourceSequence - targetSequence;
        if (lag <= Math.max(replay * MIN_BACKLOG_SECONDS, 1)) {
            return limitPerSecond;
        }
        double remainingSeconds = Math.max((deadlineNanos - nowNanos) / NANOS_PER_SECOND, MIN_REMAINING_SECONDS);
        double allowed = Math.max(replay - lag / remainingSeconds, replay * MIN_INTAKE_SHARE);
        boolean needed = allowed < demandPerSecond && replay >= demandPerSecond * MIN_REPLAY_SHARE;
        // One slow window can be a pause of the target, which it recovers from unaided.
        slowWindowCount = needed ? slowWindowCount + 1 : 0;
        limitPerSecond = slowWindowCount >= 2 ? (long) Math.ceil(allowed) : 0;
        return limitPerSecond;
    }

    long getReplayPerSecond() {
        return replayPerSecond;
    }

    private void startWindow(long nowNanos, long sourceSequence, long targetSequence) {
        windowStartNanos = nowNanos;
        windowSourceSequence = sourceSequence;
        windowTargetSequence = targetSequence;
    }
}
