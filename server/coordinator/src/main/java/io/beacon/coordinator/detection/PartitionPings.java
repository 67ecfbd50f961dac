package io.beacon.coordinator.detection;

import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayDeque;

/**
 * The pings on one partition's connection. A response follows all reports that the partition sent before it, and a saturated
 * coordinator reads those late. A ping therefore does not wait for the previous response, and a missing one is counted in heartbeats.
 */
public final class PartitionPings {
    private static final long INTERVAL_MILLIS = 100;
    /** The periodic heartbeats of two intervals. */
    private static final int MAX_HEARTBEAT_COUNT = 8;

    private final RunClock clock;
    private final ArrayDeque<Long> unansweredSendNanos = new ArrayDeque<>();
    private long lastSendNanos = RunClock.NEVER;
    private long heartbeatCountSinceResponse;

    public PartitionPings(RunClock clock) {
        this.clock = clock;
    }

    /** Runs sendPing if a ping is due. */
    public void recordHeartbeat(Runnable sendPing) {
        heartbeatCountSinceResponse++;
        if (clock.hasElapsed(lastSendNanos, INTERVAL_MILLIS) && isPartitionReceiving()) {
            lastSendNanos = clock.getNanos();
            unansweredSendNanos.addLast(lastSendNanos);
            sendPing.run();
        }
    }

    /** Adds the ping's round trip to responses. */
    public void recordResponse(PeerLiveness responses) {
        heartbeatCountSinceResponse = 0;
        Long sendNanos = unansweredSendNanos.pollFirst();
        if (sendNanos != null) {
            responses.continueWait(clock.getNanos() - sendNanos);
            responses.recordResponse();
        }
    }

    public boolean isPartitionReceiving() {
        return heartbeatCountSinceResponse < MAX_HEARTBEAT_COUNT
                || unansweredSendNanos.isEmpty()
                || !clock.hasElapsed(unansweredSendNanos.getFirst(), INTERVAL_MILLIS);
    }
}
