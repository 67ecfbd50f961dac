package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadDecoder;

/** Applies PartitionLoad messages to the view, and derives load samples from their cumulative counters. */
final class LoadReports {
    /** A report that a role change triggers may follow the previous one too closely to give a rate. */
    private static final long MIN_SAMPLE_NANOS = MILLISECONDS.toNanos(15);

    private static final long MARKET_ACTIVE_MILLIS = 100;

    private final ClusterView view;
    private final RunClock clock;
    private final JournalLosses losses;
    private long tradingNanos = RunClock.NEVER;
    private boolean joinedRunningCluster;

    LoadReports(ClusterView view, RunClock clock, JournalLosses losses) {
        this.losses = losses;
        this.view = view;
        this.clock = clock;
    }

    /** Returns whether some partition already held pairs when it first reported to this coordinator. */
    boolean hasJoinedRunningCluster() {
        return joinedRunningCluster;
    }

    /** Returns whether a role or an epoch has changed, or a pair has become hot. */
    boolean applyReport(PartitionView partition, PartitionLoadDecoder report) {
        long nowNanos = clock.getNanos();
        boolean first = partition.reportCount++ == 0;
        boolean restarted = first || partition.incarnation != report.incarnation();
        partition.incarnation = report.incarnation();
        partition.reportConnectionNumber = partition.connectionNumber;
        long monotonicNanos = report.monotonicNanos();
        long busyNanos = report.busyNanos();

        boolean changed = false;
        for (PartitionLoadDecoder.PairsDecoder row : report.pairs()) {
            joinedRunningCluster |= first;
            PairView pair = view.findPair(row.pairId());
            if (pair != null) {
                changed |= applyRow(getCopy(pair, partition), row, nowNanos);
                pair.detectTakeover(clock);
                losses.recordCommittedEntry(row.pairId(), row.entrySequence(), row.entryTimestampNanos());
            }
        }
        for (int index = partition.copies.size() - 1; index >= 0; index--) {
            PairCopy copy = partition.copies.get(index);
            if (copy.reportCount != partition.reportCount) {
                partition.copies.remove(index);
                copy.pair.copies.remove(copy);
                changed = true;
            }
        }

        long intervalNanos = monotonicNanos - partition.sampledMonotonicNanos;
        if (restarted || intervalNanos >= MIN_SAMPLE_NANOS) {
            if (!restarted) {
                changed |= addSamples(partition, intervalNanos, busyNanos - partition.sampledBusyNanos);
            }
            startSample(partition, monotonicNanos, busyNanos);
        }
        return changed;
    }

    private static PairCopy getCopy(PairView pair, PartitionView partition) {
        PairCopy copy = pair.findCopy(partition);
        if (copy == null) {
            copy = new PairCopy(pair, partition);
            pair.copies.add(copy);
            partition.copies.add(copy);
        }
        return copy;
    }

    private static boolean applyRow(PairCopy copy, PartitionLoadDecoder.PairsDecoder row, long nowNanos) {
        boolean changed = copy.role != row.role() || copy.epoch != row.epoch();
        if (copy.role != row.role()) {
            copy.roleNanos = nowNanos;
        }
        if (changed || copy.appliedSequence != row.appliedSequence() || copy.sizeBytes != row.sizeBytes()) {
            copy.progressNanos = nowNanos;
        }
        copy.sampled &= !changed;
        copy.reportCount = copy.partition.reportCount;
        copy.role = row.role();
        copy.tradingStatus = row.tradingStatus();
        copy.epoch = row.epoch();
        copy.appliedSequence = row.appliedSequence();
        copy.checkpointSequence = row.checkpointSequence();
        copy.commandCount = row.commandCount();
        copy.busyNanos = row.busyNanos();
        copy.pendingQueueDelayNanos = Math.max(copy.pendingQueueDelayNanos, row.queueDelayNanos());
        copy.commitStallNanos = row.commitStallNanos();
        copy.restingOrderCount = row.restingOrderCount();
        copy.sizeBytes = row.sizeBytes();

        PairView pair = copy.pair;
        pair.highestEpoch = Math.max(pair.highestEpoch, copy.epoch);

        if (copy.role == PairRole.OWNER && copy.epoch == pair.highestEpoch) {
            pair.lastOwner = copy;
        }
        return changed;
    }

    /** Returns whether a pair has become hot. */
    private boolean addSamples(PartitionView partition, long intervalNanos, long busyNanos) {
        long pairBusyNanos = 0;
        long commandCount = 0;
        partition.queueDelayNanos = 0;
        for (PairCopy copy : partition.copies) {
            copy.queueDelayNanos = copy.pendingQueueDelayNanos;
            partition.queueDelayNanos = Math.max(partition.queueDelayNanos, copy.queueDelayNanos);
            if (copy.sampled) {
                pairBusyNanos += copy.busyNanos - copy.sampledBusyNanos;
                commandCount += copy.commandCount - copy.sampledCommandCount;
            }
        }
        boolean overloaded = partition.overload.addSample(
                intervalNanos, busyNanos, pairBusyNanos, commandCount, partition.queueDelayNanos);
        double utilization = partition.overload.getSampleUtilization();
        boolean marketActive = !clock.hasElapsed(tradingNanos, MARKET_ACTIVE_MILLIS);
        boolean surgeConfirmed = false;
        for (PairCopy copy : partition.copies) {
            if (!copy.sampled || copy.role != PairRole.OWNER || copy != copy.pair.lastOwner) {
                continue;
            }
            long ownCommandCount = copy.commandCount - copy.sampledCommandCount;
            long ownBusyNanos = copy.busyNanos - copy.sampledBusyNanos;
            // Time spent on the network belongs to no pair, so each pair is charged its share of it.
            double share = pairBusyNanos > 0
                    ? (double) ownBusyNanos / pairBusyNanos
                    : (double) ownCommandCount / Math.max(1, commandCount);
            surgeConfirmed |= copy.pair.surge.addSample(new SurgeDetector.Sample(
                    clock.getEpochNanos(),
                    intervalNanos,
                    ownCommandCount,
                    copy.restingOrderCount - copy.sampledRestingOrderCount,
                    share * utilization,
                    (double) ownBusyNanos / intervalNanos,
                    2 * ownCommandCount >= commandCount,
                    overloaded && commandCount > ownCommandCount,
                    partition.overload.isSampleSaturated() && commandCount > ownCommandCount,
                    marketActive));
            if (partition.member.spare() && isOnlyHotPair(copy)) {
                copy.pair.aloneOnSpareEpochNanos = clock.getEpochNanos();
            }
            if (copy.pair.surge.isTrading() && copy.pair.definition.isTradingPair()) {
                tradingNanos = clock.getNanos();
            }
        }
        return surgeConfirmed;
    }

    private static boolean isOnlyHotPair(PairCopy owner) {
        for (PairCopy copy : owner.partition.copies) {
            if (copy.role == PairRole.OWNER && copy.pair.surge.getState().isHot() != (copy == owner)) {
                return false;
            }
        }
        return true;
    }

    private static void startSample(PartitionView partition, long monotonicNanos, long busyNanos) {
        partition.sampledMonotonicNanos = monotonicNanos;
        partition.sampledBusyNanos = busyNanos;
        for (PairCopy copy : partition.copies) {
            copy.sampled = true;
            copy.sampledCommandCount = copy.commandCount;
            copy.sampledBusyNanos = copy.busyNanos;
            copy.sampledRestingOrderCount = copy.restingOrderCount;
            copy.pendingQueueDelayNanos = 0;
        }
    }
}
