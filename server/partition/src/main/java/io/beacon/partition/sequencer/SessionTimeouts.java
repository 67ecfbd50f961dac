package io.beacon.partition.sequencer;

import io.beacon.matching.SessionDeadline;
import io.beacon.partition.matcher.PairReplica;
import java.util.concurrent.TimeUnit;

/** Decides when a pair needs a SESSION_TIMEOUT. From rules version 5 on, that is only while no other entry expires its deadlines. */
final class SessionTimeouts {
    /** Under rules version 4, the longest time between a deadline and an entry that precedes its expiry. */
    private static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final PairReplica replica;
    private long lastSequence;
    private long lastTimestampNanos;

    /** The last backward step of the clock that no entry records, and the time at which it started. */
    private long backwardStepNanos;

    private long stepStartNanos;

    SessionTimeouts(PairReplica replica) {
        this.replica = replica;
    }

    /** Call it before a SESSION_TIMEOUT is queued. */
    void recordTimeout(long timestampNanos) {
        lastSequence = replica.getEntries().getNextSequence();
        lastTimestampNanos = timestampNanos;
    }

    void recordUnjournaledStep(long startNanos, long stepNanos) {
        if (stepNanos < 0) {
            backwardStepNanos = -stepNanos;
            stepStartNanos = startNanos;
        }
    }

    /** Returns whether a deadline has passed, and no timeout is on its way. */
    boolean isTimerDue(long nowNanos, int rulesVersion) {
        return replica.getAppliedSequence() >= lastSequence && hasPassedDeadline(nowNanos, rulesVersion);
    }

    /** Returns whether another entry could otherwise precede an expiry. An entry that is not applied yet may have set a deadline. */
    boolean isDueBeforeEntry(long nowNanos, int rulesVersion) {
        if (rulesVersion != 4 || Math.abs(nowNanos - lastTimestampNanos) < MAX_LATENESS_NANOS) {
            return false;
        }
        long firstUnappliedSequence = replica.getAppliedSequence() + 1;
        return hasPassedDeadline(nowNanos, rulesVersion)
                || (firstUnappliedSequence < replica.getEntries().getNextSequence()
                        && nowNanos - PairReplica.getTimestampNanos(replica.getEntries(), firstUnappliedSequence)
                                >= MAX_LATENESS_NANOS);
    }

    /**
     * Returns the price of a SESSION_TIMEOUT. Rules version 4 cannot shift deadlines. One that seems to start in the future, and
     * before the last backward step, is therefore compared with the clock from before that step.
     */
    long computeExpiryNanos(long nowNanos, int rulesVersion) {
        SessionDeadline deadline = replica.findNextSessionDeadline();
        if (deadline == null || rulesVersion >= 5) {
            return nowNanos;
        }
        boolean passedOnEarlierClock = deadline.getStartNanos() > nowNanos
                && deadline.getStartNanos() <= stepStartNanos
                && deadline.deadlineNanos() <= nowNanos + backwardStepNanos;
        return passedOnEarlierClock ? deadline.deadlineNanos() : nowNanos;
    }

    private boolean hasPassedDeadline(long nowNanos, int rulesVersion) {
        SessionDeadline deadline = replica.findNextSessionDeadline();
        return deadline != null && deadline.deadlineNanos() <= computeExpiryNanos(nowNanos, rulesVersion);
    }
}
