package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireRange;

/** Raises the rate of each selected pair linearly from its base rate to perSecond, holds it, and lowers it again. */
public final class Surge {
    public PairSelector pairs = PairSelector.ALL;
    public double atSeconds;
    public double rampSeconds = 2;
    public double holdSeconds = Scenario.MAX_SECONDS;
    public double declineSeconds = 1;
    public double perSecond;

    /** Returns the surge's strength, from 0 to 1. */
    public double getStrengthAt(double seconds) {
        double elapsed = seconds - atSeconds;
        if (elapsed < 0) {
            return 0;
        }
        if (elapsed < rampSeconds) {
            return elapsed / rampSeconds;
        }
        double declined = elapsed - rampSeconds - holdSeconds;
        if (declined <= 0) {
            return 1;
        }
        return declined < declineSeconds ? 1 - declined / declineSeconds : 0;
    }

    void validateValues(String key, double durationSeconds) {
        requireRange(key + "at_seconds", atSeconds, 0, durationSeconds);
        requireRange(key + "ramp_seconds", rampSeconds, 0, Scenario.MAX_SECONDS);
        requireRange(key + "hold_seconds", holdSeconds, 0, Scenario.MAX_SECONDS);
        requireRange(key + "decline_seconds", declineSeconds, 0, Scenario.MAX_SECONDS);
        requireRange(key + "per_second", perSecond, 1, Scenario.MAX_PER_SECOND);
    }
}
