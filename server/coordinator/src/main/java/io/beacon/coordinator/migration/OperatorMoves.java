package io.beacon.coordinator.migration;

import io.beacon.coordinator.store.StoredRecord;
import io.beacon.runtime.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Where operators have put pairs. Each change goes to the catalog's log and to the store, and a new leader reads the newer
 * copy. A migration therefore completes while journal group 0 is down, and its result survives the loss of the store.
 */
final class OperatorMoves {
    static final int NO_PARTITION = -1;

    private static final String KEY = "operator-moves";

    /**
     * One pair's entry.
     *
     * @param homePartitionId replaces the pair's home partition after an operator moved it there while it was cool
     * @param pinnedPartitionId where an operator moved the pair while it was hot, or the spare that they moved it to
     * @param releaseWhenCool whether the pair has been hot since it was pinned
     */
    record Move(int homePartitionId, int pinnedPartitionId, boolean releaseWhenCool) {
        static final Move NONE = new Move(NO_PARTITION, NO_PARTITION, false);
    }

    private record Document(Map<Integer, Move> movesByPairId, long revision) {}

    private final Map<Integer, Move> movesByPairId = new TreeMap<>();
    private final List<StoredRecord> copies;
    private long revision;

    /** initialMoves apply if neither copy exists. Release 0.1.0 kept them in another record. */
    OperatorMoves(
            RecordStore log,
            Map<String, String> logRecords,
            RecordStore store,
            Map<String, String> storeRecords,
            Map<Integer, Move> initialMoves) {
        copies = List.of(
                new StoredRecord(log, KEY, this::createDocument), new StoredRecord(store, KEY, this::createDocument));
        Document logged = StoredRecord.parseRecord(logRecords, KEY, Document.class);
        Document stored = StoredRecord.parseRecord(storeRecords, KEY, Document.class);
        boolean logIsCurrent = logged != null && (stored == null || logged.revision() >= stored.revision());
        Document newest = logIsCurrent ? logged : stored;
        movesByPairId.putAll(newest == null ? initialMoves : newest.movesByPairId());
        movesByPairId.values().removeIf(Move.NONE::equals);
        revision = newest == null ? 0 : newest.revision();
        if (!logIsCurrent && (newest != null || !movesByPairId.isEmpty())) {
            copies.forEach(StoredRecord::writeDocument);
        }
    }

    Move getMove(int pairId) {
        return movesByPairId.getOrDefault(pairId, Move.NONE);
    }

    List<Integer> listPinnedPairIds() {
        return movesByPairId.keySet().stream()
                .filter(pairId -> getMove(pairId).pinnedPartitionId() != NO_PARTITION)
                .toList();
    }

    void putMove(int pairId, Move move) {
        if (!move.equals(getMove(pairId))) {
            movesByPairId.put(pairId, move);
            movesByPairId.remove(pairId, Move.NONE);
            revision++;
            copies.forEach(StoredRecord::writeDocument);
        }
    }

    /** onStored runs once, when every move so far is durable in either copy. */
    void awaitStoredMoves(Runnable onStored) {
        CompletableFuture<Boolean> firstWrite = new CompletableFuture<>();
        copies.forEach(copy -> copy.writeDocument(() -> {
            if (firstWrite.complete(true)) {
                onStored.run();
            }
        }));
    }

    private Document createDocument() {
        return new Document(movesByPairId, revision);
    }
}
