package io.beacon.coordinator.loss;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.loss.JournalLosses.Acceptance;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.journal.HistoryGenerations;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The leader's record, in the catalog's log, of each journal group's last accepted loss. */
public final class LossAcceptances {
    private static final String KEY = "accepted-losses";
    /** Release 0.2.0 stored one timestamp for all groups. */
    private static final String LEGACY_KEY = "accepted-loss";

    /** A decrease of lastTimestampNanos must outlast old disks of group 0, or the acceptance would cover their loss too. */
    private static final String STORE_KEY = "narrowed-acceptances";

    private record Document(Map<Integer, Acceptance> acceptancesByGroup) {}

    private record LegacyDocument(long lastTimestampNanos) {}

    private final CoordinatorContext context;
    private final Map<Integer, Acceptance> acceptancesByGroup = new TreeMap<>();
    private final StoredRecord record;
    private final StoredRecord storeCopy;
    private final List<Environment.Cancellable> generationQueries = new ArrayList<>();

    public LossAcceptances(
            CoordinatorContext context, CatalogLog log, RecordStore store, Map<String, String> storeRecords) {
        this.context = context;
        record = new StoredRecord(log, KEY, () -> new Document(acceptancesByGroup));
        storeCopy = new StoredRecord(store, STORE_KEY, () -> new Document(acceptancesByGroup));
        Document stored = StoredRecord.parseRecord(log.getRecords(), KEY, Document.class);
        LegacyDocument legacy = StoredRecord.parseRecord(log.getRecords(), LEGACY_KEY, LegacyDocument.class);
        if (stored != null) {
            acceptancesByGroup.putAll(stored.acceptancesByGroup());
        } else if (legacy != null) {
            for (int group = 0; group < log.getCatalog().getJournalGroupCount(); group++) {
                acceptancesByGroup.put(group, new Acceptance(0, legacy.lastTimestampNanos()));
            }
        }
        Document copy = StoredRecord.parseRecord(storeRecords, STORE_KEY, Document.class);
        acceptancesByGroup.forEach((group, acceptance) -> {
            Acceptance copied =
                    copy == null ? acceptance : copy.acceptancesByGroup().getOrDefault(group, acceptance);
            boolean narrower = copied.generation() == acceptance.generation() && copied.supersedes(acceptance);
            context.losses.applyAcceptance(group, narrower ? copied : acceptance);
        });
    }

    /**
     * Stores and applies an acceptance of all reported losses, then runs onApplied. It first waits for the history generation of
     * each of their groups, and the result cancels that wait.
     */
    public Environment.Cancellable acceptLosses(Runnable onApplied) {
        Map<Integer, Long> timestampsByGroup = context.losses.computeLastLostTimestamps(context.clock.getEpochNanos());
        Map<Integer, Acceptance> created = new TreeMap<>();
        List<Environment.Cancellable> queries = new ArrayList<>();
        timestampsByGroup.forEach((group, lastTimestampNanos) ->
                queries.add(context.journalSource.apply(group).readHistoryGeneration(diskGeneration -> {
                    created.put(group, createAcceptance(group, diskGeneration, lastTimestampNanos));
                    if (created.size() == timestampsByGroup.size()) {
                        storeAcceptances(created, onApplied);
                    }
                })));
        return () -> queries.forEach(Environment.Cancellable::cancel);
    }

    /**
     * Gives a new history to a group of which a restored catalog knows no entry, by an acceptance that covers none. The lost
     * entries may have added and used it, and `journal restore` reaches only the groups in the cluster file. Returns whether
     * the group's takeovers may start.
     */
    public boolean requireNewHistory(int group) {
        if (!acceptancesByGroup.containsKey(group) && !context.losses.hasAcceptance(group)) {
            storeAcceptances(Map.of(group, createAcceptance(group, 0, Long.MIN_VALUE)), () -> {});
        }
        return context.losses.hasAcceptance(group);
    }

    /**
     * Gives every journal group a new history, because its disks may be as old as those of the catalog's log. No further
     * entry is accepted as lost. Each group's acceptance is stored once two of its replicas have answered.
     */
    public void startNewHistories() {
        for (int index = 0; index < context.view.getCatalog().getJournalGroupCount(); index++) {
            int group = index;
            generationQueries.add(context.journalSource.apply(group).readHistoryGeneration(diskGeneration -> {
                long lastTimestampNanos = context.losses.getAcceptance(group).lastTimestampNanos();
                storeAcceptances(Map.of(group, createAcceptance(group, diskGeneration, lastTimestampNanos)), () -> {});
            }));
        }
    }

    /** Call it at the end of the term. */
    public void cancelQueries() {
        generationQueries.forEach(Environment.Cancellable::cancel);
    }

    private Acceptance createAcceptance(int group, long diskGeneration, long lastTimestampNanos) {
        long previousGeneration = Math.max(
                acceptancesByGroup.getOrDefault(group, Acceptance.NONE).generation(),
                context.losses.getAcceptance(group).generation());
        return new Acceptance(
                HistoryGenerations.createGeneration(
                        Math.max(previousGeneration, diskGeneration), context.clock.getEpochNanos(), context.random),
                lastTimestampNanos);
    }

    private void storeAcceptances(Map<Integer, Acceptance> created, Runnable onApplied) {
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
                storeCopy.writeDocument();
            }
        }
    }
}
