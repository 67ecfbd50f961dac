package io.beacon.partition.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's admission controller. A forwarded command can be neither refused nor overtaken, so all pairs together get
 * credits only for the work that the partition drains in the target delay and two round trips. Replays count as work, so a new
 * owner knows its drain rate from its time as a target. Has no I/O; used on the event loop. See docs/overload.md and
 * journal/admission.md.
 */
public final class PartitionAdmission {
    private static final long TARGET_DELAY_NANOS = 12_000_000;

    /** A credit is in use for one round trip. The second covers its variation, and the age of the shards' reported demands. */
    private static final int ROUND_TRIP_FACTOR = 2;

    /** TARGET_DELAY_NANOS already allows for a gateway's round trip of up to this length. */
    private static final long LOCAL_ROUND_TRIP_NANOS = 1_000_000;

    private static final long MAX_GATEWAY_ROUND_TRIP_NANOS = 25_000_000;

    private static final int AVERAGED_SAMPLE_COUNT = 16;

    /** Lets the measured rate recover after a pause. A sustained saturation lowers it to what the partition drains. */
    private static final int MIN_PAIR_WORK = 256 * WorkMeter.ORDINARY_ENTRY_WORK;

    /** If rounds are longer than the window, fewer credits lower the rate, which would lower the credits again. */
    private static final int MIN_SUSTAINED_PAIR_WORK = 32 * WorkMeter.ORDINARY_ENTRY_WORK;
    /** More work than all shards' credits can hold, so that no pair's demand affects another's credits. */
    private static final double UNLIMITED_WORK = 1e9;

    /** A period then updates only this many pairs, in turn. */
    private static final int UNLIMITED_SLICE_PAIR_COUNT = 32;

    /** Only the pairs with recent work or demand. */
    private final ArrayDeque<PairAdmission> pairs = new ArrayDeque<>();

    private final List<PairAdmission> periodPairs = new ArrayList<>();

    private final FairShare fairShare = new FairShare();

    private final DrainRate drainRate;
    private long commitLatencyNanos;
    private long gatewayRoundTripNanos;
    private double pairWork = Double.POSITIVE_INFINITY;
    private long periodEndNanos;
    private long roundWork;
    private boolean roundBacklogged;

    /** The pairs that had unapplied entries at their last visit. A round visits them only if they have an event. */
    private int waitingPairCount;

    private int unvisitedWaitingPairCount;

    public PartitionAdmission(long nowNanos, long loopBusyNanos) {
        drainRate = new DrainRate(nowNanos, loopBusyNanos);
        periodEndNanos = nowNanos;
    }

    /** Call for each pair of a round, after its {@link WorkMeter} has recorded the round. */
    public void recordPairRound(PairAdmission pair) {
        roundWork += pair.getWorkMeter().getRoundWork();
        roundBacklogged |= pair.getWorkMeter().isBacklogged();
        updateWaitingCounts(pair);
        if (!pair.listed) {
            pair.listed = true;
            pairs.add(pair);
            pair.startPeriod(periodEndNanos);
            pair.grantWork(pairWork, getWindowNanos(), drainRate.isSaturated());
        }
    }

    public void removePair(PairAdmission pair) {
        pair.getWorkMeter().recordMissingCopy();
        updateWaitingCounts(pair);
        pair.endEpoch(); // It leaves the list once its demand has expired.
    }

    /** Call after every {@link #recordPairRound} of the round. loopBusyNanos is cumulative. */
    public void recordRound(long nowNanos, long loopBusyNanos) {
        roundBacklogged |= unvisitedWaitingPairCount > 0;
        unvisitedWaitingPairCount = waitingPairCount;
        long periodNanos = drainRate.recordRound(nowNanos, roundWork, !roundBacklogged, loopBusyNanos);
        roundWork = 0;
        roundBacklogged = false;
        if (periodNanos > 0) {
            periodEndNanos = nowNanos;
            updateCredits(nowNanos);
        }
    }

    /** Ignores a sample during an overload. If all partitions have one, the sample includes their queues. */
    public void recordGatewayRoundTrip(long sampleNanos) {
        if (sampleNanos > 0 && !drainRate.isOverloaded()) {
            long limitedNanos =
                    sampleNanos <= LOCAL_ROUND_TRIP_NANOS ? 0 : Math.min(sampleNanos, MAX_GATEWAY_ROUND_TRIP_NANOS);
            gatewayRoundTripNanos += (limitedNanos - gatewayRoundTripNanos) / AVERAGED_SAMPLE_COUNT;
            drainRate.setControlDelayNanos(ROUND_TRIP_FACTOR * gatewayRoundTripNanos);
        }
    }

    private void updateWaitingCounts(PairAdmission pair) {
        if (pair.waitingForMatcher) {
            waitingPairCount--;
            unvisitedWaitingPairCount--;
        }
        pair.waitingForMatcher = pair.getWorkMeter().hasUnappliedEntries();
        waitingPairCount += pair.waitingForMatcher ? 1 : 0;
    }

    private void updateCredits(long nowNanos) {
        int maxPairCount =
                Math.min(pairWork, computeTotalWork()) >= UNLIMITED_WORK ? UNLIMITED_SLICE_PAIR_COUNT : pairs.size();
        long maxCommitLatencyNanos = 0;
        while (!pairs.isEmpty() && periodPairs.size() < maxPairCount) {
            PairAdmission pair = pairs.removeFirst();
            periodPairs.add(pair);
            pair.endPeriod(nowNanos);
            maxCommitLatencyNanos = Math.max(maxCommitLatencyNanos, pair.getCommitLatencyNanos());
        }
        // Saturation would add its own queue to the latency.
        if (maxCommitLatencyNanos > 0 && (!drainRate.isSaturated() || commitLatencyNanos == 0)) {
            commitLatencyNanos = maxCommitLatencyNanos;
        }
        double sustainedWork = drainRate.getSustainedPerSecond() * getWindowNanos() / 1e9;
        double minWork = Math.min(MIN_PAIR_WORK, Math.max(MIN_SUSTAINED_PAIR_WORK, sustainedWork));
        pairWork = Math.max(
                minWork, fairShare.computeLimit(computeTotalWork(), periodPairs, PairAdmission::computeDemandWork, 1));
        for (int index = 0; index < periodPairs.size(); index++) {
            PairAdmission pair = periodPairs.get(index);
            pair.grantWork(pairWork, getWindowNanos(), drainRate.isSaturated());
            pair.listed = !pair.isIdle();
            if (pair.listed) {
                pairs.addLast(pair);
            }
        }
        periodPairs.clear();
    }

    private double computeTotalWork() {
        return drainRate.getCapacityPerSecond() * getWindowNanos() / 1e9;
    }

    private long getWindowNanos() {
        return TARGET_DELAY_NANOS + ROUND_TRIP_FACTOR * (commitLatencyNanos + gatewayRoundTripNanos);
    }
}
