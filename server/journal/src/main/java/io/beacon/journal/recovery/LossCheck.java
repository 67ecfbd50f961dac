package io.beacon.journal.recovery;

import io.beacon.cluster.LossReporter;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.EntryMark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reports the committed entries that a learner's group has lost. If its logs lack a witnessed entry, the replica stops until
 * an operator accepts the loss. If its peers have committed other entries than it has, it stops until its disk is replaced.
 */
public final class LossCheck {
    /** The highest sequences at which a peer's committed entry equals, and differs from, this replica's. */
    private static final class Comparison {
        private int remainingPeerCount;
        private long equalSequence;
        private long differentSequence;
    }

    private final ReplicaState state;
    private final KnownCommits commits;
    private final EntryLookup lookup;
    private final LossReporter reporter;
    private final Set<WitnessedEntry> lostEntries = new LinkedHashSet<>();

    /** The peers' witnessed entries that the adopted logs have lacked at least once. */
    private final Set<WitnessedEntry> missedEntries = new HashSet<>();

    /** The committed sequence at startup of the log that the witness names. */
    private final long loadedCommittedSequence;

    private @Nullable String conflictReason;

    /** state must be as it was loaded. */
    public LossCheck(ReplicaState state, KnownCommits commits, EntryLookup lookup, LossReporter reporter) {
        this.state = state;
        this.commits = commits;
        this.lookup = lookup;
        this.reporter = reporter;
        WitnessedEntry entry = commits.getOwnEntry();
        loadedCommittedSequence = entry == null || !state.hasLog(entry.pairId())
                ? 0
                : Math.min(entry.sequence(), state.getLog(entry.pairId()).getCommittedSequence());
    }

    boolean hasLostEntries() {
        return !lostEntries.isEmpty();
    }

    /** Returns null unless {@link #hasLostEntries}. */
    @Nullable
    String getLossReason() {
        return lostEntries.stream()
                .findFirst()
                .map(entry -> "its group lacks a committed entry that a witness has; see the runbook \"Lost entries\":"
                        + " pairId=" + entry.pairId() + ", sequence=" + entry.sequence())
                .orElse(null);
    }

    /** Returns null unless this disk holds a committed entry in whose place the peers have committed another. */
    public @Nullable String getConflictReason() {
        return conflictReason;
    }

    /**
     * Returns whether the logs lack a peer's witnessed entry for the first time. It may have committed after the other peer's answer, so
     * only answers that are requested from now on can show its loss.
     */
    boolean recordMissingEntries(List<WitnessedEntry> entries) {
        return missedEntries.addAll(entries.stream()
                .filter(entry -> !entry.equals(commits.getOwnEntry()) && !entry.hasPositionIn(state))
                .toList());
    }

    /** Call once the learner has adopted its peers' logs. onComplete does not run after a conflict. */
    void verifyWitnesses(List<WitnessedEntry> entries, List<Integer> peerIndexes, Runnable onComplete) {
        verifyEntries(new ArrayList<>(entries), peerIndexes, onComplete);
    }

    /**
     * Compares the log up to sequence, which is committed, with the peers'. One peer's other entry is no conflict if the second peer
     * has this replica's. onComplete does not run after a conflict.
     */
    void compareLog(PairLog log, long sequence, List<Integer> peerIndexes, Runnable onComplete) {
        lookup.readLocalEntry(log, sequence, lastEntry -> {
            if (lastEntry == null || peerIndexes.isEmpty()) {
                onComplete.run();
                return;
            }
            Comparison comparison = new Comparison();
            comparison.remainingPeerCount = peerIndexes.size();
            Runnable onPeerCompared = () -> {
                if (--comparison.remainingPeerCount > 0) {
                    return;
                }
                if (comparison.differentSequence > comparison.equalSequence) {
                    reportConflict(log.getPairId(), lastEntry);
                } else {
                    onComplete.run();
                }
            };
            peerIndexes.forEach(peerIndex -> comparePeerEntry(peerIndex, log, sequence, comparison, onPeerCompared));
        });
    }

    private void comparePeerEntry(
            int peerIndex, PairLog log, long sequence, Comparison comparison, Runnable onComplete) {
        lookup.readPeerEntry(peerIndex, log, sequence, peerEntry -> {
            if (peerEntry == null) {
                onComplete.run();
                return;
            }
            lookup.readLocalEntry(log, peerEntry.sequence(), localEntry -> {
                if (peerEntry.equals(localEntry)) {
                    comparison.equalSequence = Math.max(comparison.equalSequence, peerEntry.sequence());
                } else if (localEntry != null) {
                    comparison.differentSequence = Math.max(comparison.differentSequence, peerEntry.sequence());
                }
                onComplete.run();
            });
        });
    }

    private void verifyEntries(List<WitnessedEntry> entries, List<Integer> peerIndexes, Runnable onComplete) {
        if (entries.isEmpty()) {
            onComplete.run();
            return;
        }
        WitnessedEntry entry = entries.remove(0);
        PairLog log = state.getLog(entry.pairId());
        lookup.readLocalEntry(log, entry.sequence(), stored -> {
            Consumer<Boolean> finishEntry = held -> {
                if (held) {
                    commits.onEntryFound(entry);
                } else {
                    reportLoss(entry);
                }
                verifyEntries(entries, peerIndexes, onComplete);
            };
            boolean heldLocally = entry.getMark().equals(stored);
            Runnable decideEntry = stored == null && entry.hasPositionIn(state)
                    ? () -> findInPeers(entry, peerIndexes, finishEntry)
                    : () -> finishEntry.accept(heldLocally);
            if (entry.equals(commits.getOwnEntry())) {
                compareLog(log, heldLocally ? entry.sequence() : loadedCommittedSequence, peerIndexes, decideEntry);
            } else {
                decideEntry.run();
            }
        });
    }

    /** For an entry in a gap of the archive, or in a damaged file. If no peer can read it either, its position has to suffice. */
    private void findInPeers(WitnessedEntry entry, List<Integer> peerIndexes, Consumer<Boolean> onResult) {
        if (peerIndexes.isEmpty()) {
            onResult.accept(true);
            return;
        }
        lookup.readPeerEntry(peerIndexes.get(0), state.getLog(entry.pairId()), entry.sequence(), peerEntry -> {
            if (peerEntry != null && peerEntry.sequence() == entry.sequence()) {
                onResult.accept(peerEntry.equals(entry.getMark()));
            } else {
                findInPeers(entry, peerIndexes.subList(1, peerIndexes.size()), onResult);
            }
        });
    }

    private void reportLoss(WitnessedEntry entry) {
        if (lostEntries.add(entry)) {
            String description = entry.equals(commits.getOwnEntry())
                    ? "the record of the last commit"
                    : "a peer's record of the last commit";
            reporter.reportLoss(entry.pairId(), entry.getMark(), description, () -> {
                lostEntries.remove(entry);
                commits.onLossAccepted(entry);
            });
        }
    }

    private void reportConflict(int pairId, EntryMark entry) {
        conflictReason = "its peers have committed other entries than its disk holds; see the runbook \"Lost entries\":"
                + " pairId=" + pairId + ", sequence=" + entry.sequence();
        reporter.reportLoss(pairId, entry, "the journal disk", () -> {});
    }
}
