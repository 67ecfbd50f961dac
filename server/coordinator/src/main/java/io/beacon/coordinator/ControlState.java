package io.beacon.coordinator;

import io.beacon.coordinator.store.StoredRecord;
import io.beacon.runtime.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The operators' stored settings. */
public final class ControlState {
    static final String KEY = "control";

    private record Document(
            boolean policyEnabled, List<Integer> drainingPartitionIds, List<Integer> addedPartitionIds) {}

    public final StoredRecord record;
    public final SortedSet<Integer> drainingPartitionIds = new TreeSet<>();
    /** Partitions that release 0.1.0 added by command. They stay in the catalog although the cluster file omits them. */
    public final SortedSet<Integer> addedPartitionIds = new TreeSet<>();

    public boolean policyEnabled = true;

    public ControlState(RecordStore store, Map<String, String> records) {
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            policyEnabled = stored.policyEnabled();

            drainingPartitionIds.addAll(stored.drainingPartitionIds());
            addedPartitionIds.addAll(stored.addedPartitionIds());
        }
        record = new StoredRecord(store, KEY, this::createDocument);
    }

    /** The caller writes the record. */
    public void setDraining(int partitionId, boolean draining) {
        if (draining) {
            drainingPartitionIds.add(partitionId);
        } else {
            drainingPartitionIds.remove(partitionId);
        }
    }

    private Document createDocument() {
        return new Document(policyEnabled, List.copyOf(drainingPartitionIds), List.copyOf(addedPartitionIds));
    }
}
