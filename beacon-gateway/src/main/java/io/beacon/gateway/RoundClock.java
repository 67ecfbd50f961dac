package io.beacon.gateway;

import io.beacon.runtime.Environment;

/** Numbers the rounds of the event loop, and reads the monotonic clock at most once in each. */
final class RoundClock {
    private final Environment environment;
    private long roundNumber;
    private long sampledRoundNumber = -1;
    private long sampledNanos;

    RoundClock(Environment environment) {
        this.environment = environment;
    }

    long getNanos() {
        if (sampledRoundNumber != roundNumber) {
            sampledRoundNumber = roundNumber;
            sampledNanos = environment.getMonotonicNanos();
        }
        return sampledNanos;
    }

    long getRoundNumber() {
        return roundNumber;
    }

    void endRound() {
        roundNumber++;
    }
}
