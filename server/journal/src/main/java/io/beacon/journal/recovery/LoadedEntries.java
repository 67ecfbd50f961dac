package io.beacon.journal.recovery;

import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the commits that a restart has forgotten, without a writer. The committed sequence is stored only with later entries,
 * so after a restart no replica may know that a log's last entries are committed.
 *
 * <p>An entry is committed if two voters hold it durably while their promise is for its own epoch: every later takeover needs a
 * promise from one of them, and then adopts it. This replica has held its loaded entries since before a peer's report, so that
 * peer would also regain them after a disk loss.
 */
final class LoadedEntries {
    private final ReplicaState state;

    /** The end at startup of each log whose last entry was not known to be committed. */
    private final Map<Integer, LogPosition> endsByPairId = new LinkedHashMap<>();

    private boolean announced;

    /** state must be as it was loaded, and therefore durable. */
    LoadedEntries(ReplicaState state) {
        this.state = state;
        for (PairLog log : state.listLogs(Integer.MIN_VALUE, Integer.MAX_VALUE)) {
            if (log.getCommittedSequence() < log.getLastSequence()) {
                endsByPairId.put(log.getPairId(), log.getEnd());
            }
        }
    }

    /** Called once this replica votes. Its earlier comparisons reported none of these entries. */
    void announceLogs() {
        if (!announced) {
            announced = true;
            endsByPairId.keySet().forEach(pairId -> state.getLog(pairId).markChanged());
        }
    }

    /** peerEnd is the durable end of a voter's log, in the epoch that it has promised. This replica must vote too. */
    void commitSharedEntries(PairLog log, LogPosition peerEnd) {
        LogPosition end = endsByPairId.get(log.getPairId());
        if (end != null
                && end.epoch() == peerEnd.epoch()
                && end.epoch() == log.getPromise().epoch()) {
            long sequence = Math.min(end.sequence(), peerEnd.sequence());
            if (log.holdsEntry(sequence, end.epoch())) {
                log.advanceCommit(sequence);
            }
        }
    }
}
