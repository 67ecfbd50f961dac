package io.beacon.journal.backup;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Records;
import io.beacon.replay.LogReader;
import java.io.IOException;
import java.util.List;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The logs that a restore of one replica's copied archive files would have. Blocking. */
public final class GroupCopy {
    private static final int READ_ENTRY_COUNT = 4096;

    private final ArchiveReader reader;
    private final ArchiveRange range;
    private final ReplicaState state =
            new ReplicaState(JournalSettings.createDefault().memoryChunkShift());

    public GroupCopy(JournalFiles files, long lastFileId) throws DamageException {
        reader = new ArchiveReader(files);
        range = new ArchiveRange(lastFileId, List.of());
        if (!reader.hasState(lastFileId)) {
            throw new DamageException(lastFileId, "it was repaired, and so has no state records; repeat the command");
        }
        reader.restoreState(lastFileId, state);
    }

    /** Returns whether the file fileId continues every log exactly where its predecessor ends. */
    static boolean isContinuation(JournalFiles files, long fileId) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        MutableLong mismatchCount = new MutableLong();
        for (long listingId = fileId - 1; fileId > 1 && listingId <= fileId; listingId++) {
            reader.visitRows(listingId, row -> {
                if (reader.readRow(fileId - 1, row.pairId()).lastSequence() + 1
                        != reader.readRow(fileId, row.pairId()).firstSequence()) {
                    mismatchCount.increment();
                }
            });
        }
        return mismatchCount.get() == 0;
    }

    ReplicaState getState() {
        return state;
    }

    long getHistoryGeneration() {
        return state.getDiskGenerations().getMaxGeneration();
    }

    /** Passes every entry of a log to listener, in order. The first takeover after a restore commits the last ones. */
    public void readLog(int logId, LogReader.Listener listener) throws IOException {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[READ_ENTRY_COUNT * Records.ENTRY_LENGTH]);
        for (long sequence = 1; sequence <= getLastSequence(logId); ) {
            int entryCount = readEntries(logId, sequence, sequence + READ_ENTRY_COUNT - 1, entries);
            listener.onEntries(sequence, entries, 0, entryCount);
            sequence += entryCount;
        }
    }

    /** Returns why this copy cannot take the place of other, or null if it has the last committed entry of each of its logs. */
    @Nullable
    String findMissingEntry(GroupCopy other) throws IOException {
        if (getHistoryGeneration() != other.getHistoryGeneration()) {
            return "historyGeneration=" + getHistoryGeneration() + " differs from " + other.getHistoryGeneration();
        }
        for (PairLog log : other.state.listLogs(Integer.MIN_VALUE, Integer.MAX_VALUE)) {
            long sequence = log.getCommittedSequence();
            UnsafeBuffer expected = other.readEntry(log.getPairId(), sequence);
            if (expected != null && !expected.equals(readEntry(log.getPairId(), sequence))) {
                return "it lacks a committed entry: logId=" + log.getPairId() + ", sequence=" + sequence;
            }
        }
        return null;
    }

    boolean hasEntry(int logId, EntryMark mark) throws IOException {
        UnsafeBuffer entry = readEntry(logId, mark.sequence());
        return entry != null && EntryMark.readTimestampNanos(entry, 0) == mark.timestampNanos();
    }

    /** Returns null if the log has no entry at sequence. */
    private @Nullable UnsafeBuffer readEntry(int logId, long sequence) throws IOException {
        if (sequence < 1 || sequence > getLastSequence(logId)) {
            return null;
        }
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        var unused = readEntries(logId, sequence, sequence, entry);
        return entry;
    }

    private long getLastSequence(int logId) {
        return state.hasLog(logId) ? state.getLog(logId).getLastSequence() : 0;
    }

    private int readEntries(int logId, long firstSequence, long limitSequence, UnsafeBuffer entries)
            throws IOException {
        PairLog log = state.getLog(logId);
        return firstSequence <= log.getArchivedSequence()
                ? reader.readEntries(
                        logId, firstSequence, Math.min(limitSequence, log.getArchivedSequence()), range, entries)
                : log.getMemoryEntries()
                                .copyRecords(firstSequence, Math.min(limitSequence, log.getLastSequence()), entries)
                        / Records.ENTRY_LENGTH;
    }
}
