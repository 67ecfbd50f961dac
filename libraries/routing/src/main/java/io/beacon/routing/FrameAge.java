package io.beacon.routing;

import io.beacon.runtime.Environment;

/**
 * Bounds how long the frames of one connection have waited behind its backlog, without comparing two clocks. A frame that follows a
 * ping's response was sent after that ping. Used on the environment's thread.
 */
public final class FrameAge {
    private final Environment environment;
    private boolean pingOutstanding;
    private long pingNanos;
    private long earliestSendNanos;

    public FrameAge(Environment environment) {
        this.environment = environment;
        earliestSendNanos = environment.getMonotonicNanos();
    }

    public void recordOpen() {
        pingOutstanding = false;
        earliestSendNanos = environment.getMonotonicNanos();
    }

    /** Returns whether the caller must send a ping, because none is outstanding. */
    public boolean tryStartPing() {
        if (pingOutstanding) {
            return false;
        }
        pingOutstanding = true;
        pingNanos = environment.getMonotonicNanos();
        return true;
    }

    public void recordPingResponse() {
        pingOutstanding = false;
        earliestSendNanos = pingNanos;
    }

    /** Returns the highest possible age of a frame that arrives now. */
    public long getMaxNanos() {
        return environment.getMonotonicNanos() - earliestSendNanos;
    }
}
