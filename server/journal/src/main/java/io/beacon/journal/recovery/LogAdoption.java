package io.beacon.journal.recovery;

import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Stores the highest promise of a page's answers for each log, and copies the best log from a peer. */
final class LogAdoption {
    private final JournalStorage storage;
    private final CatchUp catchUp;
    private final Set<Integer> copyingPairIds = new LinkedHashSet<>();
    private long selectionCount;

    LogAdoption(JournalStorage storage, CatchUp catchUp) {
        this.storage = storage;
        this.catchUp = catchUp;
    }

    int getCopyCount() {
        return copyingPairIds.size();
    }

    /** Returns the log of each running copy in turn, of which there must be one. */
    PairLog selectCopiedLog() {
        int pairId = copyingPairIds.stream()
                .skip(selectionCount++ % copyingPairIds.size())
                .findFirst()
                .orElseThrow();
        return storage.getState().getLog(pairId);
    }

    /** Replaces the running copies. onCopied runs now and after each log, so it checks {@link #getCopyCount}. */
    void adoptAnswers(List<RecoveryPage> answers, int lastPairId, Runnable onCopied) {
        Map<Integer, LogPosition> bestEnds = new LinkedHashMap<>();
        for (RecoveryPage answer : answers) {
            answer.logs().headMap(lastPairId, true).forEach((pairId, summary) -> {
                PairLog log = storage.getState().getLog(pairId);
                Promise merged = log.getPromise().mergePromise(summary.promise());
                if (!merged.equals(log.getPromise())) {
                    storage.storePromise(log, merged);
                }
                if (summary.end().isAfter(bestEnds.getOrDefault(pairId, log.getEnd()))) {
                    bestEnds.put(pairId, summary.end());
                }
            });
        }
        copyingPairIds.removeAll(bestEnds.keySet());
        cancelCopies();
        copyingPairIds.addAll(bestEnds.keySet());
        bestEnds.forEach((pairId, end) -> catchUp.copyLog(storage.getState().getLog(pairId), end, () -> {
            copyingPairIds.remove(pairId);
            onCopied.run();
        }));
        onCopied.run();
    }

    void cancelCopies() {
        copyingPairIds.forEach(catchUp::cancelCopy);
        copyingPairIds.clear();
    }
}
