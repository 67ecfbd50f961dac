package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import java.util.random.RandomGenerator;

/** A distribution of whole numbers. Every sample is limited to the range from min to max. */
public final class Distribution {
    public enum Type {
        UNIFORM,
        EXPONENTIAL,
        LOGNORMAL
    }

    private static final long NO_MAX = Long.MAX_VALUE - 1;

    public Type type = Type.UNIFORM;
    public long min = 1;
    public long max = NO_MAX;
    public double median;
    public double sigma = 1;

    static Distribution createLognormal(double median, double sigma, long max) {
        Distribution distribution = new Distribution();
        distribution.type = Type.LOGNORMAL;
        distribution.median = median;
        distribution.sigma = sigma;
        distribution.max = max;
        return distribution;
    }

    public long drawSample(RandomGenerator random) {
        long sample =
                switch (type) {
                    case UNIFORM -> random.nextLong(min, max + 1);
                    case EXPONENTIAL -> Math.round(median / Math.log(2) * random.nextExponential());
                    case LOGNORMAL -> Math.round(median * Math.exp(sigma * random.nextGaussian()));
                };
        return Math.max(min, Math.min(max, sample));
    }

    void validateValues(String key) {
        requireCondition(
                min >= 0 && min <= max && max <= NO_MAX,
                key + "min must be from 0 to max: min=" + min + ", max=" + max);
        if (type == Type.UNIFORM) {
            requireCondition(max != NO_MAX, key + "max is required for the type uniform");
            requireCondition(median == 0, key + "median has no effect with the type uniform");
        } else {
            requireCondition(median > 0, key + "median must be positive, but is " + median);
            requireRange(key + "sigma", sigma, 0, 20);
        }
    }
}
