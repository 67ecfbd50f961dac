package io.beacon.coordinator.loss;

import com.fasterxml.jackson.annotation.JsonInclude;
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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The leader's record, in the catalog's log, of each journal group's last accepted loss. */
public final class LossAcceptances {
    private static final String KEY = "accepted-losses";
    /** Release 0.2.0 stored one timestamp for all groups. */
    private static final String LEGACY_KEY = "accepted-loss";

    /** A decrease of lastTimestampNanos must outlast old disks of group 0, or the acceptance would cover their loss too. */
    private static final String STORE_KEY = "narrowed-acceptances";

    /** @param pendingGroups need a new history before their next takeover, under whichever leader */
    private record Document(
            Map<Integer, Acceptance> acceptancesByGroup,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> pendingGroups) {
        Document {
            pendingGroups = Objects.requireNonNullElse(pendingGroups, Set.of());
        }
    }

    private record LegacyDocument(long lastTimestampNanos) {}

    private final CoordinatorContext context;
    private final Map<Integer, Acceptance> acceptancesByGroup = new TreeMap<>();
    private final StoredRecord record;
    private final StoredRecord storeCopy;
    private final Set<Integer> pendingGroups = new TreeSet<>();
    /** Has each of pendingGroups until its acceptance is committed. */
    private final Map<Integer, Environment.Cancellable> generationQueriesByGroup = new TreeMap<>();

    public LossAcceptances(
            CoordinatorContext context, CatalogLog log, RecordStore store, Map<String, String> storeRecords) {
        this.context = context;
        record = new StoredRecord(log, KEY, () -> new Document(acceptancesByGroup, pendingGroups));
        storeCopy = new StoredRecord(store, STORE_KEY, () -> new Document(acceptancesByGroup, Set.of()));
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
        if (stored != null) {
            stored.pendingGroups().stream().sorted().filter(this::isGroupListed).forEach(this::startNewHistory);
        }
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
            storeAcceptances(Map.of(group, createAcceptance(group, 0, Acceptance.RESTORE_TIMESTAMP_NANOS)), () -> {});
        }
        return context.losses.hasAcceptance(group);
    }

    /**
     * Gives every journal group a new history, because its disks may be as old as those of the catalog's log. No further
     * entry is accepted as lost. Each group's acceptance is stored once two of its replicas have answered, together with the
     * groups that have not answered yet.
     */
    public void startNewHistories() {
        IntStream.range(0, context.view.getCatalog().getJournalGroupCount()).forEach(this::startNewHistory);
    }

    /** Returns whether an owner in group would continue a history whose disks may be old. */
    public boolean isAwaitingNewHistory(int group) {
        return generationQueriesByGroup.containsKey(group);
    }

    /** Call it at the end of the term. */
    public void cancelQueries() {
        generationQueriesByGroup.values().forEach(Environment.Cancellable::cancel);
    }

    private boolean isGroupListed(int group) {
        return group < context.view.getCatalog().getJournalGroupCount();
    }

    private void startNewHistory(int group) {
        if (!pendingGroups.add(group)) {
            return;
        }
        generationQueriesByGroup.put(group, context.journalSource.apply(group).readHistoryGeneration(diskGeneration -> {
            long lastTimestampNanos = context.losses.hasAcceptedLoss(group)
                    ? context.losses.getAcceptance(group).lastTimestampNanos()
                    : Long.MIN_VALUE;
            pendingGroups.remove(group);
            storeAcceptances(Map.of(group, createAcceptance(group, diskGeneration, lastTimestampNanos)), () -> {
                if (!pendingGroups.contains(group)) {
                    generationQueriesByGroup.remove(group);
                }
            });
        }));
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

    /** Stores each acceptance whose lastTimestampNanos has decreased, and returns whether there was one. */
    public boolean updateRecord() {
        boolean narrowed = false;
        for (Map.Entry<Integer, Acceptance> stored : acceptancesByGroup.entrySet()) {
            Acceptance current = context.losses.getAcceptance(stored.getKey());
            if (current.supersedes(stored.getValue())) {
                stored.setValue(current);
                record.writeDocument();
                storeCopy.writeDocument();
                narrowed = true;
            }
        }
        return narrowed;
    }
}
