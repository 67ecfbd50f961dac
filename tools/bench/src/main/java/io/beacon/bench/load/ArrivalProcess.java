package io.beacon.bench.load;

import io.beacon.bench.scenario.PairPlan;
import java.util.random.RandomGenerator;

/**
 * A Poisson process with a share of one pair's varying rate. It depends only on the plan and its random numbers, never
 * on results, which makes the load open loop. Times are nanoseconds from the end of the warm-up.
 */
final class ArrivalProcess {
    private static final double NANOS_PER_MILLI = 1e6;

    /** Bounds the work of one call while the rate is near 0. */
    private static final int MAX_STEP_COUNT = 64;

    /** Later than the end of any run, and far from an overflow. */
    private static final double NEVER_NANOS = 1e18;

    private final PairPlan pair;
    private final double share;
    private final double maxPerMillisecond;
    private final RandomGenerator random;
    private long millis;
    private double fractionOfMillisecond;
    private double expectedPerMillisecond;
    private double remainingExpectation;
    private long nextNanos;
    private boolean arrival;

    ArrivalProcess(PairPlan pair, double share, long startMillis, RandomGenerator random) {
        this.pair = pair;
        this.share = share;
        this.random = random;
        maxPerMillisecond = share * pair.computeMaxPerSecond() / 1000;
        nextNanos = startMillis * 1_000_000;
        remainingExpectation = random.nextExponential();
        enterMillisecond(startMillis);
        advanceTime();
    }

    /** Returns the time of the next event. */
    long getNextNanos() {
        return nextNanos;
    }

    /** Returns whether the next event is a command, and not only the time to call {@link #advanceTime} again. */
    boolean isArrival() {
        return arrival;
    }

    void advanceTime() {
        arrival = false;
        if (maxPerMillisecond < 1) {
            thinCandidates();
        } else {
            integrateRate();
        }
    }

    /** Draws candidates at the maximum rate, and keeps each in proportion to the rate at its time. An idle pair then costs nothing. */
    private void thinCandidates() {
        for (int step = 0; step < MAX_STEP_COUNT && !arrival; step++) {
            double intervalNanos = random.nextExponential() / maxPerMillisecond * NANOS_PER_MILLI;
            nextNanos = (long) Math.min(NEVER_NANOS, nextNanos + intervalNanos);
            enterMillisecond(Math.floorDiv(nextNanos, 1_000_000));
            arrival = random.nextDouble() * maxPerMillisecond < expectedPerMillisecond;
        }
    }

    private void integrateRate() {
        for (int step = 0; step < MAX_STEP_COUNT && !arrival; step++) {
            double available = (1 - fractionOfMillisecond) * expectedPerMillisecond;
            if (remainingExpectation < available) {
                fractionOfMillisecond += remainingExpectation / expectedPerMillisecond;
                remainingExpectation = random.nextExponential();
                arrival = true;
            } else {
                remainingExpectation -= available;
                enterMillisecond(millis + 1);
            }
        }
        nextNanos = millis * 1_000_000 + (long) (fractionOfMillisecond * NANOS_PER_MILLI);
    }

    private void enterMillisecond(long newMillis) {
        millis = newMillis;
        fractionOfMillisecond = 0;
        expectedPerMillisecond = share * pair.getPerSecondInMillisecond(newMillis) / 1000;
    }
}
