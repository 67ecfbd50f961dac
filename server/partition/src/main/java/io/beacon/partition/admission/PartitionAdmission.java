package io.beacon.partition.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's admission controller. A forwarded command can be neither refused nor overtaken, so all pairs together get
 * credits only for the work that the partition drains in the target delay and a round trip. Replays count as work, so a new
 * owner knows its drain rate from its time as a target. Has no I/O; used on the event loop. See docs/overload.md and
 * journal/admission.md.
 */
public final class PartitionAdmission {
    private static final long TARGET_DELAY_NANOS = 12_000_000;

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
    private long roundTripNanos;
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
        long commitLatencyNanos = 0;
        while (!pairs.isEmpty() && periodPairs.size() < maxPairCount) {
            PairAdmission pair = pairs.removeFirst();
            periodPairs.add(pair);
            pair.endPeriod(nowNanos);
            commitLatencyNanos = Math.max(commitLatencyNanos, pair.getCommitLatencyNanos());
        }
        // A gateway is assumed to be as far away as the journal. Saturation would add its own queue to the latency.
        if (commitLatencyNanos > 0 && (!drainRate.isSaturated() || roundTripNanos == 0)) {
            roundTripNanos = 2 * commitLatencyNanos;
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
        return TARGET_DELAY_NANOS + roundTripNanos;
    }
}
