package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.PairView;
import io.beacon.runtime.RecordStore;
import io.beacon.runtime.RunClock;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Stores each pair's size and owner, so that a leader that has never heard that owner can place the pair by memory. */
public final class PairSizes {
    private static final String KEY = "pair-sizes";
    private static final long MIN_INTERVAL_MILLIS = 1_000;

    /** An update visits and may store every pair, so this keeps its cost per second constant. */
    private static final long INTERVAL_MILLIS_PER_PAIR = 4;

    public record PairSize(int ownerPartitionId, long sizeBytes, long requiredBytes) {
        public static final PairSize UNKNOWN = new PairSize(-1, 0, 0);
    }

    private record Document(Map<Integer, PairSize> sizesByPairId) {}

    private final CoordinatorContext context;
    private final StoredRecord record;
    private Map<Integer, PairSize> sizesByPairId = Map.of();
    private long updatedNanos = RunClock.NEVER;

    public PairSizes(CoordinatorContext context, RecordStore store, Map<String, String> records) {
        this.context = context;
        record = new StoredRecord(store, KEY, () -> new Document(sizesByPairId));
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            sizesByPairId = stored.sizesByPairId();
        }
        context.view.pairs.forEach(
                pair -> pair.storedSize = sizesByPairId.getOrDefault(pair.getId(), PairSize.UNKNOWN));
    }

    /** The record is empty while all pairs together fit in half of any partition, because their sizes then rule out none. */
    public void updateRecord() {
        OptionalLong minBudgetBytes = context.view.partitions.stream()
                .mapToLong(partition -> partition.budgetBytes)
                .filter(budgetBytes -> budgetBytes > 0)
                .min();
        long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_PAIR * context.view.pairs.size());
        if (minBudgetBytes.isEmpty() || !context.clock.hasElapsed(updatedNanos, intervalMillis)) {
            return;
        }
        updatedNanos = context.clock.getNanos();
        Map<Integer, PairSize> sizes = new TreeMap<>();
        if (context.view.pairs.stream().mapToLong(PairView::getSizeBytes).sum() > minBudgetBytes.getAsLong() / 2) {
            context.view.pairs.forEach(pair -> sizes.put(pair.getId(), pair.getLastSize()));
        }
        if (!sizes.equals(sizesByPairId)) {
            sizesByPairId = sizes;
            record.writeDocument();
        }
    }
}
