package io.beacon.bench.scenario;

import io.beacon.cluster.PairDefinition;
import java.util.List;
import org.agrona.collections.Hashing;

/**
 * The load on one pair. Its rate is a pure function of time, so every thread and process computes the same one.
 *
 * @param rateFactor the pair's rate relative to the mean of its flow
 * @param burstSeed determines the times of the microbursts
 */
public record PairPlan(
        PairDefinition definition,
        Flow flow,
        double rateFactor,
        List<Surge> surges,
        int preloadOrderCount,
        Distribution preloadOffset,
        boolean preloadCrossed,
        long burstSeed) {

    public int getPairId() {
        return definition.pairId();
    }

    public boolean isHot() {
        return !surges.isEmpty();
    }

    /** Returns whether the mean rate stays below 10 commands/s. */
    public boolean isQuiet() {
        return computeMaxPerSecond() < 10 * flow.microbursts.factor;
    }

    /** Returns the rate without microbursts. Of overlapping surges, the one that gives the highest rate applies. */
    public double getMeanPerSecondAt(double seconds) {
        double base = rateFactor * flow.getPerSecondAt(seconds);
        double rate = base;
        for (int index = 0; index < surges.size(); index++) {
            Surge surge = surges.get(index);
            rate = Math.max(rate, base + surge.getStrengthAt(seconds) * (surge.perSecond - base));
        }
        return rate;
    }

    /** Returns an upper bound of {@link #getPerSecondInMillisecond}. */
    public double computeMaxPerSecond() {
        double flowPerSecond = flow.schedule.isEmpty()
                ? flow.getPerSecondAt(0)
                : flow.schedule.stream()
                        .mapToDouble(point -> point.perSecond)
                        .max()
                        .orElseThrow();
        double surgePerSecond =
                surges.stream().mapToDouble(surge -> surge.perSecond).max().orElse(0);
        return flow.microbursts.factor * Math.max(rateFactor * flowPerSecond, surgePerSecond);
    }

    /** Returns the rate, with microbursts, during the millisecond that starts at millis. */
    public double getPerSecondInMillisecond(long millis) {
        Flow.Microbursts bursts = flow.microbursts;
        long intervalIndex = Math.floorDiv(millis, bursts.intervalMillis);
        int startCount = bursts.intervalMillis - bursts.durationMillis + 1;
        int burstStart = Math.floorMod(Hashing.hash(burstSeed + intervalIndex), startCount);
        int offset = Math.floorMod(millis, bursts.intervalMillis) - burstStart;
        double factor = offset >= 0 && offset < bursts.durationMillis
                ? bursts.factor
                : (bursts.intervalMillis - bursts.factor * bursts.durationMillis) / (startCount - 1);
        return factor * getMeanPerSecondAt((millis + 0.5) / 1000);
    }
}
