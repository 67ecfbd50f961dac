package io.beacon.gateway;

import io.beacon.runtime.Environment;

/** Reads the monotonic clock at most once in each round of the event loop. */
final class RoundClock {
    private final Environment environment;
    private boolean sampled;
    private long sampledNanos;

    RoundClock(Environment environment) {
        this.environment = environment;
    }

    long getNanos() {
        if (!sampled) {
            sampled = true;
            sampledNanos = environment.getMonotonicNanos();
        }
        return sampledNanos;
    }

    void endRound() {
        sampled = false;
    }
}
