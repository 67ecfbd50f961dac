package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.health.HealthMatrix;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.runtime.AdaptiveTimeout;
import io.beacon.runtime.Connection;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.jspecify.annotations.Nullable;

/**
 * Pings one partition's ProbeResponder while the partition is suspected, to measure what that cannot report: a stall that has not
 * ended, and a slow link. Waits are counted in ticks. The coordinator reads its sockets between two ticks, so its own delay never counts.
 */
public final class ProcessProbe {
    static final long TICK_NANOS = MILLISECONDS.toNanos(2);

    private static final long MIN_PAUSE_NANOS = 2 * TICK_NANOS;
    private static final long MIN_PAUSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);
    /** A process that stalls answers the probe after a late one promptly. Behind a slow link, all are late. */
    private static final int MIN_LATE_PROBE_COUNT = 3;

    private final RunClock clock;
    private final long maxPauseNanos;
    private final AdaptiveTimeout pauseTimeout;
    private final MessageBuffer ping = new MessageBuffer();
    /** The connection of the last ping. */
    private @Nullable Connection connection;

    private long responseNanos = RunClock.NEVER;
    private boolean pingOutstanding;
    /** False from a failure until the next ping. */
    private boolean measuring;

    private long waitNanos;
    private long stallNanos;
    private int lateProbeCount;
    private long minLateWaitNanos;

    /** A pause of maxPauseNanos or more is a failure. */
    public ProcessProbe(RunClock clock, long maxPauseNanos) {
        this.clock = clock;
        this.maxPauseNanos = maxPauseNanos;
        pauseTimeout = new AdaptiveTimeout(clock, PeerLiveness.SLOW_FACTOR, MIN_PAUSE_TIMEOUT_NANOS, maxPauseNanos);
        ping.beginMessage(new PingEncoder());
    }

    public void recordResponse() {
        responseNanos = clock.getNanos();
        pingOutstanding = false;
    }

    /** Records a pause that has ended. The duration of a failure predicts no pause. */
    public void recordPause(long pauseNanos) {
        if (pauseNanos < maxPauseNanos) {
            pauseTimeout.recordDelay(pauseNanos);
        }
    }

    /**
     * Advances by one tick.
     *
     * @param stalled whether the gateways get no response from the partition
     * @param roundTripNanos the part of a wait that the network explains
     */
    void advanceTick(@Nullable Connection responder, boolean stalled, long roundTripNanos) {
        stallNanos = stalled ? stallNanos + TICK_NANOS : 0;
        if (measuring && pingOutstanding) {
            waitNanos += TICK_NANOS;
            return;
        }
        if (waitNanos >= MIN_PAUSE_NANOS) {
            recordPause(waitNanos);
        }
        minLateWaitNanos = lateProbeCount == 0 ? waitNanos : Math.min(minLateWaitNanos, waitNanos);
        lateProbeCount =
                waitNanos < HealthMatrix.MIN_LINK_DELAY_NANOS ? 0 : Math.min(lateProbeCount + 1, MIN_LATE_PROBE_COUNT);
        if (responder != null && (!pingOutstanding || responder != connection)) {
            responder.send(ping.getBuffer(), ping.getLength());
        }
        connection = responder;
        measuring = true;
        pingOutstanding = true;
        waitNanos = -roundTripNanos / TICK_NANOS * TICK_NANOS;
    }

    /** Returns whether a probe, or a series of probes, is late. Its measurement outlasts the suspicion. */
    boolean isMeasuringDelay() {
        return lateProbeCount > 0 || (measuring && waitNanos > 0);
    }

    void stopMeasuring() {
        measuring = false;
        waitNanos = 0;
        stallNanos = 0;
        lateProbeCount = 0;
    }

    /** Returns whether neither the gateways nor this probe have had a response for timeoutNanos. */
    boolean isPaused(long timeoutNanos) {
        return measuring && pingOutstanding && Math.min(waitNanos, stallNanos) >= timeoutNanos;
    }

    /** Returns the shortest wait of a series of late probes, or 0 without one. */
    long getLinkDelayNanos() {
        return lateProbeCount == MIN_LATE_PROBE_COUNT ? minLateWaitNanos : 0;
    }

    /** Returns a multiple of the partition's longest recent pause. */
    long getPauseTimeoutNanos() {
        return pauseTimeout.getNanos();
    }

    long getSilenceNanos() {
        return clock.getNanos() - responseNanos;
    }
}
