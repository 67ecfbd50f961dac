package io.beacon.partition.admission;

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

    /** Lets the measured rate recover after a pause. */
    private static final int MIN_PAIR_WORK = 256 * WorkMeter.ORDINARY_ENTRY_WORK;

    private final List<PairAdmission> pairs = new ArrayList<>();
    private final FairShare fairShare = new FairShare();

    private final DrainRate drainRate;
    private long roundTripNanos;

    public PartitionAdmission(long nowNanos, long loopBusyNanos) {
        drainRate = new DrainRate(nowNanos, loopBusyNanos);
    }

    public PairAdmission addPair() {
        PairAdmission pair = new PairAdmission();
        pair.grantWork(Double.POSITIVE_INFINITY, getWindowNanos(), false);
        pairs.add(pair);
        return pair;
    }

    public void removePair(PairAdmission pair) {
        pairs.remove(pair);
    }

    /** Call after each pair's {@link WorkMeter} has recorded the round. loopBusyNanos is cumulative. */
    public void recordRound(long nowNanos, long loopBusyNanos) {
        long work = 0;
        boolean backlogged = false;
        for (int index = 0; index < pairs.size(); index++) {
            WorkMeter meter = pairs.get(index).getWorkMeter();
            work += meter.getRoundWork();
            backlogged |= meter.isBacklogged();
        }
        long periodNanos = drainRate.recordRound(nowNanos, work, !backlogged, loopBusyNanos);
        if (periodNanos > 0) {
            updateCredits(nowNanos, periodNanos);
        }
    }

    private void updateCredits(long nowNanos, long periodNanos) {
        long commitLatencyNanos = 0;
        for (int index = 0; index < pairs.size(); index++) {
            pairs.get(index).endPeriod(nowNanos, periodNanos);
            commitLatencyNanos = Math.max(commitLatencyNanos, pairs.get(index).getCommitLatencyNanos());
        }
        // A gateway is assumed to be as far away as the journal. Saturation would add its own queue to the latency.
        if (!drainRate.isSaturated() || roundTripNanos == 0) {
            roundTripNanos = 2 * commitLatencyNanos;
        }
        double totalWork = drainRate.getCapacityPerSecond() * getWindowNanos() / 1e9;
        double pairWork =
                Math.max(MIN_PAIR_WORK, fairShare.computeLimit(totalWork, pairs, PairAdmission::computeDemandWork, 1));
        for (int index = 0; index < pairs.size(); index++) {
            pairs.get(index).grantWork(pairWork, getWindowNanos(), drainRate.isSaturated());
        }
    }

    private long getWindowNanos() {
        return TARGET_DELAY_NANOS + roundTripNanos;
    }
}
