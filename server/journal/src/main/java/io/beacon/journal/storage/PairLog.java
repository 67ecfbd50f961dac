package io.beacon.journal.storage;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.ClockOffset;
import io.beacon.journal.LogPosition;
import io.beacon.journal.archive.ArchiveContent;
import io.beacon.journal.archive.IndexRow;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Connection;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One pair's state on one replica, including changes that are not yet durable. The entries that are not in the archive
 * are in memory.
 */
public final class PairLog {
    /** Committed entries cannot conflict, so their epochs only help a peer that does not know of the commit. */
    private static final int RETAINED_EPOCH_COUNT = 2;

    private final int pairId;
    private final ReplicaState state;
    private final int index;

    private final EpochHistory epochHistory = new EpochHistory();
    private Promise promise = Promise.NONE;
    private long committedSequence;
    private long lastSequence;
    private long fingerprint;
    private long archivedEpoch = Epochs.NONE;

    /** Null while every entry is archived. */
    private @Nullable MemoryEntries entries;

    private @Nullable Connection writerConnection;
    private @Nullable Runnable changeListener;
    /** The last entry that was assigned to an archive file, which may still be unwritten. */
    private long assignedSequence;

    private long minClockOffsetNanos = ClockOffset.UNKNOWN_NANOS;
    private long maxClockOffsetNanos;

    /** index is the log's position in the state's list. */
    PairLog(int pairId, ReplicaState state, int index) {
        this.pairId = pairId;
        this.state = state;
        this.index = index;
    }

    public int getPairId() {
        return pairId;
    }

    public Promise getPromise() {
        return promise;
    }

    void setPromise(Promise promise) {
        this.promise = promise;
        markChanged();
        updateFingerprint();
    }

    /** Includes this log in the next comparison with each peer, and notifies the change listener. */
    public void markChanged() {
        state.markChanged(index);
        if (changeListener != null) {
            changeListener.run();
        }
    }

    /** The listener runs during each change, so it must not read the log. */
    public void setChangeListener(@Nullable Runnable listener) {
        changeListener = listener;
    }

    /** Sets where to tell the writer that it is fenced, and returns the previous connection. */
    public @Nullable Connection replaceWriterConnection(Connection connection) {
        Connection previous = writerConnection;
        writerConnection = connection;
        return previous;
    }

    public @Nullable Connection getWriterConnection() {
        return writerConnection;
    }

    /** Returns the clock of the timestamps at the log's end, less this process's monotonic clock. It is not stored. */
    public ClockOffset getClockOffset() {
        return minClockOffsetNanos == ClockOffset.UNKNOWN_NANOS
                ? ClockOffset.UNKNOWN
                : new ClockOffset(minClockOffsetNanos, maxClockOffsetNanos);
    }

    /** The bounds are valid until the log changes by more than an appended EPOCH_START, because any other entry may step the clock. */
    public void setClockOffset(long minNanos, long maxNanos) {
        minClockOffsetNanos = minNanos;
        maxClockOffsetNanos = maxNanos;
    }

    public EpochHistory getEpochHistory() {
        return epochHistory;
    }

    /** Returns the entries after {@link #getArchivedSequence}, of which there must be some. */
    public RecordQueue getMemoryEntries() {
        return Objects.requireNonNull(entries).getQueue();
    }

    /** Returns the last entry that is in an archive file or a gap. */
    public long getArchivedSequence() {
        return entries == null ? lastSequence : entries.getQueue().getFirstSequence() - 1;
    }

