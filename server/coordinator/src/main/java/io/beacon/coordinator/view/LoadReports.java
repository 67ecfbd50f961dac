package io.beacon.coordinator.view;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.detection.CommitStalls;
import io.beacon.coordinator.loss.JournalLosses;
import io.beacon.coordinator.policy.OverloadDetector;
import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.coordinator.takeover.PartitionLosses;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CompleteLoadRequestEncoder;
import io.beacon.protocol.codec.DisconnectedGatewaysDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.runtime.RunClock;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies PartitionLoad messages to the view, and derives load samples from their cumulative counters. */
public final class LoadReports {
    /** A report that a role change triggers may follow the previous one too closely to give a rate. */
    private static final long MIN_SAMPLE_NANOS = MILLISECONDS.toNanos(3);

    /** A copy stays active for this long in a new role, so that the leader's periodic tasks see it. */
    private static final long MIN_ACTIVE_NANOS = MILLISECONDS.toNanos(2_000);

    private static final long MARKET_BASELINE_INTERVAL_MILLIS = 250;
    /** Bounds the work for each report, whose total would otherwise grow with the square of the partitions. */
    private static final int MAX_BACKGROUND_PARTITION_COUNT = 15;

    private final ClusterView view;
    private final RunClock clock;
    private final JournalLosses losses;
    private double marketBaselineRate = -1;
    private long marketBaselineNanos = RunClock.NEVER;
    private boolean joinedRunningCluster;

    public LoadReports(ClusterView view, RunClock clock, JournalLosses losses) {
        this.losses = losses;
        this.view = view;
        this.clock = clock;
    }

    /** Returns whether some partition already held pairs when it, or a replica to which it appends, first reported to this coordinator. */
    public boolean hasJoinedRunningCluster() {
        return joinedRunningCluster;
    }

    void recordRunningCluster() {
        joinedRunningCluster = true;
    }

    /** Returns whether a role or an epoch has changed, a pair has become hot, or a saturation has begun. */
    boolean applyReport(PartitionView partition, PartitionLoadDecoder report) {
        boolean complete = report.complete() == BooleanType.TRUE;
        if (complete) {
            partition.requestConnectionNumber = 0;
            partition.ignoredRowCatalogVersion = Long.MAX_VALUE;
        } else if (partition.reportConnectionNumber != partition.connectionNumber) {
            requestCompleteReport(partition);
            return false;
        } else if (partition.ignoredRowCatalogVersion < view.getCatalog().version()) {
            requestCompleteReport(partition);
        }
        long nowNanos = clock.getNanos();
        boolean first = partition.reportCount++ == 0;
        boolean restarted = first || partition.incarnation != report.incarnation();
        if (restarted) {
            PartitionLosses.recordLoss(view, partition);
        }
        partition.incarnation = report.incarnation();
        view.confirmedDiskGeneration = Math.max(view.confirmedDiskGeneration, report.confirmedDiskGeneration());
        partition.availableBytes = Math.max(0, report.availableBytes());
        long ownerAvailableBytes = report.ownerAvailableBytes();
        partition.ownerAvailableBytes = Math.max(0, ownerAvailableBytes);
        partition.reportConnectionNumber = partition.connectionNumber;

        long monotonicNanos = report.monotonicNanos();
        long busyNanos = report.busyNanos();

        boolean changed = false;
        for (PartitionLoadDecoder.PairsDecoder row : report.pairs()) {
            PairView pair = view.findPair(row.pairId());
            if (row.role() == PairRole.NULL_VAL) {
                changed |= removeCopy(pair == null ? null : pair.findCopy(partition));
                continue;
            }
            joinedRunningCluster |= first;
            if (pair == null) {
                partition.ignoredRowCatalogVersion = Math.min(
                        partition.ignoredRowCatalogVersion, view.getCatalog().version());
                continue;
            }
            PairCopy copy = getCopy(pair, partition);
            boolean statusChanged =
                    copy.tradingStatus != row.tradingStatus() || copy.statusRevision != row.statusRevision();
            boolean copyChanged = applyRow(copy, row, nowNanos);
            if (copyChanged || copy.commitStallNanos >= CommitStalls.MIN_STALL_NANOS) {
                view.pendingPairs.addPair(pair);
            }
            if ((copyChanged || statusChanged) && copy.role == PairRole.OWNER) {
                view.changedStatusPairs.add(pair);
            }
            changed |= copyChanged;
            view.maxAccessRevision = Math.max(view.maxAccessRevision, copy.accessRevision);
            pair.detectTakeover(clock);
            losses.recordReportedEntry(copy, row.entrySequence(), row.entryTimestampNanos());
        }
        partition.journalSilenceNanosByGroup.clear();
        report.journalGroups().forEach(group -> partition.journalSilenceNanosByGroup.addLong(group.silenceNanos()));
        if (complete) {
            for (PairCopy copy : List.copyOf(partition.copies)) {
                changed |= copy.reportCount != partition.reportCount && removeCopy(copy);
            }
        }
        updateBudget(partition, ownerAvailableBytes);

        long intervalNanos = monotonicNanos - partition.sampledMonotonicNanos;
        if (restarted || intervalNanos >= MIN_SAMPLE_NANOS) {
            if (!restarted) {
                changed |= addSamples(partition, intervalNanos, busyNanos - partition.sampledBusyNanos);
            }
            startSample(partition, monotonicNanos, busyNanos);
        }
        return changed;
    }

