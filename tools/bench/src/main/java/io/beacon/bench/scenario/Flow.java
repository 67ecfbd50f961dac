package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import java.util.List;
import java.util.Map;

/** The base rate and the content of the commands on some pairs. For a pair in several flows, the last one applies. */
public final class Flow {
    /** A point of a piecewise linear rate. */
    public static final class RatePoint {
        public double atSeconds;
        public double perSecond;
    }

    /** One burst at a random time in each interval. The rate between bursts is lowered so that the mean is unchanged. */
    public static final class Microbursts {
        public int intervalMillis = 100;
        public int durationMillis = 2;
        public double factor = 3;

        /** Whether all pairs of the flow burst at the same time. */
        public boolean correlated;
    }

    /** The mid price in ticks, and the distances of orders from it. */
    public static final class Prices {
        public long mid = 1_000_000;
        public double driftPerSecond;
        public double oscillationAmplitude;
        public double oscillationPeriodSeconds = 10;
        public Distribution passiveOffset = Distribution.createLognormal(200, 1.5, 100_000);
        public Distribution aggressiveOffset = Distribution.createLognormal(20, 1, 1000);

        public long getMidAt(double seconds) {
            double offset = driftPerSecond * Math.max(0, seconds);
            if (oscillationAmplitude > 0 && seconds > 0) {
                offset += oscillationAmplitude * Math.sin(2 * Math.PI * seconds / oscillationPeriodSeconds);
            }
            return mid + Math.round(offset);
        }
    }

    public PairSelector pairs = PairSelector.ALL;

    /** The mean rate of one pair, unless schedule has points. */
    public double perSecond = 1000;

    public List<RatePoint> schedule = List.of();

    /** The Zipf exponent of the pairs' rates; the first selected pair is the busiest. */
    public double pairSkew;

    public Microbursts microbursts = new Microbursts();
    public Map<CommandKind, Double> mix = Map.of(
            CommandKind.LIMIT, 30.0,
            CommandKind.POST_ONLY, 13.0,
            CommandKind.MARKETABLE_LIMIT, 0.5,
            CommandKind.IMMEDIATE_OR_CANCEL, 1.0,
            CommandKind.FILL_OR_KILL, 0.25,
            CommandKind.MARKET, 0.25,
            CommandKind.CANCEL, 42.0,
            CommandKind.REPLACE, 13.0);

    /** The share of cancels and replaces that target one of the session's newest orders instead of a uniform one. */
    public double recentTargetFraction = 0.5;

    /** Whether new orders and cancels are exchanged as needed to keep the book just above its preloaded size. */
    public boolean holdBookSize = true;

    public Prices prices = new Prices();
    public Distribution quantity = Distribution.createLognormal(100, 1, 100_000);

    /** Returns the mean rate of one pair, without microbursts. */
    public double getPerSecondAt(double seconds) {
        if (schedule.isEmpty()) {
            return perSecond;
        }
        RatePoint previous = schedule.get(0);
        for (int index = 1; index < schedule.size() && seconds >= previous.atSeconds; index++) {
            RatePoint next = schedule.get(index);
            if (seconds < next.atSeconds) {
                double fraction = (seconds - previous.atSeconds) / (next.atSeconds - previous.atSeconds);
                return previous.perSecond + fraction * (next.perSecond - previous.perSecond);
            }
            previous = next;
        }
        return previous.perSecond;
    }

    void validateValues(String key) {
        requireRange(key + "per_second", perSecond, 0, Scenario.MAX_PER_SECOND);
        double previousSeconds = 0;
        for (RatePoint point : schedule) {
            requireRange(key + "schedule.at_seconds", point.atSeconds, previousSeconds, Scenario.MAX_SECONDS);
            requireRange(key + "schedule.per_second", point.perSecond, 0, Scenario.MAX_PER_SECOND);
            previousSeconds = point.atSeconds;
        }
        requireRange(key + "pair_skew", pairSkew, 0, 10);
        requireRange(key + "microbursts.interval_millis", microbursts.intervalMillis, 2, 3_600_000);
        requireRange(
                key + "microbursts.duration_millis", microbursts.durationMillis, 1, microbursts.intervalMillis - 1);
        double maxFactor = (double) microbursts.intervalMillis / microbursts.durationMillis;
        requireRange(key + "microbursts.factor", microbursts.factor, 1, maxFactor);
        mix.forEach((kind, weight) -> requireRange(key + "mix." + kind.getLabel(), weight, 0, 1e9));
        requireCondition(mix.values().stream().anyMatch(weight -> weight > 0), key + "mix needs a positive weight");
        requireRange(key + "recent_target_fraction", recentTargetFraction, 0, 1);
        requireRange(key + "prices.mid", (double) prices.mid, 2, 1e18);
        requireRange(key + "prices.drift_per_second", prices.driftPerSecond, -1e12, 1e12);
        requireRange(key + "prices.oscillation_amplitude", prices.oscillationAmplitude, 0, 1e17);
        requireRange(key + "prices.oscillation_period_seconds", prices.oscillationPeriodSeconds, 0.001, 1e9);
        prices.passiveOffset.validateValues(key + "prices.passive_offset.");
        prices.aggressiveOffset.validateValues(key + "prices.aggressive_offset.");
        quantity.validateValues(key + "quantity.");
    }
}