    public long getArchivedEpoch() {
        return archivedEpoch;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public long getLastEpoch() {
        return epochHistory.getEpoch(getLastSequence());
    }

    public LogPosition getEnd() {
        return new LogPosition(getLastSequence(), getLastEpoch());
    }

    public long getCommittedSequence() {
        return committedSequence;
    }

    /** The predecessor check. An entry whose epoch is forgotten is committed, so every admitted writer has it too. */
    public boolean holdsEntry(long sequence, long epoch) {
        long firstKnownSequence = epochHistory.getFirstSequence();
        return sequence < firstKnownSequence
                ? epoch <= epochHistory.getEpoch(firstKnownSequence)
                : sequence <= lastSequence && epochHistory.getEpoch(sequence) == epoch;
    }

    /** The caller has established that this log's entry at sequence is the committed one. */
    public void advanceCommit(long sequence) {
        if (sequence > committedSequence) {
            committedSequence = sequence;
            markChanged();
            state.onCommitted(this);
        }
    }

    /** Returns how many leading entries of a batch this log already holds. It must hold the predecessor. */
    int countDuplicates(long previousSequence, DirectBuffer source, int offset, int entryCount) {
        long comparableSequence = Math.min(epochHistory.getFirstSequence(), committedSequence);
        int forgottenCount = (int) Math.max(0, Math.min(comparableSequence - previousSequence, entryCount));
        long epoch = epochHistory.getEpoch(previousSequence + forgottenCount);
        for (int index = forgottenCount; index < entryCount; index++) {
            epoch = EpochHistory.getEntryEpoch(source, offset + index * ENTRY_LENGTH, epoch);
            if (!holdsEntry(previousSequence + 1 + index, epoch)) {
                return index;
            }
        }
        return entryCount;
    }

    /** Replaces the entries from firstSequence on. */
    public void replaceSuffix(long firstSequence, DirectBuffer source, int offset, int entryCount) {
        if (firstSequence <= committedSequence || firstSequence > lastSequence + 1) {
            throw new IllegalStateException("write would replace a committed entry or leave a gap: pairId=" + pairId
                    + ", firstSequence=" + firstSequence + ", committedSequence=" + committedSequence
                    + ", lastSequence=" + getLastSequence());
        }
        if (firstSequence <= lastSequence || entryCount > 1 || !EpochHistory.isEpochStart(source, offset)) {
            minClockOffsetNanos = ClockOffset.UNKNOWN_NANOS;
        }
        if (entries == null) {
            entries = new MemoryEntries(state, firstSequence);
        }
        entries.replaceSuffix(firstSequence, source, offset, entryCount);
        lastSequence = firstSequence + entryCount - 1;
        markChanged();
        epochHistory.removeFrom(firstSequence);
        epochHistory.scanEntries(firstSequence, source, offset, entryCount);
        updateFingerprint();
    }

    /** Replaces the log with one whose entries end at sequence and are all in the archive, or in a gap of it. */
    public void restoreArchivedPrefix(long sequence, List<LogPosition> epochStarts) {
        releaseEntries(lastSequence, epochStarts);
        epochHistory.removeFrom(0);
        epochStarts.forEach(start -> epochHistory.addEpoch(start.sequence(), start.epoch()));
        markChanged();
        lastSequence = sequence;
        committedSequence = sequence;
        assignedSequence = sequence;
        minClockOffsetNanos = ClockOffset.UNKNOWN_NANOS;
        updateFingerprint();
    }

    /** The last entry identifies the whole log. A log that was only read has the fingerprint 0, whether or not it is stored. */
    private void updateFingerprint() {
        long previous = fingerprint;
        fingerprint = lastSequence == 0 && promise.equals(Promise.NONE)
                ? 0
                : ReplicaState.hashValues(
                        ReplicaState.hashValues(pairId, promise.epoch(), promise.ownerId()),
                        lastSequence,
                        getLastEpoch());
        state.addToFingerprint(fingerprint - previous);
    }

    /** Assigns the entries that were committed since the last call to an archive file. */
    ArchiveContent.PairEntries assignCommittedEntries() {
        List<LogPosition> epochStarts = epochHistory.trimEpochs(committedSequence, RETAINED_EPOCH_COUNT);
        IndexRow row = new IndexRow(pairId, assignedSequence + 1, committedSequence, promise, epochStarts, List.of());
        assignedSequence = committedSequence;
        if (committedSequence < lastSequence) {
            markChanged(); // The next file has to repeat the uncommitted entries.
        }
        return entries == null
                ? new ArchiveContent.PairEntries(row, List.of())
                : ArchiveContent.PairEntries.referenceEntries(row, entries.getQueue(), row.firstSequence());
    }

    /** Frees the memory of the entries up to sequence. The archive ends in the last of archivedEpochStarts. */
    void releaseEntries(long sequence, List<LogPosition> archivedEpochStarts) {
        archivedEpoch = archivedEpochStarts.isEmpty()
                ? Epochs.NONE
                : archivedEpochStarts.get(archivedEpochStarts.size() - 1).epoch();
        if (entries != null && entries.releaseEntries(sequence)) {
            entries = null;
        }
    }
}
