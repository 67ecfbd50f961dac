package io.beacon.partition.ingress;

import io.beacon.matching.SessionDeadline;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** Journals SESSION_TIMEOUT when the earliest deadline of a pair's sessions has passed. */
final class SessionTimeouts {
    private static final long NO_OFFSET = Long.MIN_VALUE;

    private final Environment environment;
    private final PairReplica replica;
    private final Sequencer sequencer;

    /** A lower bound of the deadlines' clock less the monotonic one. A slower wall clock than the previous owner's must not delay them. */
    private long clockOffsetNanos = NO_OFFSET;

    private @Nullable SessionDeadline lastDeadline;
    private long lastTimeoutSequence;

    SessionTimeouts(Environment environment, PairReplica replica, Sequencer sequencer) {
        this.environment = environment;
        this.replica = replica;
        this.sequencer = sequencer;
    }

    boolean needsTick() {
        return replica.findNextSessionDeadline() != null || clockOffsetNanos != NO_OFFSET;
    }

    void checkDeadlines() {
        SessionDeadline deadline = replica.findNextSessionDeadline();
        if (deadline == null) {
            clockOffsetNanos = NO_OFFSET;
            return;
        }
        if (!deadline.equals(lastDeadline) && deadline.getStartNanos() <= environment.getEpochNanos()) {
            clockOffsetNanos = NO_OFFSET; // The previous owner's clock must not shorten a deadline of this one.
        }
        lastDeadline = deadline;
        long monotonicNanos = environment.getMonotonicNanos();
        clockOffsetNanos = Math.max(clockOffsetNanos, deadline.getStartNanos() - monotonicNanos);
        long nowNanos = Math.max(environment.getEpochNanos(), monotonicNanos + clockOffsetNanos);
        if (nowNanos >= deadline.deadlineNanos()
                && replica.getAppliedSequence() >= lastTimeoutSequence
                && sequencer.hasCapacity()) {
            lastTimeoutSequence = replica.getEntries().getNextSequence();
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeSessionTimeout(nowNanos), 0, 1);
        }
    }
}
