package io.beacon.coordinator.migration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the leader stores about each pair: its last known owner, its surge, and, in the journal, the operators' moves. */
public final class Placements {
    private static final String KEY = "placement";
    private static final String MOVES_KEY = "operator-moves";
    private static final int NONE = -1;

    /**
     * One pair's stored state.
     *
     * @param baselinePerSecond the rate before the surge, if hot
     * @param thresholdEpochNanos when the surge began, if hot
     * @param operatorHomeId replaces the pair's home partition after an operator moved it there while it was cool
     * @param pinnedPartitionId where an operator moved the pair while it was hot, or the spare that they moved it to
     * @param releaseWhenCool whether the pair has been hot since it was pinned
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

        OperatorMove getOperatorMove() {
            return new OperatorMove(operatorHomeId, pinnedPartitionId, releaseWhenCool);
        }

        Placement withOperatorMove(int homeId, int pinnedId, boolean release) {
            return new Placement(
                    pairId,
                    ownerPartitionId,
                    epoch,
                    hot,
                    baselinePerSecond,
                    thresholdEpochNanos,
                    homeId,
                    pinnedId,
                    release);
        }
    }

    private record OperatorMove(int homePartitionId, int pinnedPartitionId, boolean releaseWhenCool) {}

    private record Document(List<Placement> pairs) {}

    private record MovesDocument(Map<Integer, OperatorMove> movesByPairId) {}

    private static final OperatorMove NO_MOVE = new OperatorMove(NONE, NONE, false);

    private final CoordinatorContext context;
    private final StoredRecord record;
    private final StoredRecord movesRecord;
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
        if (stored != null) {
            stored.pairs().forEach(this::restorePlacement);
        }
        movesRecord = new StoredRecord(log, MOVES_KEY, this::collectMoves);
        MovesDocument moves = StoredRecord.parseRecord(logRecords, MOVES_KEY, MovesDocument.class);
        if (moves != null) {
            for (PairDefinition pair : context.view.getCatalog().pairs()) {
                OperatorMove move = moves.movesByPairId().getOrDefault(pair.pairId(), NO_MOVE);
                placements.put(
                        pair.pairId(),
                        getPlacement(pair.pairId())
                                .withOperatorMove(
                                        move.homePartitionId(), move.pinnedPartitionId(), move.releaseWhenCool()));
            }
        } else if (!collectMoves().movesByPairId().isEmpty()) {
            movesRecord.writeDocument(); // Release 0.1.0 kept them only in the store.
        }
    }

    public int getHomePartitionId(PairView pair) {
        int operatorHomeId = getPlacement(pair.getId()).operatorHomeId();
        return operatorHomeId == NONE ? pair.definition.homePartitionId() : operatorHomeId;
    }

    boolean isPinned(PairCopy owner) {
        return getPlacement(owner.pair.getId()).pinnedPartitionId() == owner.partition.getId();
    }

    void recordOperatorMove(PairView pair, @Nullable PartitionView target) {
        if (target == null) {
            return;
        }
        Placement previous = getPlacement(pair.getId());
        boolean hot = pair.surge.getState().isHot();
        putPlacement(
                hot || target.member.spare()
                        ? previous.withOperatorMove(previous.operatorHomeId(), target.getId(), hot)
                        : previous.withOperatorMove(target.getId(), NONE, false));
    }

    /** onStored runs once every move that was recorded so far is committed. */
    void awaitStoredMoves(Runnable onStored) {
        movesRecord.writeDocument(onStored);
    }

    /** Stores the reported owners and surges where they have changed. */
    public void updatePlacements() {
        long coolDownNanos = MILLISECONDS.toNanos(context.settings.policy().coolDownMillis());
        for (PairView pair : context.view.pairs) {
            PairCopy owner = context.failures.findOwner(pair);
            if (owner == null) {
                continue;
            }
            Placement previous = getPlacement(pair.getId());
            boolean hot = pair.surge.getState().isHot();
            boolean pinned = previous.pinnedPartitionId() != NONE
                    && !(previous.releaseWhenCool() && pair.surge.getCoolNanos() >= coolDownNanos);
            putPlacement(new Placement(
                    pair.getId(),
                    owner.partition.getId(),
                    owner.epoch,
                    hot,
                    hot ? pair.surge.getBaselineRate() : 0,
                    hot ? pair.surge.getThresholdEpochNanos() : 0,
                    previous.operatorHomeId(),
                    pinned ? previous.pinnedPartitionId() : NONE,
                    pinned && (hot || previous.releaseWhenCool())));
        }
    }

    private void restorePlacement(Placement stored) {
        placements.put(stored.pairId(), stored);
        PairView pair = context.view.findPair(stored.pairId());
        if (pair != null) {
            pair.highestEpoch = Math.max(pair.highestEpoch, stored.epoch());
            if (stored.hot()) {
                pair.surge.restoreSurge(stored.baselinePerSecond(), stored.thresholdEpochNanos());
            }
        }
    }

    private MovesDocument collectMoves() {
        Map<Integer, OperatorMove> moves = new TreeMap<>();
        placements.forEach((pairId, placement) -> moves.put(pairId, placement.getOperatorMove()));
        moves.values().removeIf(NO_MOVE::equals);
        return new MovesDocument(moves);
    }

    private Placement getPlacement(int pairId) {
        return placements.computeIfAbsent(pairId, id -> new Placement(id, NONE, 0, false, 0, 0, NONE, NONE, false));
    }

    private void putPlacement(Placement placement) {
        Placement previous = getPlacement(placement.pairId());
        placements.put(placement.pairId(), placement);
        if (!placement.equals(previous)) {
            record.writeDocument();
        }
        if (!placement.getOperatorMove().equals(previous.getOperatorMove())) {
            movesRecord.writeDocument();
        }
    }
}
