package io.beacon.journal.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The logs of a {@link ReplicaState} that have changed since one consumer last removed them. At first, all have. */
public final class ChangedLogs {
    private final List<PairLog> logs;
    private final BitSet changedIndexes = new BitSet();
    private int nextIndex;
    private int logCount;

    ChangedLogs(List<PairLog> logs) {
        this.logs = logs;
        changedIndexes.set(0, logs.size());
        logCount = logs.size();
    }

    void addLog(int logIndex) {
        logCount += changedIndexes.get(logIndex) ? 0 : 1;
        changedIndexes.set(logIndex);
    }

    int getLogCount() {
        return logCount;
    }

    /** Removes up to maxCount logs in round-robin order, so that busy logs cannot starve the others. */
    public List<PairLog> removeLogs(int maxCount) {
        List<PairLog> removed = new ArrayList<>();
        while (removed.size() < maxCount && logCount > 0) {
            int index = changedIndexes.nextSetBit(nextIndex);
            nextIndex = index + 1;
            if (index >= 0) {
                changedIndexes.clear(index);
                logCount--;
                removed.add(logs.get(index));
            }
        }
        return removed;
    }
}
