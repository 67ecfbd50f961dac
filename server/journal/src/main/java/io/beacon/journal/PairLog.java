package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.RecordQueue;
import org.agrona.DirectBuffer;

/**
 * One pair's state on one replica, including changes that are not yet durable. The entries that are not in the archive
 * are in memory.
 */
final class PairLog {
    private final int pairId;
    private final ReplicaState state;
    private final int index;
    private final RecordQueue entries;
    private final EpochHistory epochHistory = new EpochHistory();
    private Promise promise = Promise.NONE;
    private long committedSequence;
    /** The last entry that was assigned to an archive file, which may still be unwritten. */
    private long assignedSequence;

    /** index is the log's position in the state's list. */
    PairLog(int pairId, ReplicaState state, int index) {
        this.pairId = pairId;
        this.state = state;
        this.index = index;
        entries = new RecordQueue(state.getPool(), 1);
    }

    int getPairId() {
        return pairId;
    }

    Promise getPromise() {
        return promise;
    }

    void setPromise(Promise promise) {
        this.promise = promise;
    }

    EpochHistory getEpochHistory() {
        return epochHistory;
    }

    RecordQueue getMemoryEntries() {
        return entries;
    }

    long getLastSequence() {
        return entries.getNextSequence() - 1;
    }

    long getLastEpoch() {
        return epochHistory.getEpoch(getLastSequence());
    }

    LogPosition getEnd() {
        return new LogPosition(getLastSequence(), getLastEpoch());
    }

    long getCommittedSequence() {
        return committedSequence;
    }

    /** The predecessor check. */
    boolean holdsEntry(long sequence, long epoch) {
        return sequence <= getLastSequence() && epochHistory.getEpoch(sequence) == epoch;
    }

    /** The caller has established that this log's entry at sequence is the committed one. */
    void advanceCommit(long sequence) {
        if (sequence > committedSequence) {
            committedSequence = sequence;
            state.markChanged(index);
        }
    }

    /** Returns how many leading entries of a batch this log already holds. It must hold the predecessor. */
    int countDuplicates(long previousSequence, DirectBuffer source, int offset, int entryCount) {
        long epoch = epochHistory.getEpoch(previousSequence);
        for (int index = 0; index < entryCount; index++) {
            epoch = EpochHistory.getEntryEpoch(source, offset + index * ENTRY_LENGTH, epoch);
            if (!holdsEntry(previousSequence + 1 + index, epoch)) {
                return index;
            }
        }
        return entryCount;
    }

    /** Replaces the entries from firstSequence on. */
    void replaceSuffix(long firstSequence, DirectBuffer source, int offset, int entryCount) {
        if (firstSequence <= committedSequence || firstSequence > entries.getNextSequence()) {
            throw new IllegalStateException("write would replace a committed entry or leave a gap: pairId=" + pairId
                    + ", firstSequence=" + firstSequence + ", committedSequence=" + committedSequence
                    + ", lastSequence=" + getLastSequence());
        }
        entries.removeFrom(firstSequence);
        epochHistory.removeFrom(firstSequence);
        entries.appendRecords(source, offset, entryCount);
        epochHistory.scanEntries(firstSequence, source, offset, entryCount);
    }

    /** Initializes an empty log whose entries up to sequence are in the archive. */
    void restoreArchivedPrefix(long sequence) {
        entries.reset(sequence + 1);
        committedSequence = sequence;
        assignedSequence = sequence;
    }

    /** Assigns the entries that were committed since the last call to an archive file. */
    ArchiveContent.PairEntries assignCommittedEntries() {
        ArchiveContent.PairEntries assigned =
                ArchiveContent.PairEntries.referenceEntries(pairId, entries, assignedSequence + 1, committedSequence);
        assignedSequence = committedSequence;
        return assigned;
    }
}
