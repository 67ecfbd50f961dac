package io.beacon.partition.admission;

/**
 * The work that the pairs of one journal group may have without a result on this partition: what it serves in the target delay and
 * two round trips. The window applies only during an overload. A pause or a slower hop leaves a backlog that then stops growing, which
 * is no overload. Rates are work per nanosecond. Has no I/O. See docs/overload.md and journal/admission-window.md.
 */
final class AdmissionWindow {
    /** The queue that the window permits. */
    static final long TARGET_DELAY_NANOS = 12_000_000;

    /** A result that takes this much longer than the base delay shows a queue. */
    private static final long ONSET_DELAY_NANOS = 6_000_000;

    /** A credit is in use for one round trip. The second covers its variation, and the age of the shards' reported demands. */
    private static final int ROUND_TRIP_FACTOR = 2;

    /** A delay must persist for this long before its rate counts as the capacity. */
    private static final long MIN_DELAYED_NANOS = 4_000_000;

    private static final double AVERAGE_NANOS = 50_000_000;

    /** A slower hop cannot be told from a lower capacity until it has added this delay. */
    private static final double MAX_SLOWDOWN_NANOS = 40_000_000;

    /** A backlog that drains at less than this share of the usual rate shows a lower capacity at once. */
    private static final double LOW_CAPACITY_SHARE = 2.0 / 3;

    /** A longer pause counts as this long. */
    private static final double MAX_PAUSE_NANOS = 200_000_000;

    /** The base delay rises by at most this share of the elapsed time, so it does not follow a growing queue. */
    private static final double MAX_BASE_SLOPE = 0.01;

    private final WindowScale scale = new WindowScale();

    /** The time from an entry's arrival to its commit, without a queue. It is NaN before the first result, which casts to 0. */
    private double baseDelayNanos = Double.NaN;

    /** The shortest such time since the start of the delay. A slower hop raises it at once, and a growing queue does not. */
    private double minCommitDelayNanos = Double.NaN;

    /** The time from an entry's arrival to its publication, in the last period with results. */
    private double resultDelayNanos;

    private long gatewayRoundTripNanos;
    private double throughput;

    /** The throughput without pauses, and the work by which the partition trails it. */
    private double usualRate;

    private double deficitWork;

    /** Whether there has been a backlog or a late result, and whether the demand has been high since. */
    private boolean delayed;

    private boolean queued;
    private boolean wasBacklogged;

    /** Decaying sums over the time of a delay. */
    private double delayedWork;

    private double delayedNanos;

    /** The time since the last period with work. */
    private long gapNanos;

    private boolean overloaded;

    /** The totals of the current period. */
    private long periodWork;

    private long resultCount;
    private double resultDelaySumNanos;
    private double commitDelaySumNanos;

    void recordWork(long work) {
        periodWork += work;
    }

    /** The delays of entryCount entries, from their arrival to their commit and to their publication. */
    void recordResults(long entryCount, long commitDelayNanos, long resultDelayNanos) {
        resultCount += entryCount;
        commitDelaySumNanos += (double) entryCount * commitDelayNanos;
        resultDelaySumNanos += (double) entryCount * resultDelayNanos;
    }

    /**
     * @param demandWork the work without a result, including that which waits in gateways
     * @param pendingWork the part of it that has arrived
     * @param backlogged whether work waits for the matcher or the publisher
     * @param restricted whether the window limits a pair
     */
    void endPeriod(
            long periodNanos,
            long roundTripNanos,
            double demandWork,
            double pendingWork,
            boolean backlogged,
            boolean restricted) {
        gatewayRoundTripNanos = roundTripNanos;
        overloaded &= restricted;
        gapNanos += periodNanos;
        updateRates(periodNanos, demandWork);
        if (periodWork > 0) {
            updateCapacity(demandWork);
        }
        if (resultCount > 0) {
            updateBaseDelay(periodNanos, commitDelaySumNanos / resultCount);
            resultDelayNanos = resultDelaySumNanos / resultCount;
        }
        if (overloaded) {
            scale.recordPeriod(
                    periodNanos, periodWork, getCapacity(), getDurationNanos(), backlogged, demandWork > getWork());
        } else {
            if (periodWork > 0 || resultCount > 0) {
                detectOverload(demandWork, pendingWork, backlogged);
            }
            scale.reset(delayed ? 0 : periodNanos);
        }
        wasBacklogged = backlogged;
        periodWork = 0;
        resultCount = 0;
        resultDelaySumNanos = 0;
        commitDelaySumNanos = 0;
    }

    boolean isOverloaded() {
        return overloaded;
    }

    /** Returns the rate that is served during a delay, or infinity without one. */
    double getCapacity() {
        return delayedNanos < MIN_DELAYED_NANOS
                ? Double.POSITIVE_INFINITY
                : Math.max(throughput, delayedWork / delayedNanos);
    }

