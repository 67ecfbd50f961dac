package io.beacon.coordinator.loss;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.loss.JournalLosses.Acceptance;
import io.beacon.coordinator.store.StoredRecord;
import java.util.Map;
import java.util.TreeMap;

/** The leader's record, in the catalog's log, of each journal group's last accepted loss. */
public final class LossAcceptances {
    private static final String KEY = "accepted-losses";
    /** Release 0.2.0 stored one timestamp for all groups. */
    private static final String LEGACY_KEY = "accepted-loss";

    private record Document(Map<Integer, Acceptance> acceptancesByGroup) {}

    private record LegacyDocument(long lastTimestampNanos) {}

    private final CoordinatorContext context;
    private final Map<Integer, Acceptance> acceptancesByGroup = new TreeMap<>();
    private final StoredRecord record;

    public LossAcceptances(CoordinatorContext context, CatalogLog log) {
        this.context = context;
        record = new StoredRecord(log, KEY, () -> new Document(acceptancesByGroup));
        Document stored = StoredRecord.parseRecord(log.getRecords(), KEY, Document.class);
        LegacyDocument legacy = StoredRecord.parseRecord(log.getRecords(), LEGACY_KEY, LegacyDocument.class);
        if (stored != null) {
            acceptancesByGroup.putAll(stored.acceptancesByGroup());
        } else if (legacy != null) {
            for (int group = 0; group < log.getCatalog().getJournalGroupCount(); group++) {
                acceptancesByGroup.put(group, new Acceptance(0, legacy.lastTimestampNanos()));
            }
        }
        acceptancesByGroup.forEach(context.losses::applyAcceptance);
    }

    /** Stores and applies an acceptance of all reported losses, then runs onApplied. */
    public void acceptLosses(Runnable onApplied) {
        Map<Integer, Acceptance> created = context.losses.createAcceptances(context.clock.getEpochNanos());
        acceptancesByGroup.putAll(created);
        record.writeDocument(() -> {
            created.forEach(context.losses::applyAcceptance);
            onApplied.run();
        });
    }

    /** Stores each acceptance whose lastTimestampNanos has decreased. */
    public void updateRecord() {
        for (Map.Entry<Integer, Acceptance> stored : acceptancesByGroup.entrySet()) {
            Acceptance current = context.losses.getAcceptance(stored.getKey());
            if (current.supersedes(stored.getValue())) {
                stored.setValue(current);
                record.writeDocument();
            }
        }
    }
}
