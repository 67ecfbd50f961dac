package io.beacon.journal.recovery;

import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed entries of a replica's group that are known outside its disk: from the witnesses, and from the coordinators. */
public final class KnownCommits {
    private record Report(long sequence, long receivedNanos) {}

    /** A coordinator repeats its report with each heartbeat, until an operator accepts the entry's loss. */
    private static final long REPORT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private final @Nullable CommitWitness witness;
    private final Map<Integer, Report> reportsByPairId = new TreeMap<>();
    private long loadedGeneration;

    public KnownCommits(Environment environment, @Nullable CommitWitness witness) {
        this.environment = environment;
        this.witness = witness;
    }

    /** A witness from before the loaded disk's last restore or accepted loss says nothing about the disk's history. */
    public void onDiskLoaded(JournalStorage storage, int replicaIndex) {
        loadedGeneration = storage.getState().getDiskGenerations().getGeneration(replicaIndex);
        discardObsoleteEntry(storage, () -> {});
    }

    /** An empty disk learns its group's generations from the peers, so call this again before the disk is marked complete. */
    void discardObsoleteEntry(JournalStorage storage, Runnable onComplete) {
        WitnessedEntry entry = getOwnEntry();
        if (entry != null && isObsolete(entry, storage.isIncomplete(), storage.getState())) {
            discardOwnEntry(onComplete);
        } else {
            onComplete.run();
        }
    }

    void discardOwnEntry(Runnable onComplete) {
        if (witness != null && getOwnEntry() != null) {
            witness.discardEntry(onComplete);
        } else {
            onComplete.run();
        }
    }

    public void onCoordinatorReport(int pairId, long sequence) {
        removeExpiredReports();
        reportsByPairId.merge(
                pairId,
                new Report(sequence, environment.getMonotonicNanos()),
                (known, added) -> added.sequence() >= known.sequence() ? added : known);
    }

    /** Returns the entry in this replica's witness, until the group has shown it or its loss is accepted. */
    @Nullable
    WitnessedEntry getOwnEntry() {
        return witness == null ? null : witness.getUnverifiedEntry();
    }

    /** Returns {@link #getOwnEntry} and those of the peers. */
    List<WitnessedEntry> listWitnessedEntries(JournalStorage storage, List<RecoveryPage> answers) {
        ReplicaState state = storage.getState();
        Stream<WitnessedEntry> ownEntries =
                Stream.ofNullable(getOwnEntry()).filter(entry -> !isObsolete(entry, storage.isIncomplete(), state));
        Stream<WitnessedEntry> peerEntries = answers.stream()
                .flatMap(answer -> Stream.ofNullable(answer.witnessedEntry())
                        .filter(entry -> !isObsolete(entry, answer.incomplete(), state)));
        return Stream.concat(ownEntries, peerEntries).distinct().toList();
    }

    /** Describes a known entry that storage lacks, or returns null. */
    @Nullable
    String findMissingEntry(JournalStorage storage, List<RecoveryPage> answers) {
        ReplicaState state = storage.getState();
        for (WitnessedEntry entry : listWitnessedEntries(storage, answers)) {
            if (!entry.hasPositionIn(state)) {
                return formatEntry(entry.pairId(), entry.sequence());
            }
        }
        removeExpiredReports();
        for (Map.Entry<Integer, Report> report : reportsByPairId.entrySet()) {
            int pairId = report.getKey();
            long sequence = report.getValue().sequence();
            if (!state.hasLog(pairId) || state.getLog(pairId).getLastSequence() < sequence) {
                return formatEntry(pairId, sequence);
            }
        }
        return null;
    }

    void onEntryFound(WitnessedEntry entry) {
        if (witness != null && entry.equals(getOwnEntry())) {
            witness.releaseEntry();
        }
    }

    void onLossAccepted(WitnessedEntry entry) {
        if (entry.equals(getOwnEntry())) {
            discardOwnEntry(() -> {});
        }
    }

    void recordNewestCommit(ReplicaState state) {
        if (witness != null) {
            witness.recordNewestCommit(state);
        }
    }

    /**
     * A replica whose history was discarded returns with an empty disk and its old witness. So the entry of an incomplete disk
     * counts only if it is known to belong to the newest generation in state.
     */
    private boolean isObsolete(WitnessedEntry entry, boolean diskIncomplete, ReplicaState state) {
        if (!diskIncomplete) {
            return entry.diskGeneration() < loadedGeneration;
        }
        long generation = entry.diskGeneration() == WitnessedEntry.UNKNOWN_GENERATION ? 0 : entry.diskGeneration();
        return generation < state.getDiskGenerations().getMaxGeneration();
    }

    private void removeExpiredReports() {
        long nowNanos = environment.getMonotonicNanos();
        reportsByPairId.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_VALIDITY_NANOS);
    }

    private static String formatEntry(int pairId, long sequence) {
        return "pairId=" + pairId + ", sequence=" + sequence;
    }
}
