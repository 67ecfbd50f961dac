package io.beacon.simulation;

import io.beacon.cluster.Member;

/**
 * Applies a {@link StallTrace} to one member, also across its restarts, and repeats it until {@link #stopReplay}. Each
 * thread of the member stays on one core. The member measures the replayed stalls of all cores as its steal time.
 */
final class StallReplay {
    private static final long STEAL_INTERVAL_NANOS = 100 * Choices.MILLISECOND;

    private final SimulatedCluster cluster;
    private final Member member;
    private final StallTrace trace;
    private final int coreRotation;
    private long traceStartNanos;
    private long intervalStallNanos;
    private boolean stopped;

    /**
     * Starts the replay.
     *
     * @param offsetNanos the time in the trace at which to start, below its duration
     * @param coreRotation any number that is not negative; selects the recorded core of each thread
     */
    StallReplay(SimulatedCluster cluster, Member member, StallTrace trace, long offsetNanos, int coreRotation) {
        this.cluster = cluster;
        this.member = member;
        this.trace = trace;
        this.coreRotation = coreRotation;
        traceStartNanos = cluster.world.getMonotonicNanos() - offsetNanos;
        scheduleStall((int) trace.getStalls().stream()
                .filter(stall -> stall.startNanos() < offsetNanos)
                .count());
        updateStealFraction();
    }

    /** A stall that has begun continues to its end. */
    void stopReplay() {
        stopped = true;
        cluster.getProcess(member).setStealFraction(0);
    }

    private void scheduleStall(int index) {
        if (index == trace.getStalls().size()) {
            traceStartNanos += trace.durationNanos;
            scheduleStall(0);
            return;
        }
        StallTrace.Stall stall = trace.getStalls().get(index);
        cluster.world.schedule(traceStartNanos + stall.startNanos() - cluster.world.getMonotonicNanos(), () -> {
            if (!stopped) {
                int coreIndex = (stall.coreIndex() + coreRotation) % trace.coreCount;
                cluster.getProcess(member).stallCore(coreIndex, trace.coreCount, stall.durationNanos());
                intervalStallNanos += stall.durationNanos();
                scheduleStall(index + 1);
            }
        });
    }

    private void updateStealFraction() {
        if (!stopped) {
            double fraction = (double) intervalStallNanos / (STEAL_INTERVAL_NANOS * trace.coreCount);
            cluster.getProcess(member).setStealFraction(Math.min(1, fraction));
            intervalStallNanos = 0;
            cluster.world.schedule(STEAL_INTERVAL_NANOS, this::updateStealFraction);
        }
    }
}
