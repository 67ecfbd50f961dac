package io.beacon.journal.storage;

import io.beacon.journal.archive.ArchiveContent;
import io.beacon.journal.archive.IndexBuilder;
import io.beacon.journal.archive.IndexPage;
import io.beacon.journal.archive.IndexRow;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Everything that a replica persists: its incarnation vector, the disk generations and each pair's promise and log. */
public final class ReplicaState {
    private static final int SMALL_CHUNK_SHIFT = 3;
    private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RecordQueue.ChunkPool pool;
    private final RecordQueue.ChunkPool smallPool;
    private final int chunkEntryCount;
    private final IndexBuilder indexBuilder = new IndexBuilder();
    private final Int2ObjectHashMap<PairLog> logsByPairId = new Int2ObjectHashMap<>();
    private final List<PairLog> logs = new ArrayList<>();
    private final List<ChangedLogs> trackers = new ArrayList<>();
    private final IntArrayList sortedPairIds = new IntArrayList();
    private final ChangedLogs unarchivedChanges = startTracking();
    private @Nullable PairLog lastCommittedPair;
    private long memoryEntryCount;
    private long logsFingerprint;
    private long incarnationVector;
    private DiskGenerations diskGenerations = DiskGenerations.INITIAL;

    public ReplicaState(int memoryChunkShift) {
        pool = new RecordQueue.ChunkPool(Records.ENTRY_LENGTH, memoryChunkShift);
        smallPool = new RecordQueue.ChunkPool(pool, Math.min(SMALL_CHUNK_SHIFT, memoryChunkShift));
        chunkEntryCount = 1 << memoryChunkShift;
    }

    /** Returns the pair's log, which is empty if the pair is new. */
    public PairLog getLog(int pairId) {
        PairLog log = logsByPairId.get(pairId);
        if (log == null) {
            log = new PairLog(pairId, this, logs.size());
            logsByPairId.put(pairId, log);
            logs.add(log);
            sortedPairIds.addInt(-Collections.binarySearch(sortedPairIds, pairId) - 1, pairId);
        }
        return log;
    }

    public boolean hasLog(int pairId) {
        return logsByPairId.containsKey(pairId);
    }

    /** Returns up to maxCount logs from firstPairId on, in ascending order. */
    public List<PairLog> listLogs(int firstPairId, int maxCount) {
        int position = Collections.binarySearch(sortedPairIds, firstPairId);
        return IntStream.range(position >= 0 ? position : -position - 1, sortedPairIds.size())
                .limit(maxCount)
                .mapToObj(index -> getLog(sortedPairIds.getInt(index)))
                .toList();
    }

    /** Creates the logs of an archive file's index, which the next file continues. */
    public void restoreLogs(List<IndexPage> pages) {
        indexBuilder.setPreviousPages(pages);
        for (IndexPage page : pages) {
            for (IndexRow row : page.decodeRows()) {
                PairLog log = getLog(row.pairId());
                log.restoreArchivedPrefix(row.lastSequence(), row.epochStarts());
                log.setPromise(row.promise());
            }
        }
        unarchivedChanges.removeLogs(Integer.MAX_VALUE);
    }

    public ChangedLogs startTracking() {
        ChangedLogs tracker = new ChangedLogs(logs);
        trackers.add(tracker);
        return tracker;
    }

    public void stopTracking(ChangedLogs tracker) {
        trackers.remove(tracker);
    }

    void markChanged(int logIndex) {
        for (int index = 0; index < trackers.size(); index++) {
            trackers.get(index).addLog(logIndex);
        }
    }

    public RecordQueue.ChunkPool getPool() {
        return pool;
    }

    /** addedCount is negative for entries that leave memory. */
    void addMemoryEntryCount(long addedCount) {
        memoryEntryCount += addedCount;
    }

    /** Returns what the chunks in use take beyond their entries. The free small chunks count, because they are no use to a long log. */
    long getChunkOverheadBytes() {
        return (pool.getUsedRecordCount() - memoryEntryCount) * Records.ENTRY_LENGTH;
    }

    /** Makes the free small chunks available to every log, if they take more than maxFreeBytes. */
    void trimSmallPool(long maxFreeBytes) {
        if (smallPool.getFreeRecordCount() * Records.ENTRY_LENGTH > maxFreeBytes) {
            smallPool.returnUnusedMemory();
        }
    }

    int getChunkEntryCount() {
        return chunkEntryCount;
    }

    /** Returns the pool for logs with few entries in memory. */
    public RecordQueue.ChunkPool getSmallPool() {
        return smallPool;
    }

    /** Returns how many logs the next archive file would list as changed. */
    int countChangedLogs() {
        return unarchivedChanges.getLogCount();
    }

    public int getLogCount() {
        return logs.size();
    }

    /** Returns a hash of what replies depend on: the vector, the generations, and every promise and log. Commits are not part of it. */
    public long getFingerprint() {
        return hashValues(
                hashValues(diskGenerations.first(), diskGenerations.second(), diskGenerations.third()),
                incarnationVector,
                logsFingerprint);
    }

    void addToFingerprint(long difference) {
        logsFingerprint += difference;
    }

    static long hashValues(long first, long second, long third) {
        return mixBits(mixBits(mixBits(first) + second) + third);
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> Integer.SIZE)) * GOLDEN_RATIO_MULTIPLIER;
        mixed = (mixed ^ (mixed >>> Integer.SIZE)) * GOLDEN_RATIO_MULTIPLIER;
        return mixed ^ (mixed >>> Integer.SIZE);
    }

    public boolean hasEntries() {
        return logs.stream().anyMatch(log -> log.getLastSequence() > 0);
    }

    public DiskGenerations getDiskGenerations() {
        return diskGenerations;
    }

    void setDiskGenerations(DiskGenerations diskGenerations) {
        this.diskGenerations = diskGenerations;
    }

    public long getIncarnationVector() {
        return incarnationVector;
    }

    void setIncarnationVector(long incarnationVector) {
        this.incarnationVector = incarnationVector;
    }

    /** Returns the archive file for a segment. The state must reflect exactly the records up to that segment's end. */
    public ArchiveContent captureArchiveContent(long segmentId) {
        List<PairLog> changedLogs = unarchivedChanges.removeLogs(Integer.MAX_VALUE);
        changedLogs.sort(Comparator.comparingInt(PairLog::getPairId));
        return new ArchiveContent(
                segmentId,
                changedLogs.stream().map(PairLog::assignCommittedEntries).toList(),
                StateRecords.encodeState(incarnationVector, diskGenerations, changedLogs),
                indexBuilder);
    }

    /** Frees the memory of entries that are durable in an archive file. */
    public void releaseArchivedEntries(ArchiveContent content) {
        for (ArchiveContent.PairEntries pair : content.pairs()) {
            getLog(pair.row().pairId())
                    .releaseEntries(pair.row().lastSequence(), pair.row().epochStarts());
        }
    }

    void onCommitted(PairLog log) {
        if (log.getPairId() < JournalClient.CATALOG_LOG_ID) {
            lastCommittedPair = log;
        }
    }

    /** Returns the log of the pair that committed last, or null if none has since the previous call. */
    public @Nullable PairLog pollLastCommittedPair() {
        PairLog log = lastCommittedPair;
        lastCommittedPair = null;
        return log;
    }
}
