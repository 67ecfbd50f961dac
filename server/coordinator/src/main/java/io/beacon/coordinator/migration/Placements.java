package io.beacon.coordinator.migration;

import static io.beacon.coordinator.migration.OperatorMoves.NO_PARTITION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.migration.OperatorMoves.Move;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Records;
import io.beacon.runtime.RecordStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the leader stores about the pairs that are hot, or that an operator has moved. The partitions' reports and the journal
 * have all that a new leader needs to know about any other pair.
 */
public final class Placements {
    private static final String KEY = "placement";

    /**
     * One pair's stored state. The last three components repeat its {@link Move}.
     *
     * @param baselinePerSecond the rate before the surge, if hot
     * @param thresholdEpochNanos when the surge began, if hot
     */
    private record Placement(
            int pairId,
            int ownerPartitionId,
            long epoch,
            boolean hot,
            double baselinePerSecond,
            long thresholdEpochNanos,
            int operatorHomeId,
            int pinnedPartitionId,
            boolean releaseWhenCool) {
        /** The registry's entry shows that the cluster has run before. */
        boolean needsStorage() {
            return hot
                    || operatorHomeId != NO_PARTITION
                    || pinnedPartitionId != NO_PARTITION
                    || pairId == Records.SESSION_REGISTRY_PAIR_ID;
        }
    }

    private record Document(List<Placement> pairs) {}

    private final CoordinatorContext context;
    private final StoredRecord record;
    private final OperatorMoves moves;
    private final boolean firstStart;
    private final Map<Integer, Placement> placements = new TreeMap<>();

    public Placements(
            CoordinatorContext context,
            RecordStore log,
            Map<String, String> logRecords,
            RecordStore store,
            Map<String, String> records) {
        this.context = context;
        record = new StoredRecord(store, KEY, () -> new Document(List.copyOf(placements.values())));
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        firstStart = stored == null;
        Map<Integer, Move> initialMoves = new TreeMap<>();
        for (Placement placement : stored == null ? List.<Placement>of() : stored.pairs()) {
            restorePlacement(placement);
            initialMoves.put(
                    placement.pairId(),
                    new Move(placement.operatorHomeId(), placement.pinnedPartitionId(), placement.releaseWhenCool()));
        }
        moves = new OperatorMoves(log, logRecords, store, records, initialMoves);
    }

    /** Returns whether no earlier leader has recorded an owner. */
    public boolean isFirstStart() {
        return firstStart;
    }

    public int getHomePartitionId(PairView pair) {
        int operatorHomeId = moves.getMove(pair.getId()).homePartitionId();
        return operatorHomeId == NO_PARTITION ? pair.definition.homePartitionId() : operatorHomeId;
    }

    public boolean isPinned(PairCopy owner) {
        return moves.getMove(owner.pair.getId()).pinnedPartitionId() == owner.partition.getId();
    }

    /** onStored runs once the move is durable. */
    void recordOperatorMove(PairView pair, PartitionView target, Runnable onStored) {
        boolean hot = pair.surge.getState().isHot();
        moves.putMove(
                pair.getId(),
                hot || target.member.spare()
                        ? new Move(moves.getMove(pair.getId()).homePartitionId(), target.getId(), hot)
                        : new Move(target.getId(), NO_PARTITION, false));
        moves.awaitStoredMoves(onStored);
    }

    /** Stores the reported owners and surges where they have changed, and releases the pins of pairs that have cooled. */
    public void updatePlacements(Collection<PairView> pairs) {
        moves.listPinnedPairIds().forEach(this::updatePin);
        pairs.forEach(this::updatePlacement);
    }

    private void updatePin(int pairId) {
        PairView pair = context.view.findPair(pairId);
        if (pair == null || context.failures.findOwner(pair) == null) {
            return;
        }
        Move move = moves.getMove(pairId);
        long coolDownNanos = MILLISECONDS.toNanos(context.settings.policy().coolDownMillis());
        if (pair.surge.getState().isHot()) {
            moves.putMove(pairId, new Move(move.homePartitionId(), move.pinnedPartitionId(), true));
        } else if (move.releaseWhenCool() && pair.surge.getStateNanos(context.clock.getNanos()) >= coolDownNanos) {
            moves.putMove(pairId, new Move(move.homePartitionId(), NO_PARTITION, false));
        }
    }

    private void updatePlacement(PairView pair) {
        PairCopy owner = context.failures.findOwner(pair);
        if (owner == null) {
            return;
        }
        boolean hot = pair.surge.getState().isHot();
        Move move = moves.getMove(pair.getId());
        Placement placement = new Placement(
                pair.getId(),
                owner.partition.getId(),
                owner.epoch,
                hot,
                hot ? pair.surge.getBaselineRate() : 0,
                hot ? pair.surge.getThresholdEpochNanos() : 0,
                move.homePartitionId(),
                move.pinnedPartitionId(),
                move.releaseWhenCool());
        boolean changed = placement.needsStorage()
                ? !placement.equals(placements.put(pair.getId(), placement))
                : placements.remove(pair.getId()) != null;
        if (changed) {
            record.writeDocument();
        }
    }

    private void restorePlacement(Placement stored) {
        if (stored.needsStorage()) {
            placements.put(stored.pairId(), stored);
        }
        PairView pair = context.view.findPair(stored.pairId());
        if (pair != null) {
            pair.highestEpoch = Math.max(pair.highestEpoch, stored.epoch());
            if (stored.hot()) {
                pair.surge.restoreSurge(stored.baselinePerSecond(), stored.thresholdEpochNanos());
            }
        }
    }
}
