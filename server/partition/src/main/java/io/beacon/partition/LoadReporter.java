package io.beacon.partition;

import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.PartitionLoadEncoder;

/** Sends the coordinators this partition's pairs, roles and load. */
final class LoadReporter {
    private final PartitionContext context;
    private final PartitionLoadEncoder encoder = new PartitionLoadEncoder();

    LoadReporter(PartitionContext context) {
        this.context = context;
    }

    void broadcastLoad() {
        HostedPair[] pairs = context.pairs.getPairs();
        PartitionLoadEncoder.PairsEncoder rows = context.message
                .beginMessage(encoder)
                .partitionId(context.partitionId)
                .incarnation(context.incarnation)
                .monotonicNanos(context.getNanos())
                .busyNanos(context.environment.getBusyNanos())
                .availableBytes(Math.max(0, context.pages.getAvailableBytes()))
                .pairsCount(pairs.length);
        for (HostedPair pair : pairs) {
            PairReplica replica = pair.getReplica();
            OwnedPair owned = pair instanceof OwnedPair ownedPair ? ownedPair : null;
            EntryMark lastEntry = replica == null ? EntryMark.NONE : replica.state.getLastEntryMark();
            rows.next()
                    .pairId(pair.getPairId())
                    .role(pair.getRole())
                    .tradingStatus(
                            replica == null
                                    ? 0
                                    : replica.state.getTradingStatus().value())
                    .epoch(pair.getEpoch())
                    .appliedSequence(replica == null ? 0 : replica.state.getAppliedSequence())
                    .checkpointSequence(replica == null ? 0 : replica.checkpoints.getNewestSequence())
                    .commandCount(owned == null ? 0 : owned.sequencer.getCommandCount())
                    .busyNanos(replica == null ? 0 : replica.getBusyNanos())
                    .queueDelayNanos(owned == null ? 0 : owned.takeQueueDelayNanos())
                    .commitStallNanos(owned == null ? 0 : owned.getCommitStallNanos())
                    .restingOrderCount(replica == null ? 0 : replica.state.getRestingOrderCount())
                    .sizeBytes(replica == null ? 0 : replica.state.getSizeBytes())
                    .requiredBytes(MemoryBudget.computeRequiredBytes(pair.getChargedBytes()))
                    .workUnitCount(replica == null ? 0 : replica.getWorkUnitCount())
                    .offeredCommandCount(owned == null ? 0 : owned.sequencer.getCommandCount())
                    .migrationId(pair.getMigrationId())
                    .entrySequence(lastEntry.sequence())
                    .entryTimestampNanos(lastEntry.timestampNanos());
        }
        context.coordinators.broadcast(context.message.getBuffer(), context.message.getLength());
    }
}
