package io.beacon.journal;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Everything that a replica persists: its incarnation vector and each pair's promise and log. */
final class ReplicaState {
    private final RecordQueue.ChunkPool pool;
    private final Int2ObjectHashMap<PairLog> logsByPairId = new Int2ObjectHashMap<>();
    private final List<PairLog> logs = new ArrayList<>();
    private final List<ChangedLogs> trackers = new ArrayList<>();
    private long incarnationVector;

    ReplicaState(int memoryChunkShift) {
        pool = new RecordQueue.ChunkPool(Records.ENTRY_LENGTH, memoryChunkShift);
    }

    /** Returns the pair's log, which is empty if the pair is new. */
    PairLog getLog(int pairId) {
        PairLog log = logsByPairId.get(pairId);
        if (log == null) {
            log = new PairLog(pairId, this, logs.size());
            logsByPairId.put(pairId, log);
            logs.add(log);
        }
        return log;
    }

    ChangedLogs startTracking() {
        ChangedLogs tracker = new ChangedLogs(logs);
        trackers.add(tracker);
        return tracker;
    }

    void stopTracking(ChangedLogs tracker) {
        trackers.remove(tracker);
    }

    void markChanged(int logIndex) {
        for (int index = 0; index < trackers.size(); index++) {
            trackers.get(index).addLog(logIndex);
        }
    }

    RecordQueue.ChunkPool getPool() {
        return pool;
    }

    List<PairLog> getLogs() {
        return logs;
    }

    long getIncarnationVector() {
        return incarnationVector;
    }

    void setIncarnationVector(long incarnationVector) {
        this.incarnationVector = incarnationVector;
    }

    /** Returns the archive file for a segment. The state must reflect exactly the records up to that segment's end. */
    ArchiveContent captureArchiveContent(long segmentId) {
        List<ArchiveContent.PairEntries> pairs = new ArrayList<>();
        for (PairLog log : logs) {
            pairs.add(log.assignCommittedEntries());
        }
        return new ArchiveContent(segmentId, pairs, StateRecords.encodeState(this));
    }

    /** Frees the memory of entries that are durable in an archive file. */
    void releaseArchivedEntries(ArchiveContent content) {
        for (ArchiveContent.PairEntries pair : content.pairs()) {
            RecordQueue entries = getLog(pair.pairId()).getMemoryEntries();
            entries.removeBefore(pair.lastSequence() + 1);
            if (entries.getRecordCount() == 0) {
                entries.reset(entries.getNextSequence()); // Otherwise each idle log would keep a chunk forever.
            }
        }
    }
}
