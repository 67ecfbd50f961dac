package io.beacon.partition;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.HostedPair;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.DisconnectedGatewaysEncoder;
import io.beacon.protocol.codec.PartitionLoadEncoder;
import org.agrona.collections.Int2IntHashMap;

/** Sends the coordinators this partition's pairs, roles and load. */
final class LoadReporter {
    private final PartitionContext context;
    private final PairTable pairs;
    private final PageAccounting pages;
    private final MatcherStage matcher;
    private final PartitionLoadEncoder encoder = new PartitionLoadEncoder();
    private final BacklogMonitor backlog;
    private final DemandMonitor demand;
    private long loopBusyNanos;
    private long matcherBusyNanos;
    private long reportedBusyNanos;
    private long confirmedDiskGeneration;

    LoadReporter(PartitionContext context, PairTable pairs, PageAccounting pages, MatcherStage matcher) {
        this.context = context;
        this.pairs = pairs;
        this.pages = pages;
        this.matcher = matcher;
        backlog = new BacklogMonitor(context.getNanos(), pairs::getBacklogCount);
        demand = new DemandMonitor(context.getNanos(), pairs::getOfferedCommandCount);
    }

    /** Call in each round. */
    void broadcastIfLoadGrows() {
        long nowNanos = context.getNanos();
        boolean demandRising = demand.checkRise(nowNanos);
        if (backlog.checkGrowth(nowNanos) || demandRising) {
            broadcastLoad();
        }
    }

    /** Call when the leader confirms this partition's catalog, which it does only after it has recorded any restore. */
    void confirmDiskGeneration() {
        confirmedDiskGeneration = Math.max(confirmedDiskGeneration, context.getDiskGeneration());
    }

    void broadcastLoad() {
        PartitionLoadEncoder.PairsEncoder rows = context.beginMessage(encoder)
                .partitionId(context.getPartitionId())
                .incarnation(context.getIncarnation())
                .monotonicNanos(context.getNanos())
                .busyNanos(updateBusyNanos())
                .availableBytes(Math.max(0, pages.getAvailableBytes()))
                .ownerAvailableBytes(pages.getOwnerAvailableBytes())
                .confirmedDiskGeneration(confirmedDiskGeneration)
                .pairsCount(pairs.getPairs().size());
        for (PairLifecycle lifecycle : pairs.getPairs()) {
            HostedPair pair = lifecycle.getState();
            PairReplica replica = pair.getReplica();
            OwnedPair owned = pair instanceof OwnedPair ownedPair ? ownedPair : null;
            EntryMark lastEntry = replica == null ? EntryMark.NONE : replica.getStartedEntryMark();
            rows.next()
                    .pairId(pair.getPairId())
                    .role(pair.getRole())
                    .tradingStatus(
                            replica == null ? 0 : replica.getTradingStatus().value())
                    .rulesRevision(replica == null ? 0 : replica.getRulesRevision())
                    .statusRevision(replica == null ? 0 : replica.getStatusRevision())
                    .accessRevision(replica == null ? 0 : replica.getAccessRevision())
                    .epoch(pair.getEpoch())
                    .appliedSequence(replica == null ? 0 : replica.getAppliedSequence())
                    .checkpointSequence(replica == null ? 0 : lifecycle.getCheckpointSequence())
                    .commandCount(owned == null ? 0 : owned.getSequencer().getCommandCount())
                    .busyNanos(replica == null ? 0 : replica.getBusyNanos())
                    .queueDelayNanos(owned == null ? 0 : owned.takeQueueDelayNanos())
                    .commitStallNanos(owned == null ? 0 : owned.getCommitStallNanos())
                    .restingOrderCount(replica == null ? 0 : replica.getRestingOrderCount())
                    .sizeBytes(replica == null ? 0 : replica.getSizeBytes())
                    .requiredBytes(MemoryBudget.computeRequiredBytes(pair.getChargedBytes()))
                    .outOfMemory((short) (owned != null && owned.isOutOfMemory() ? 1 : 0))
                    .workUnitCount(replica == null ? 0 : replica.getWorkUnitCount())
                    .offeredCommandCount(owned == null ? 0 : owned.getOfferedCommandCount())
                    .replayWorkCount(lifecycle.getReplayWorkCount())
                    .migrationId(pair.getMigrationId())
                    .entrySequence(lastEntry.sequence())
                    .entryTimestampNanos(lastEntry.timestampNanos());
        }
        context.broadcastToCoordinators();
        for (PairLifecycle lifecycle : pairs.getPairs()) {
            if (lifecycle.getState() instanceof OwnedPair owned) {
                broadcastDisconnectedGateways(owned);
            }
        }
    }

    private void broadcastDisconnectedGateways(OwnedPair owned) {
        Int2IntHashMap millisByGatewayId = owned.getMigration().getDisconnectedMillis();
        if (!millisByGatewayId.isEmpty()) {
            context.beginMessage(new DisconnectedGatewaysEncoder()).pairId(owned.getPairId());
            context.broadcastToCoordinators(DisconnectedGateways.encodePayload(millisByGatewayId));
        }
    }

    /** Adds the work of the busier thread since the last report, because that thread limits the partition. */
    private long updateBusyNanos() {
        long loopNanos = context.getEnvironment().getBusyNanos() - loopBusyNanos;
        long matcherNanos = matcher.getBusyNanos() - matcherBusyNanos;
        loopBusyNanos += loopNanos;
        matcherBusyNanos += matcherNanos;
        reportedBusyNanos += Math.max(loopNanos, matcherNanos);
        return reportedBusyNanos;
    }
}
