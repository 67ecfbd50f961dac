package io.beacon.partition;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectedGatewaysEncoder;
import io.beacon.protocol.codec.PartitionLoadEncoder;
import io.beacon.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends the coordinators this partition's load, and the changes of its pairs. */
final class LoadReporter {

    private final PartitionContext context;
    private final LoadRows rows;
    private final Map<Connection, Long> sentVersionsByConnection = new LinkedHashMap<>();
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
        rows = new LoadRows(pairs);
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

    /** Makes the next report to each coordinator complete. */
    void resetSentVersions() {
        sentVersionsByConnection.clear();
    }

    void broadcastLoad() {
        List<OwnedPair> ownersWithDisconnectedGateways = rows.updateRows();
        updateBusyNanos();

        sentVersionsByConnection.keySet().removeIf(connection -> !connection.isOpen());
        context.forEachCoordinator(this::sendReport);
        ownersWithDisconnectedGateways.forEach(this::broadcastDisconnectedGateways);
        context.getUnlistedRevocations().broadcastIfDue();
    }

    private void sendReport(Connection connection) {
        Long sentVersion = sentVersionsByConnection.put(connection, rows.getVersion());
        context.beginMessage(encoder)
                .partitionId(context.getPartitionId())
                .incarnation(context.getIncarnation())
                .monotonicNanos(context.getNanos())
                .busyNanos(reportedBusyNanos)
                .availableBytes(Math.max(0, pages.getAvailableBytes()))
                .ownerAvailableBytes(pages.getOwnerAvailableBytes())
                .confirmedDiskGeneration(confirmedDiskGeneration)
                .complete(sentVersion == null ? BooleanType.TRUE : BooleanType.FALSE)
                .stealPercent((short) 0);
        rows.appendRows(encoder, sentVersion == null ? 0 : sentVersion);
        int groupCount = context.getCatalog().getJournalGroupCount();
        PartitionLoadEncoder.JournalGroupsEncoder groups = encoder.journalGroupsCount(groupCount);
        for (int group = 0; group < groupCount; group++) {
            groups.next().silenceNanos(context.getJournalSilenceNanos(group));
        }
        context.sendMessage(connection);
    }

    private void broadcastDisconnectedGateways(OwnedPair owned) {
        context.beginMessage(new DisconnectedGatewaysEncoder()).pairId(owned.getPairId());
        context.broadcastToCoordinators(
                DisconnectedGateways.encodePayload(owned.getMigration().getDisconnectedMillis()));
    }

    /** Adds the work of the busier thread since the last report, because that thread limits the partition. */
    private void updateBusyNanos() {
        long loopNanos = context.getEnvironment().getBusyNanos() - loopBusyNanos;
        long matcherNanos = matcher.getBusyNanos() - matcherBusyNanos;
        loopBusyNanos += loopNanos;
        matcherBusyNanos += matcherNanos;
        reportedBusyNanos += Math.max(loopNanos, matcherNanos);
    }
}
