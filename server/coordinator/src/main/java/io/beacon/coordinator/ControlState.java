package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.runtime.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The operators' stored settings. */
public final class ControlState {
    static final String KEY = "control";

    /** addedPartitionIds is always empty. A leader of release 0.5.0 cannot read a document without it. */
    private record Document(
            boolean policyEnabled, List<Integer> drainingPartitionIds, List<Integer> addedPartitionIds) {}

    public final StoredRecord record;

    /** The partitions that are drained by themselves. Only the catalog says which zones are draining. */
    private final SortedSet<Integer> drainingPartitionIds = new TreeSet<>();

    private final Supplier<Catalog> catalogSource;

    public boolean policyEnabled = true;

    /** catalogSource includes the changes that are accepted and not committed yet. */
    public ControlState(RecordStore store, Map<String, String> records, Supplier<Catalog> catalogSource) {
        this.catalogSource = catalogSource;
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            policyEnabled = stored.policyEnabled();

            drainingPartitionIds.addAll(stored.drainingPartitionIds());
        }
        record = new StoredRecord(store, KEY, this::createDocument);
    }

    /** Returns whether an operator has drained partition, or its zone. */
    public boolean isDraining(Member partition) {
        return drainingPartitionIds.contains(partition.index())
                || catalogSource.get().zones().isDraining(partition);
    }

    public Set<Integer> listDrainingPartitionIds() {
        return catalogSource.get().getMembers(Role.PARTITION).stream()
                .filter(this::isDraining)
                .map(Member::index)
                .collect(Collectors.toSet());
    }

    /** Call before each change of the catalog, so that an added partition does not inherit the drain of a removed one. */
    public void endDrainsOfRemovedPartitions() {
        Catalog catalog = catalogSource.get();
        if (catalog.isCommitted()
                && drainingPartitionIds.removeIf(id -> catalog.findMember(Role.PARTITION, id) == null)) {
            record.writeDocument();
        }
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
        return new Document(policyEnabled, List.copyOf(drainingPartitionIds), List.of());
    }
}
