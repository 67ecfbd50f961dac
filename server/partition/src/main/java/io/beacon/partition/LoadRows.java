package io.beacon.partition;

import io.beacon.partition.lifecycle.HostedPair;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadEncoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The encoded PartitionLoad row of each pair, in the order of their last changes. A coordinator receives the rows after the
 * version that it was last sent, so one that reads slowly skips the intermediate values and misses no change.
 */
final class LoadRows {
    private static final int ROW_LENGTH = PartitionLoadEncoder.PairsEncoder.sbeBlockLength();
    private static final int SCRATCH_OFFSET =
            PartitionLoadEncoder.BLOCK_LENGTH + PartitionLoadEncoder.PairsEncoder.sbeHeaderSize();

    private static final class Row {
        final UnsafeBuffer bytes = new UnsafeBuffer(new byte[ROW_LENGTH]);
        long version;
        boolean hasDisconnectedGateways;
    }

    private final PairTable pairs;
    private final Int2ObjectHashMap<Row> rowsByPairId = new Int2ObjectHashMap<>();
    private final NavigableMap<Long, Row> rowsByVersion = new TreeMap<>();
    private final UnsafeBuffer scratchRow;
    private final PartitionLoadEncoder.PairsEncoder scratchEncoder;
    private final List<OwnedPair> ownersWithDisconnectedGateways = new ArrayList<>();
    private long version;
    private long previousUpdateVersion;

    LoadRows(PairTable pairs) {
        this.pairs = pairs;
        UnsafeBuffer scratch = new UnsafeBuffer(new byte[SCRATCH_OFFSET + ROW_LENGTH]);
        scratchEncoder =
                new PartitionLoadEncoder().wrap(scratch, 0).pairsCount(1).next();
        scratchRow = new UnsafeBuffer(scratch, SCRATCH_OFFSET, ROW_LENGTH);
    }

    /** Encodes the pairs that have had an event. Returns those of their owners that have disconnected gateways. */
    List<OwnedPair> updateRows() {
        // A queue delay describes one interval, so its end is no change, and a later complete report must not repeat
        // it.
        for (Row row : listRowsAfter(previousUpdateVersion)) {
            row.bytes.putLong(PartitionLoadEncoder.PairsEncoder.queueDelayNanosEncodingOffset(), 0);
        }
        previousUpdateVersion = version;
        ownersWithDisconnectedGateways.clear();
        pairs.takeChangedPairIds(this::updateRow);

        return ownersWithDisconnectedGateways;
    }

    long getVersion() {
        return version;
    }

    /** Appends the group of the rows that have changed after sentVersion. */
    void appendRows(PartitionLoadEncoder report, long sentVersion) {
        Collection<Row> rows = listRowsAfter(sentVersion);
        PartitionLoadEncoder.PairsEncoder group = report.pairsCount(rows.size());
        for (Row row : rows) {
            group.next();
            report.buffer().putBytes(report.limit() - ROW_LENGTH, row.bytes, 0, ROW_LENGTH);
        }
    }

    private Collection<Row> listRowsAfter(long sentVersion) {
        return rowsByVersion.tailMap(sentVersion, false).values();
    }

    private void updateRow(int pairId) {
        Row row = rowsByPairId.computeIfAbsent(pairId, key -> new Row());
        PairLifecycle lifecycle = pairs.findPair(pairId);
        // A row makes the coordinator forget the previous DisconnectedGateways.
        boolean hadDisconnectedGateways = row.hasDisconnectedGateways;
        row.hasDisconnectedGateways = false;
        if (lifecycle == null) {
            scratchRow.setMemory(0, ROW_LENGTH, (byte) 0);
            scratchEncoder.pairId(pairId).role(PairRole.NULL_VAL);
        } else {
            encodeRow(lifecycle);
            if (lifecycle.getState() instanceof OwnedPair owned
                    && !owned.getMigration().getDisconnectedMillis().isEmpty()) {
                row.hasDisconnectedGateways = true;
                ownersWithDisconnectedGateways.add(owned);
            }
        }
        if (!scratchRow.equals(row.bytes) || (hadDisconnectedGateways && !row.hasDisconnectedGateways)) {
            row.bytes.putBytes(0, scratchRow, 0, ROW_LENGTH);
            rowsByVersion.remove(row.version);
            row.version = ++version;
            rowsByVersion.put(row.version, row);
        }
    }

    private void encodeRow(PairLifecycle lifecycle) {
        HostedPair pair = lifecycle.getState();
        PairReplica replica = pair.getReplica();
        OwnedPair owned = pair instanceof OwnedPair ownedPair ? ownedPair : null;
        EntryMark lastEntry = replica == null ? EntryMark.NONE : replica.getStartedEntryMark();
        scratchEncoder
                .pairId(pair.getPairId())
                .role(pair.getRole())
                .tradingStatus(replica == null ? 0 : replica.getTradingStatus().value())
                .rulesRevision(replica == null ? 0 : replica.getRulesRevision())
                .statusRevision(replica == null ? 0 : replica.getStatusRevision())
                .accessRevision(replica == null ? 0 : replica.getAccessRevision())
                .epoch(pair.getEpoch())
                .appliedSequence(replica == null ? 0 : replica.getAppliedSequence())
                .checkpointSequence(replica == null ? 0 : lifecycle.getCheckpointSequence())
                .commandCount(owned == null ? 0 : owned.getSequencer().getCommandCount())
                .busyNanos(replica == null ? 0 : replica.getBusyNanos())
                .queueDelayNanos(owned == null ? 0 : owned.takeQueueDelayNanos())
                .commitStallNanos(owned == null ? 0 : owned.getSequencer().getCommitStallNanos())
                .restingOrderCount(replica == null ? 0 : replica.getRestingOrderCount())
                .sizeBytes(replica == null ? 0 : replica.getSizeBytes())
                .requiredBytes(MemoryBudget.computeRequiredBytes(pair.getChargedBytes()))
                .outOfMemory((short) (owned != null && owned.isOutOfMemory() ? 1 : 0))
                .unreconciled((short) (replica != null && replica.isUnreconciled() ? 1 : 0))
                .auctionEndNanos(replica == null ? 0 : replica.getAuctionEndNanos())
                .loadedShare((float) pair.getLoadedShare())
                .workUnitCount(replica == null ? 0 : replica.getWorkUnitCount())
                .offeredCommandCount(owned == null ? 0 : owned.getOfferedCommandCount())
                .replayWorkCount(lifecycle.getReplayWorkCount())
                .migrationId(pair.getMigrationId())
                .entrySequence(lastEntry.sequence())
                .entryTimestampNanos(lastEntry.timestampNanos());
    }
}
