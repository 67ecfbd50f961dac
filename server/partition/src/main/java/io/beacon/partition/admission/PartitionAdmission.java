package io.beacon.partition.admission;

import java.util.ArrayList;
import java.util.List;

/**
 * A partition's admission controller. A forwarded command can be neither refused nor overtaken, so during an overload the pairs
 * share an {@link AdmissionWindow}, max-min fairly. Each journal group has its own, because a group can be the bottleneck. Has no
 * I/O; used on the event loop. See docs/overload.md.
 */
public final class PartitionAdmission {
    private static final long PERIOD_NANOS = 2_000_000;

    /** The target delay already allows for a gateway's round trip of up to this length. */
    private static final long LOCAL_ROUND_TRIP_NANOS = 1_000_000;

    private static final long MAX_GATEWAY_ROUND_TRIP_NANOS = 25_000_000;

    private static final int AVERAGED_SAMPLE_COUNT = 16;

    /** Lets the measured rate recover after a pause. */
    private static final int MIN_PAIR_WORK = 32 * WorkMeter.ORDINARY_ENTRY_WORK;

    /** The part of a window's duration in which all overloaded groups get the same work. A shared bottleneck then divides equally. */
    private static final long EQUAL_DURATION_NANOS = AdmissionWindow.TARGET_DELAY_NANOS / 2;

    private static final class Group {
        final AdmissionWindow window = new AdmissionWindow();

        /** Only those with recent work or demand. */
        final List<PairAdmission> pairs = new ArrayList<>();
    }

    private final List<Group> groups = new ArrayList<>();
    private final FairShare fairShare = new FairShare();
    private long gatewayRoundTripNanos;
    private long periodStartNanos;
    private int overloadedGroupCount;

    public PartitionAdmission(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** onCreditChange must schedule a round of the pair. */
    public PairAdmission createPair(int journalGroup, Runnable onCreditChange) {
        while (groups.size() <= journalGroup) {
            groups.add(new Group());
        }
        Group group = groups.get(journalGroup);
        return new PairAdmission(group.window, group.pairs::add, onCreditChange);
    }

    /** Call in each round, after the pairs have recorded their work and results. Returns true if credits have changed. */
    public boolean recordRound(long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < PERIOD_NANOS) {
            return false;
        }
        periodStartNanos = nowNanos;
        overloadedGroupCount = 0;
        double capacitySum = 0;
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            endPeriod(group, nowNanos, periodNanos);
            if (group.window.isOverloaded()) {
                overloadedGroupCount++;
                capacitySum += group.window.getCapacity();
            }
        }
        boolean changed = false;
        for (int index = 0; index < groups.size(); index++) {
            changed |= grantWork(groups.get(index), nowNanos, capacitySum / Math.max(1, overloadedGroupCount));
        }
        return changed;
    }

    /** Ignores a sample during an overload. If all partitions have one, the sample includes their queues. */
    public void recordGatewayRoundTrip(long sampleNanos) {
        if (sampleNanos > 0 && overloadedGroupCount == 0) {
            long limitedNanos =
                    sampleNanos <= LOCAL_ROUND_TRIP_NANOS ? 0 : Math.min(sampleNanos, MAX_GATEWAY_ROUND_TRIP_NANOS);
            gatewayRoundTripNanos += (limitedNanos - gatewayRoundTripNanos) / AVERAGED_SAMPLE_COUNT;
        }
    }

    private void endPeriod(Group group, long nowNanos, long periodNanos) {
        double demandWork = 0;
        double pendingWork = 0;
        boolean backlogged = false;
        boolean restricted = false;
        for (int index = 0; index < group.pairs.size(); index++) {
            PairAdmission pair = group.pairs.get(index);
            pair.endPeriod(nowNanos);
            demandWork += pair.computeDemandWork();
            pendingWork += pair.computePendingWork();
            backlogged |= pair.isBacklogged();
            restricted |= pair.isRestricted();
        }
        group.window.endPeriod(periodNanos, gatewayRoundTripNanos, demandWork, pendingWork, backlogged, restricted);
    }

    private boolean grantWork(Group group, long nowNanos, double meanCapacity) {
        AdmissionWindow window = group.window;
        double pairWork = Double.POSITIVE_INFINITY;
        if (window.isOverloaded()) {
            double totalWork = window.getCapacity() * (window.getDurationNanos() - EQUAL_DURATION_NANOS)
                    + meanCapacity * EQUAL_DURATION_NANOS;
            pairWork = Math.max(
                    MIN_PAIR_WORK * window.getScaleFactor(),
                    fairShare.computeLimit(totalWork, group.pairs, PairAdmission::computeDemandWork, 1));
        }
        boolean changed = false;
        for (int index = 0; index < group.pairs.size(); index++) {
            changed |= group.pairs.get(index).grantWork(nowNanos, pairWork);
        }
        group.pairs.removeIf(PairAdmission::tryUnlist);
        return changed;
    }
}
