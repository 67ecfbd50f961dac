package io.beacon.coordinator.loss;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.loss.JournalLosses.LogEntry;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RecordStore;
import io.beacon.runtime.RunClock;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The leader's record, in the store, of each journal group's newest reported entry. Old disks lack that entry, so a starting cluster
 * looks it up before any takeover appends to the group. The catalog's log has one entry of each other group, which shows after a
 * restore that a group was left out.
 */
public final class NewestEntries {
    private static final String KEY = "newest-entries";
    private static final String KNOWN_KEY = "known-entries";
    private static final long WRITE_INTERVAL_MILLIS = 1_000;

    private record Document(Map<Integer, LogEntry> entriesByGroup) {}

    private static final class Verification {
        private Environment.Cancellable operation = () -> {};
        private boolean complete;
        private long reachableSinceNanos;
    }

    private final CoordinatorContext context;
    private final StoredRecord record;
    private final Map<Integer, LogEntry> entriesByGroup = new TreeMap<>();
    private final StoredRecord knownRecord;
    private final Map<Integer, LogEntry> knownEntriesByGroup = new TreeMap<>();
    private final Map<Integer, Verification> verificationsByGroup = new TreeMap<>();
    private boolean changed;
    private long writeNanos = RunClock.NEVER;

    public NewestEntries(CoordinatorContext context, CatalogLog log, RecordStore store, Map<String, String> records) {
        this.context = context;
        record = new StoredRecord(store, KEY, () -> new Document(entriesByGroup));
        knownRecord = new StoredRecord(log, KNOWN_KEY, () -> new Document(knownEntriesByGroup));
        Document known = StoredRecord.parseRecord(log.getRecords(), KNOWN_KEY, Document.class);
        if (known != null) {
            knownEntriesByGroup.putAll(known.entriesByGroup());
        } else if (!log.getCatalog().hasClusterId() && log.getDiskGeneration() > 0) {
            // A backup of release 0.2.0 has no such record, but a group's first pair has had an owner.
            log.getCatalog().pairs().stream()
                    .filter(pair -> pair.journalGroup() != CatalogLog.JOURNAL_GROUP)
                    .forEach(pair -> knownEntriesByGroup.putIfAbsent(
                            pair.journalGroup(), new LogEntry(pair.pairId(), EntryMark.ANY_FIRST)));
            knownRecord.writeDocument();
        }
        entriesByGroup.putAll(knownEntriesByGroup);
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            entriesByGroup.putAll(stored.entriesByGroup());
        }
        for (LogEntry newest : entriesByGroup.values()) {
            context.losses.recordCommittedEntry(
                    newest.logId(), newest.entry().sequence(), newest.entry().timestampNanos());
        }
    }

    /**
     * Returns whether the pair's first takeover has to wait for the lookup, which the first call starts. If only the partitions
     * reach the group, each takeover checks its own log instead.
     */
    public boolean isAwaitingVerification(PairView pair) {
        if (pair.lastOwner != null) {
            return false;
        }
        int group = pair.definition.journalGroup();
        Verification verification = verificationsByGroup.computeIfAbsent(group, this::startVerification);
        if (verification.complete) {
            return false;
        }
        if (!context.failures.hasPossibleOwner(pair)) {
            verification.reachableSinceNanos = context.clock.getNanos();
        }
        return !context.clock.hasElapsed(verification.reachableSinceNanos, context.settings.takeoverTimeoutMillis());
    }

    /** Returns whether the catalog's log or the store has an entry of group, or a node has reported one. */
    public boolean hasEntry(int group) {
        updateEntries();
        return entriesByGroup.containsKey(group);
    }

    public void updateRecord() {
        updateEntries();
        entriesByGroup.forEach((group, entry) -> {
            if (group != CatalogLog.JOURNAL_GROUP && knownEntriesByGroup.putIfAbsent(group, entry) == null) {
                knownRecord.writeDocument();
            }
        });
        if (changed && context.clock.hasElapsed(writeNanos, WRITE_INTERVAL_MILLIS)) {
            changed = false;
            writeNanos = context.clock.getNanos();
            record.writeDocument();
        }
    }

    /** Call before each round of takeovers, because an acceptance may cover fewer timestamps afterwards. */
    public void removeAcceptedEntries() {
        changed |= entriesByGroup.values().removeIf(context.losses::isAccepted);
        if (knownEntriesByGroup.values().removeIf(context.losses::isAccepted)) {
            knownRecord.writeDocument();
        }
    }

    /** Lets a running owner detect that its group's disks were exchanged, even if its own log has lost nothing. */
    public void sendRequiredEntries(IntToLongFunction maxGenerationByGroup) {
        for (LogEntry entry : context.losses.listNewestGroupEntries()) {
            long maxGeneration = maxGenerationByGroup.applyAsLong(context.losses.getGroup(entry.logId()));
            context.view.partitions.forEach(
                    partition -> context.instructions.sendRequiredEntry(partition, entry, maxGeneration));
        }
    }

    public void cancelVerifications() {
        verificationsByGroup.values().forEach(verification -> verification.operation.cancel());
    }

    private Verification startVerification(int group) {
        updateEntries();
        LogEntry newest = entriesByGroup.get(group);
        Verification verification = new Verification();
        verification.reachableSinceNanos = context.clock.getNanos();
        verification.complete = newest == null;
        if (newest != null) {
            verification.operation = context.journalSource
                    .apply(group)
                    .verifyEntry(newest.logId(), newest.entry(), found -> {
                        verification.complete = true;
                        if (!found) {
                            context.losses.recordEvidence(
                                    newest, "the newest entry known to " + context.member.getName());
                        }
                    });
        }
        return verification;
    }

    /** Only the entries of different logs have no other order than their timestamps. */
    private static boolean isNewer(LogEntry first, LogEntry second) {
        return (first.logId() == second.logId() && !second.entry().equals(EntryMark.ANY_FIRST))
                ? first.entry().sequence() > second.entry().sequence()
                : first.entry().timestampNanos() > second.entry().timestampNanos();
    }

    private void updateEntries() {
        for (LogEntry reported : context.losses.listNewestGroupEntries()) {
            int group = context.losses.getGroup(reported.logId());
            LogEntry newest = entriesByGroup.get(group);
            if (reported.entry().sequence() > 0 && (newest == null || isNewer(reported, newest))) {
                entriesByGroup.put(group, reported);
                changed = true;
            }
        }
    }
}
