package io.beacon.journal.recovery;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.journal.LogPosition;
import io.beacon.journal.archive.RepairPlan;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import java.util.ArrayList;
import java.util.List;

/** The entries that a learner lacks and that both peers hold in intact archives. It may vote before it has copied them. */
public final class SkippedHistory {
    private record Prefix(PairLog log, LogPosition end) {}

    private final List<Prefix> prefixes = new ArrayList<>();

    /** Adds the logs that are on both peers' pages. */
    void addPages(List<RecoveryPage> pages, ReplicaState state) {
        if (pages.stream().filter(RecoveryPage::archiveIntact).count() < JOURNAL_GROUP_SIZE - 1) {
            return;
        }
        pages.get(0).logs().forEach((pairId, first) -> {
            RecoveryPage.Summary second = pages.get(1).logs().get(pairId);
            if (second != null) {
                boolean firstIsShorter =
                        first.archivedEnd().sequence() < second.archivedEnd().sequence();
                LogPosition end = firstIsShorter ? first.archivedEnd() : second.archivedEnd();
                PairLog log = state.getLog(pairId);
                if (end.sequence() > log.getLastSequence()) {
                    prefixes.add(new Prefix(log, end));
                }
            }
        });
    }

    public long computeWeight() {
        return prefixes.stream()
                .mapToLong(prefix -> RepairPlan.computeWeight(
                        prefix.end().sequence() - prefix.log().getArchivedSequence()))
                .sum();
    }

    public void advanceLogs() {
        prefixes.forEach(
                prefix -> prefix.log().restoreArchivedPrefix(prefix.end().sequence(), List.of(prefix.end())));
        prefixes.clear();
    }
}
