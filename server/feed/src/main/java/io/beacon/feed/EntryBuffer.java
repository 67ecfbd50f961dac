package io.beacon.feed;

import io.beacon.journal.JournalClient;
import io.beacon.journal.LogReader;
import io.beacon.protocol.RecordQueue;
import org.agrona.DirectBuffer;

/** Reads a pair's committed entries into a queue, and stops reading while it is full. */
final class EntryBuffer {
    private final RecordQueue entries;
    private final int maxEntryCount;
    private final LogReader reader;
    private boolean paused;

    /** entries is empty, and its next sequence is the first to read. */
    EntryBuffer(JournalClient journal, int pairId, RecordQueue entries, int maxEntryCount) {
        this.entries = entries;
        this.maxEntryCount = maxEntryCount;
        reader = journal.read(pairId, entries.getNextSequence(), this::appendEntries);
    }

    /** Returns the end of the log as far as a replica has reported it, or -1. */
    long getKnownCommittedSequence() {
        return reader.getKnownCommittedSequence();
    }

    /** See {@link LogReader#computeStalenessNanos}. */
    long computeStalenessNanos(long appliedSequence) {
        return reader.computeStalenessNanos(appliedSequence);
    }

    void removeEntries(int entryCount) {
        entries.removeBefore(entries.getFirstSequence() + entryCount);
        updateFlowControl();
    }

    void close() {
        reader.close();
        entries.reset(1);
    }

    private void appendEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        if (firstSequence != entries.getNextSequence()) {
            throw new IllegalStateException("journal entries are not consecutive: expectedSequence="
                    + entries.getNextSequence() + ", firstSequence=" + firstSequence);
        }
        entries.appendRecords(buffer, offset, entryCount);
        updateFlowControl();
    }

    private void updateFlowControl() {
        boolean full = entries.getRecordCount() >= maxEntryCount;
        if (full != paused) {
            paused = full;
            reader.setPaused(full);
        }
    }
}
