package io.beacon.simulation;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Random choices from a seeded generator. */
record Choices(RandomGenerator random) {
    static final long MICROSECOND = TimeUnit.MICROSECONDS.toNanos(1);
    static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    boolean drawPercent(int percent) {
        return random.nextInt(100) < percent;
    }

    /** Both bounds are inclusive. */
    int drawInt(int minimum, int maximum) {
        return random.nextInt(minimum, maximum + 1);
    }

    /** Draws from a log-uniform distribution, in which every order of magnitude is equally likely. */
    long drawNanos(long minNanos, long maxNanos) {
        return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
    }

    int pickInt(int... values) {
        return values[random.nextInt(values.length)];
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