    private void requestCompleteReport(PartitionView partition) {
        if (partition.connection != null && partition.requestConnectionNumber != partition.connectionNumber) {
            partition.requestConnectionNumber = partition.connectionNumber;
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new CompleteLoadRequestEncoder());
            partition.connection.send(message.getBuffer(), message.getLength());
        }
    }

    /** Returns false if copy is null. */
    private boolean removeCopy(@Nullable PairCopy copy) {
        if (copy == null) {
            return false;
        }
        copy.partition.copies.remove(copy);
        copy.partition.index.removeCopy(copy);
        copy.partition.index.active.remove(copy);
        copy.partition.index.deactivatedOwners.remove(copy);
        copy.pair.copies.remove(copy);
        view.pendingPairs.addPair(copy.pair);
        return true;
    }

    void applyDisconnectedGateways(PartitionView partition, DirectBuffer buffer, int offset, int length) {
        PairView pair = view.findPair(Messages.wrapMessage(new DisconnectedGatewaysDecoder(), buffer, offset)
                .pairId());
        PairCopy copy = pair == null ? null : pair.findCopy(partition);
        if (copy != null) {
            int payloadOffset = Messages.getPayloadOffset(buffer, offset);
            copy.disconnectedGateways = new byte[offset + length - payloadOffset];
            buffer.getBytes(payloadOffset, copy.disconnectedGateways);
        }
    }

    /**
     * ownerAvailableBytes is the budget less the copies other than standbys, and less the headroom of the largest. The sizeBytes
     * of an incoming copy omits what it is loading, so a report with one is skipped.
     */
    private static void updateBudget(PartitionView partition, long ownerAvailableBytes) {
        if (partition.index.transitional.isEmpty()) {
            partition.budgetBytes =
                    ownerAvailableBytes + partition.index.getOwnedBytes() + partition.index.getHeadroomBytes();
        }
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
        boolean reindexed = changed || copy.sizeBytes != row.sizeBytes();
        if (reindexed) {
            copy.partition.index.removeCopy(copy);
        }
        if ((reindexed || hasActivity(copy, row)) && copy.partition.index.active.add(copy)) {
            copy.startSample();
        }
        if (copy.role != row.role()) {
            copy.roleNanos = nowNanos;
        }
        if (copy.recordLoadedShare(row.loadedShare(), row.requiredBytes(), nowNanos)
                || changed
                || copy.appliedSequence != row.appliedSequence()
                || copy.workUnitCount != row.workUnitCount()
                || copy.requiredBytes != row.requiredBytes()) {
            copy.progressNanos = nowNanos;
            if (copy.role == PairRole.TAKING_OVER || row.role() == PairRole.TAKING_OVER) {
                copy.partition.takeoverProgressNanos = nowNanos;
            }
        }
        copy.sampled &= !changed;
        copy.reportCount = copy.partition.reportCount;
        copy.role = row.role();
        copy.disconnectedGateways = null;
        copy.tradingStatus = row.tradingStatus();
        copy.rulesRevision = row.rulesRevision();
        copy.statusRevision = row.statusRevision();
        copy.accessRevision = row.accessRevision();
        copy.epoch = row.epoch();
        copy.appliedSequence = row.appliedSequence();
        copy.checkpointSequence = row.checkpointSequence();
        copy.commandCount = row.commandCount();
        copy.offeredCommandCount = row.offeredCommandCount();
        copy.workUnitCount = row.workUnitCount();
        copy.replayWorkCount = row.replayWorkCount();
        copy.requiredBytes = row.requiredBytes();
        copy.unreconciled = row.unreconciled() == 1;
        copy.auctionEndNanos = row.auctionEndNanos();
        copy.outOfMemory = row.outOfMemory() == 1;
        copy.busyNanos = row.busyNanos();
        copy.pendingQueueDelayNanos = Math.max(copy.pendingQueueDelayNanos, row.queueDelayNanos());
        copy.commitStallNanos = row.commitStallNanos();
        copy.restingOrderCount = row.restingOrderCount();
        copy.sizeBytes = row.sizeBytes();
        if (reindexed) {
            copy.partition.index.addCopy(copy);
        }

        PairView pair = copy.pair;
        pair.highestEpoch = Math.max(pair.highestEpoch, copy.epoch);

        if (copy.role == PairRole.OWNER && copy.epoch == pair.highestEpoch) {
            pair.lastOwner = copy;
        }
        return changed;
    }

    private static boolean hasActivity(PairCopy copy, PartitionLoadDecoder.PairsDecoder row) {
        return copy.appliedSequence != row.appliedSequence()
                || copy.offeredCommandCount != row.offeredCommandCount()
                || copy.commandCount != row.commandCount()
                || copy.workUnitCount != row.workUnitCount()
                || row.queueDelayNanos() > 0
                || row.outOfMemory() == 1;
    }

    /** Returns whether a pair has become hot or a saturation has begun. */
    private boolean addSamples(PartitionView partition, long intervalNanos, long busyNanos) {
        long matchingNanos = 0;
        long offeredWorkCount = 0;
        long servedWorkCount = 0;
        double excessWorkCount = 0;
        partition.queueDelayNanos = 0;
        for (PairCopy copy : partition.index.active) {
            copy.queueDelayNanos = copy.pendingQueueDelayNanos;
            partition.queueDelayNanos = Math.max(partition.queueDelayNanos, copy.queueDelayNanos);
            // A loading standby uses all idle time of the matcher, which is no demand.
            if (copy.sampled && copy.role != PairRole.LOADING) {
                matchingNanos += Math.max(0, copy.busyNanos - copy.sampledBusyNanos);
                offeredWorkCount += copy.getOfferedWorkCount();
                servedWorkCount += copy.getServedWorkCount();
                excessWorkCount += computeExcessWorkCount(copy, intervalNanos);
            }
        }
        boolean changed = partition.overload.addSample(new OverloadDetector.Sample(
                intervalNanos,
                busyNanos,
                matchingNanos,
                offeredWorkCount,
                servedWorkCount,
                partition.queueDelayNanos,
                computeBackgroundDelayNanos(partition)));
        updateMarketBaseline();
        long epochNanos = clock.getEpochNanos();
        long sampleStartNanos = clock.getNanos() - intervalNanos;
        for (PairCopy copy : partition.index.active) {
            if (!copy.sampled || !copy.isLatestOwner()) {
                continue;
            }
            copy.pair.surge.resumeSampling(sampleStartNanos, marketBaselineRate);
            changed |= copy.pair.surge.addSample(new SurgeDetector.Sample(
                    epochNanos,
                    intervalNanos,
                    copy.commandCount - copy.sampledCommandCount,
                    copy.getOfferedWorkCount(),
                    2 * copy.getOfferedWorkCount() >= offeredWorkCount,
                    2 * computeExcessWorkCount(copy, intervalNanos) >= excessWorkCount
                            ? partition.overload.getPressure()
                            : OverloadDetector.Pressure.NONE,
                    partition.overload.isSaturated(),
                    marketBaselineRate));
            if (partition.member.spare() && copy.pair.surge.getState().isHot() && isOnlyHotPair(copy)) {
                copy.pair.aloneOnSpareEpochNanos = epochNanos;
            }
        }
        return changed;
    }

    /** Returns the part of an owner's offered work that is above its baseline. */
    private static double computeExcessWorkCount(PairCopy copy, long intervalNanos) {
        double baselineCount = Math.max(0, copy.pair.surge.getBaselineRate()) * intervalNanos / 1e9;
        return copy.role == PairRole.OWNER ? Math.max(0, copy.getOfferedWorkCount() - baselineCount) : 0;
    }

    /** Returns the median recent delay of other connected partitions. */
    private long computeBackgroundDelayNanos(PartitionView partition) {
        long[] delaysNanos = view.partitions.stream()
                .filter(other -> other != partition && other.connection != null)
                .limit(MAX_BACKGROUND_PARTITION_COUNT)
                .mapToLong(other -> other.overload.getRecentDelayNanos())
                .sorted()
                .toArray();
        return delaysNanos.length == 0 ? 0 : delaysNanos[(delaysNanos.length - 1) / 2];
    }

    private void updateMarketBaseline() {
        if (clock.hasElapsed(marketBaselineNanos, MARKET_BASELINE_INTERVAL_MILLIS)) {
            marketBaselineNanos = clock.getNanos();
            double[] rates = view.partitions.stream()
                    .flatMap(partition -> partition.index.active.stream())
                    .filter(PairCopy::isLatestOwner)
                    .map(copy -> copy.pair)
                    .filter(pair -> pair.definition.isTradingPair() && pair.surge.hasMeasuredBaseline())
                    .mapToDouble(pair -> pair.surge.getBaselineRate())
                    .sorted()
                    .toArray();
            marketBaselineRate = rates.length == 0 ? marketBaselineRate : rates[rates.length / 2];
        }
    }

    private static boolean isOnlyHotPair(PairCopy owner) {
        for (PairCopy copy : owner.partition.index.active) {
            if (copy.role == PairRole.OWNER && copy.pair.surge.getState().isHot() != (copy == owner)) {
                return false;
            }
        }
        return true;
    }

    private void startSample(PartitionView partition, long monotonicNanos, long busyNanos) {
        partition.sampledMonotonicNanos = monotonicNanos;
        partition.sampledBusyNanos = busyNanos;
        long nowNanos = clock.getNanos();
        partition.index.active.removeIf(copy -> {
            boolean idle = trySuspendSampling(copy, nowNanos);
            copy.startSample();
            if (idle && copy.role == PairRole.OWNER) {
                partition.index.deactivatedOwners.add(copy);
            }
            return idle;
        });
    }

    /** Returns whether the copy is idle, and needs no sample until its row changes. */
    private static boolean trySuspendSampling(PairCopy copy, long nowNanos) {
        return nowNanos - copy.roleNanos >= MIN_ACTIVE_NANOS
                && (copy.role == PairRole.OWNER || copy.role == PairRole.STANDBY)
                && !copy.outOfMemory
                && copy.queueDelayNanos == 0
                && copy.getServedWorkCount() == 0
                && (!copy.isLatestOwner() || copy.pair.surge.trySuspendSampling(nowNanos));
    }
}