    /** Returns the time from a command's forwarding to its result if the window is full. */
    long getDurationNanos() {
        long roundTripNanos = getFixedDelayNanos() + gatewayRoundTripNanos;
        return (long) (getScaleFactor() * (TARGET_DELAY_NANOS + ROUND_TRIP_FACTOR * roundTripNanos));
    }

    double getWork() {
        return getCapacity() * getDurationNanos();
    }

    double getScaleFactor() {
        return scale.getFactor();
    }

    private long getFixedDelayNanos() {
        return Math.max((long) baseDelayNanos, (long) minCommitDelayNanos - ONSET_DELAY_NANOS);
    }

    private void updateRates(long periodNanos, double demandWork) {
        double weight = 1 - StrictMath.exp(-(double) periodNanos / (getDurationNanos() + ONSET_DELAY_NANOS));
        throughput += ((double) periodWork / periodNanos - throughput) * weight;

        // The deficit cannot exceed the work that waits, or be negative. The rest is a change of the usual rate.
        double maxDeficitWork = overloaded ? 0 : Math.min(demandWork, usualRate * MAX_PAUSE_NANOS);
        double unexplainedWork = Math.max(0, deficitWork - maxDeficitWork);
        deficitWork += usualRate * periodNanos - periodWork - unexplainedWork;
        usualRate -= (unexplainedWork + Math.min(0, deficitWork)) / (2 * AVERAGE_NANOS + periodNanos);
        usualRate = Math.max(0, usualRate);
        deficitWork = Math.max(0, deficitWork);
    }

    private void updateBaseDelay(long periodNanos, double delayNanos) {
        if (Double.isNaN(baseDelayNanos)) {
            baseDelayNanos = delayNanos;
        }
        minCommitDelayNanos =
                Double.isNaN(minCommitDelayNanos) ? delayNanos : Math.min(minCommitDelayNanos, delayNanos);
        double elapsedNanos = Math.min((double) periodNanos, AVERAGE_NANOS);
        double maxRiseNanos = overloaded ? 0 : MAX_BASE_SLOPE * elapsedNanos;
        baseDelayNanos += Math.min((delayNanos - baseDelayNanos) * elapsedNanos / AVERAGE_NANOS, maxRiseNanos);
    }

    /** A pause lowers the capacity only if a queue from before it has not drained, or if the demand has risen too. */
    private void updateCapacity(double demandWork) {
        boolean paused = periodWork < usualRate * (gapNanos - ONSET_DELAY_NANOS);
        // A gap that leaves no deficitWork was idle time, which says nothing about the capacity.
        boolean demandRisen = deficitWork > 0 && demandWork > deficitWork + usualRate * getDurationNanos();
        boolean counted = overloaded || queued || (paused ? demandRisen : delayed);
        double decay = StrictMath.exp(-gapNanos / AVERAGE_NANOS);
        delayedWork = counted ? delayedWork * decay + periodWork : 0;
        delayedNanos = counted ? delayedNanos * decay + gapNanos : 0;
        minCommitDelayNanos = counted ? minCommitDelayNanos : Double.NaN;
        gapNanos = 0;
    }

    private void detectOverload(double demandWork, double pendingWork, boolean backlogged) {
        long maxDelayNanos = (long) baseDelayNanos + ONSET_DELAY_NANOS;
        boolean pendingHigh = pendingWork > throughput * maxDelayNanos;
        delayed = backlogged || resultDelayNanos > maxDelayNanos || (delayed && pendingHigh);
        queued = delayed && pendingHigh;
        if (!delayed) {
            delayedWork = 0;
            delayedNanos = 0;
            minCommitDelayNanos = Double.NaN;
        }
        // Without a queue, the rate shows only the demand or the credits of one round trip ago.
        boolean queueVisible = backlogged && wasBacklogged;
        double toleratedWork = computeToleratedWork(queueVisible);
        overloaded = (queueVisible || resultDelayNanos > getFixedDelayNanos() + TARGET_DELAY_NANOS)
                && demandWork > getWork() + toleratedWork;
        if (overloaded && !queueVisible) {
            // The delay may be that of a hop that is still getting slower, so the first window keeps it.
            scale.raiseFactor(toleratedWork / getWork());
        }
    }

    /** Returns the part of the demand that pauses or slower hops explain. */
    private double computeToleratedWork(boolean backlogged) {
        if (getCapacity() >= usualRate) {
            return deficitWork;
        }
        boolean capacityLow = backlogged && getCapacity() < LOW_CAPACITY_SHARE * usualRate;
        return capacityLow ? 0 : Math.min(deficitWork, usualRate * MAX_SLOWDOWN_NANOS);
    }
}
