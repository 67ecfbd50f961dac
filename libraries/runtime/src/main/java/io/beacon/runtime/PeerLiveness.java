package io.beacon.runtime;

/**
 * What one node observes of one peer: how long the peer has been silent, how long a request has waited, and how fast
 * the peer responds. Every failure timeout is a comparison with one of these. Used on the thread of its clock.
 */
public final class PeerLiveness {
    /** A peer is slow if its response time is this multiple of an equivalent peer's. */
    public static final int SLOW_FACTOR = 4;

    /** Each response moves the mean response time by this fraction of the difference. */
    private static final int SMOOTHING_DIVISOR = 4;

    private final RunClock clock;
    private long requestNanos = RunClock.NEVER;
    private long responseNanos = RunClock.NEVER;
    private long meanResponseTimeNanos;

    public PeerLiveness(RunClock clock) {
        this.clock = clock;
    }

    /** Records that the peer owes a response. A wait that has already begun continues. */
    public void recordRequest() {
        if (!isWaiting()) {
            requestNanos = clock.getNanos();
        }
    }

    /** Continues a wait that another node has observed so far. */
    public void continueWait(long waitNanos) {
        requestNanos = clock.getNanos() - waitNanos;
    }

    /** Records a response or a heartbeat. Returns the wait that it ends, or 0. */
    public long recordResponse() {
        responseNanos = clock.getNanos();
        if (!isWaiting()) {
            return 0;
        }
        long waitNanos = responseNanos - requestNanos;
        meanResponseTimeNanos += (waitNanos - meanResponseTimeNanos) / SMOOTHING_DIVISOR;
        cancelRequest();
        return waitNanos;
    }

    /** Ends the wait without a response, because none is expected any more. */
    public void cancelRequest() {
        requestNanos = RunClock.NEVER;
    }

    public boolean isWaiting() {
        return requestNanos != RunClock.NEVER;
    }

    public boolean hasResponded() {
        return responseNanos != RunClock.NEVER;
    }

    /** Returns the age of the oldest request without a response, or 0. */
    public long getWaitNanos() {
        return isWaiting() ? clock.getNanos() - requestNanos : 0;
    }

    /** Returns the time since the last response. Before the first, it exceeds every timeout. */
    public long getSilenceNanos() {
        return clock.getNanos() - responseNanos;
    }

    public long getMeanResponseTimeNanos() {
        return meanResponseTimeNanos;
    }

    /** Returns the mean of the recent response times, or the current wait if that is longer. */
    public long getResponseTimeNanos() {
        return Math.max(meanResponseTimeNanos, getWaitNanos());
    }

    /** Returns whether this peer takes at least minResponseTimeNanos, and {@link #SLOW_FACTOR} times as long as other. */
    public boolean isSlowerThan(PeerLiveness other, long minResponseTimeNanos) {
        return getResponseTimeNanos() >= Math.max(minResponseTimeNanos, SLOW_FACTOR * other.getResponseTimeNanos());
    }
}
