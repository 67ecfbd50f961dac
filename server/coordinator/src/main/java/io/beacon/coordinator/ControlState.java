package io.beacon.coordinator;

import io.beacon.runtime.CoordinatorStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The operators' stored settings, and the allocator of session identifiers. */
final class ControlState {
    static final int FIRST_SESSION_ID = 500_000_000;
    static final int MAX_ID = 999_999_999;

    private static final String KEY = "control";
    private static final long SESSION_ID_ORIGIN_SECONDS =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
    private static final long SECONDS_PER_SESSION_ID = 2;

    private record Document(
            boolean policyEnabled,
            int nextSessionId,
            List<Integer> drainingPartitionIds,
            List<Integer> addedPartitionIds,
            List<Integer> cancellingAccountIds) {}

    final StoredRecord record;
    final SortedSet<Integer> drainingPartitionIds = new TreeSet<>();
    /** Partitions that were added at run time, and stay in the catalog although the cluster file omits them. */
    final SortedSet<Integer> addedPartitionIds = new TreeSet<>();
    /** Disabled accounts whose orders are not yet cancelled on every pair. */
    final SortedSet<Integer> cancellingAccountIds = new TreeSet<>();

    boolean policyEnabled = true;
    private int nextSessionId = FIRST_SESSION_ID;

    ControlState(CoordinatorStore store, Map<String, String> records) {
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            policyEnabled = stored.policyEnabled();
            nextSessionId = stored.nextSessionId();
            drainingPartitionIds.addAll(stored.drainingPartitionIds());
            addedPartitionIds.addAll(stored.addedPartitionIds());
            cancellingAccountIds.addAll(stored.cancellingAccountIds());
        }
        record = new StoredRecord(store, KEY, this::createDocument);
    }

    /**
     * Returns an unused identifier, or one above {@link #MAX_ID} if none is left. minSessionId keeps identifiers unique
     * after the store is restored from an old copy. A second lower bound, which follows the wall clock, covers the loss
     * of the nodes' catalogs too, unless the identifiers had run ahead of it.
     */
    int allocateSessionId(long epochNanos, int minSessionId) {
        nextSessionId = Math.max(nextSessionId, minSessionId);
        long clockId =
                FIRST_SESSION_ID + (epochNanos / 1_000_000_000 - SESSION_ID_ORIGIN_SECONDS) / SECONDS_PER_SESSION_ID;
        int sessionId = clockId > MAX_ID ? nextSessionId : (int) Math.max(nextSessionId, clockId);
        nextSessionId = Math.min(sessionId, MAX_ID) + 1;
        return sessionId;
    }

    private Document createDocument() {
        return new Document(
                policyEnabled,
                nextSessionId,
                List.copyOf(drainingPartitionIds),
                List.copyOf(addedPartitionIds),
                List.copyOf(cancellingAccountIds));
    }
}
