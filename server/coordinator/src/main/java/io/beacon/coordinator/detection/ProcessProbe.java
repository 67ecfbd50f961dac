package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RunClock;
import org.jspecify.annotations.Nullable;

/**
 * Measures the pauses of one partition's process, by pinging its ProbeResponder while the partition is suspected. Waits are
 * counted in ticks. The coordinator reads its sockets between two ticks, so its own delay is never counted as a pause.
 */
public final class ProcessProbe {
    static final long TICK_NANOS = MILLISECONDS.toNanos(2);

    private static final long MIN_PAUSE_NANOS = 2 * TICK_NANOS;
    private static final int STARVED_PAUSE_COUNT = 12;

    private final RunClock clock;
    private final MessageBuffer ping = new MessageBuffer();

    /** The connection of the last ping. */
    private @Nullable Connection connection;

    private long responseNanos = RunClock.NEVER;
    private boolean pingOutstanding;

    /** False from a failure until the next ping, because the duration of a failure predicts no pause. */
    private boolean measuring;

    private long waitNanos;

    /** How long the partition had stalled before the first ping. */
    private long unprobedNanos;

    private long stallNanos;
    private long lastPauseNanos;
    private long pauseEndNanos = RunClock.NEVER;
    private long runningNanos;

    /** The consecutive pauses after each of which the process ran for less time than it had paused. */
    private int pauseCount;

    public ProcessProbe(RunClock clock) {
        this.clock = clock;
        ping.beginMessage(new PingEncoder());
    }

    /** Returns true for a response without a request, which reports a pause and starts a measurement. */
    public boolean recordResponse() {
        boolean pauseReported = !pingOutstanding && pauseCount == 0 && waitNanos < MIN_PAUSE_NANOS;
        if (pauseReported) {
            pauseCount = 1;
            pauseEndNanos = clock.getNanos();
            lastPauseNanos = 2 * MIN_PAUSE_NANOS;
            runningNanos = 0;
        }
        responseNanos = clock.getNanos();
        pingOutstanding = false;
        return pauseReported;
    }

    /**
     * Advances by one tick, and returns the duration of a pause that has ended, or 0.
     *
     * @param stalled whether the gateways get no response from the partition
     * @param priorStallNanos the lower bound of a stall that has just been noticed
     * @param roundTripNanos the part of a wait that the network explains
     */
    long advanceTick(@Nullable Connection responder, boolean stalled, long priorStallNanos, long roundTripNanos) {
        stallNanos = stalled ? stallNanos + TICK_NANOS : 0;
        if (measuring && pingOutstanding) {
            waitNanos += TICK_NANOS;
            return 0;
        }
        // A long round may have preceded a short pause, so the measured part bounds the other one.
        long pauseNanos =
                measuring && waitNanos >= MIN_PAUSE_NANOS ? waitNanos + Math.min(unprobedNanos, waitNanos) : 0;
        if (pauseNanos > 0) {
            pauseCount = Math.min(pauseCount + 1, STARVED_PAUSE_COUNT);
            lastPauseNanos = pauseNanos;
            pauseEndNanos = clock.getNanos();
            runningNanos = 0;
        } else {
            runningNanos += TICK_NANOS;
            pauseCount = runningNanos > lastPauseNanos ? 0 : pauseCount;
        }
        if (responder != null && (!pingOutstanding || responder != connection)) {
            responder.send(ping.getBuffer(), ping.getLength());
        }
        connection = responder;
        unprobedNanos = measuring ? 0 : priorStallNanos;
        measuring = true;
        pingOutstanding = true;
        waitNanos = -roundTripNanos / TICK_NANOS * TICK_NANOS;
        return pauseNanos;
    }

    /** Returns whether a pause, or a series of pauses, is in progress. Its measurement outlasts the suspicion. */
    boolean isMeasuringPause() {
        return pauseCount > 0 || (measuring && waitNanos > 0);
    }

    void stopMeasuring() {
        measuring = false;
        waitNanos = 0;
        stallNanos = 0;
        pauseCount = 0;
    }

    /** Returns whether neither the gateways nor this probe have had a response for timeoutNanos. */
    boolean isPaused(long timeoutNanos) {
        return measuring && pingOutstanding && Math.min(waitNanos, stallNanos) >= timeoutNanos;
    }

    /** Returns whether the process is paused for most of the time, in at least minPauseCount pauses. */
    boolean isThrottled(int minPauseCount) {
        boolean pausedAgain = measuring && waitNanos >= Math.max(MIN_PAUSE_NANOS, runningNanos);
        return pauseCount + (pausedAgain ? 1 : 0) >= minPauseCount;
    }

    /** Returns whether the series of pauses is too long for chance on a contended machine. */
    public boolean isStarved() {
        return pauseCount >= STARVED_PAUSE_COUNT;
    }

    boolean hasPausedWithin(long durationMillis) {
        return !clock.hasElapsed(pauseEndNanos, durationMillis);
    }

    long getLastPauseNanos() {
        return lastPauseNanos;
    }

    long getSilenceNanos() {
        return clock.getNanos() - responseNanos;
    }
}
