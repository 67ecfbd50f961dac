package io.beacon.coordinator.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.journal.HistoryGenerations;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Detects that the catalog's log may have lost committed entries: after a restore, an accepted loss or an exchange of disks in its
 * journal group. All three count as a restore.
 */
final class RestoreDetector {
    private static final String KEY = "lost-keys";

    /**
     * @param generation that of the group's disks when the catalog last recorded a restore
     * @param unreportedGroups the journal groups whose copies of the catalog the log has not included since then
     */
    private record Document(
            long generation,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> unreportedGroups) {
        Document {
            unreportedGroups = Objects.requireNonNullElse(unreportedGroups, List.of());
        }
    }

    private final CoordinatorContext context;
    private final CatalogLog log;
    private final StoredRecord record;
    private Document document;

    RestoreDetector(CoordinatorContext context, CatalogLog log) {
        this.context = context;
        this.log = log;
        document = Objects.requireNonNullElse(
                StoredRecord.parseRecord(log.getRecords(), KEY, Document.class), new Document(0, List.of()));
        record = new StoredRecord(log, KEY, () -> document);
    }

    boolean hasUnrecordedRestore() {
        return Math.max(log.getDiskGeneration(), getAcceptanceGeneration()) > getRecordedGeneration();
    }

    /** Release 0.4.0 recorded an accepted loss with the acceptance's generation, which covers the one that the disks derive. */
    long getRecordedGeneration() {
        boolean derived = document.generation() == getAcceptanceGeneration()
                && HistoryGenerations.isDerivedGeneration(log.getDiskGeneration(), document.generation());
        return derived ? log.getDiskGeneration() : document.generation();
    }

    boolean hasRecordedRestore() {
        return log.getRecords().containsKey(KEY);
    }

    /** Returns whether the disks have not applied an accepted loss yet, so that the new history has no generation to record. */
    boolean isAwaitingGeneration() {
        return getAcceptanceGeneration() > Math.max(log.getDiskGeneration(), document.generation());
    }

    /**
     * Returns whether one of copies continues the log without a recorded restore between them. Nothing else reveals old disks
     * that were copied without {@code journal restore}.
     */
    boolean isLogBehind(List<Catalog> copies) {
        Catalog stored = log.getCatalog();
        return copies.stream()
                .anyMatch(copy -> copy.descendsFrom(stored)
                        && !copy.keys().secretFingerprint().isEmpty() // Release 0.1.0 had no log.
                        && copy.keys().getKeyGeneration(Integer.MAX_VALUE)
                                == stored.keys().getKeyGeneration(Integer.MAX_VALUE));
    }

    /**
     * Suspends logins, and continues above the identifiers that lost entries may have assigned. It denies those of sessions, because a
     * key is valid without its registry entry.
     */
    Catalog applyRestore(Catalog catalog) {
        KeyState keys = catalog.keys();
        long epochNanos = context.clock.getEpochNanos();
        int first = Math.max(log.getKeys().getSessionIdLimit(), keys.sessionIdLimit());
        int base = Math.max(first, KeyRegistry.computeClockSessionId(epochNanos));
        int limit = Math.min(base + KeyRegistry.MAX_KEY_COUNT, KeyRegistry.MAX_ID + 1);
        long keyGeneration = Math.max(keys.getKeyGeneration(first) + 1, TimeUnit.NANOSECONDS.toSeconds(epochNanos));
        long restoreId = context.keyNonceSource.nextLong(1, Long.MAX_VALUE);
        LostRange range = new LostRange(new SessionIdRange(first, limit), keyGeneration, restoreId);
        return catalog.withKeys(keys.withLostRange(range).withLoginsSuspended(true))
                .skipLostPairIds();
    }

    /** Call it after appending the result of {@link #applyRestore}, so that the record cannot commit without that. */
    void recordRestore() {
        document = new Document(
                Math.max(document.generation(), log.getDiskGeneration()),
                IntStream.range(CatalogLog.JOURNAL_GROUP + 1, log.getCatalog().getJournalGroupCount())
                        .boxed()
                        .toList());
        record.writeDocument();
    }

    /** Returns the groups that may hold the logs or orders of identifiers that the catalog's log would assign next. */
    List<Integer> getUnreportedGroups() {
        return document.unreportedGroups();
    }

    /** Returns catalog with the current {@link KeyState#groupsUnreported}. restored is whether {@link #recordRestore} follows. */
    Catalog markUnreportedGroups(Catalog catalog, boolean restored) {
        boolean unreported = restored
                ? catalog.getJournalGroupCount() > 1
                : !getUnreportedGroups().isEmpty();
        return catalog.withKeys(catalog.keys().withGroupsUnreported(unreported));
    }

    /** Call it in each round. Returns true once, when the last group has reported. */
    boolean pollGroupReports() {
        if (document.unreportedGroups().stream().noneMatch(this::hasGroupReported)) {
            return false;
        }
        document = new Document(
                document.generation(),
                document.unreportedGroups().stream()
                        .filter(group -> !hasGroupReported(group))
                        .toList());
        record.writeDocument();
        return document.unreportedGroups().isEmpty();
    }

    /** A replica accepts the log's catalog only once that includes its own copy. */
    private boolean hasGroupReported(int group) {
        return group >= log.getCatalog().getJournalGroupCount()
                || context.view.nodes.stream()
                                .filter(node -> node.member.role() == Role.JOURNAL
                                        && node.member.index() / Catalog.JOURNAL_GROUP_SIZE == group
                                        && node.catalogVersion
                                                == log.getCatalog().version())
                                .count()
                        > Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    private long getAcceptanceGeneration() {
        return context.losses.getAcceptance(CatalogLog.JOURNAL_GROUP).generation();
    }
}
