package io.beacon.replay;

import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Reads a pair's committed entries into a queue, and stops reading while it is full. */
public final class EntryBuffer implements LogReader.Listener {
    private final RecordQueue entries;
    private final ReplayBuffers buffers;
    private final int maxEntryCount;
    private final Consumer<EntryMark> onLost;
    private final LogReader reader;
    private boolean paused;
    private boolean hasLargeShare;

    /** entries is empty, and its next sequence follows predecessor. onLost receives an entry that the journal denies. */
    public EntryBuffer(
            EntrySource source,
            int pairId,
            EntryMark predecessor,
            RecordQueue entries,
            ReplayBuffers buffers,
            int maxEntryCount,
            Consumer<EntryMark> onLost) {
        this.entries = entries;
        this.buffers = buffers;
        this.maxEntryCount = maxEntryCount;
        this.onLost = onLost;
        reader = source.read(pairId, predecessor, this);
    }

    /** Returns the end of the log as far as a replica has reported it, or -1. */
    public long getKnownCommittedSequence() {
        return reader.getKnownCommittedSequence();
    }

    /** See {@link LogReader#computeStalenessNanos}. */
    public long computeStalenessNanos(long appliedSequence) {
        return reader.computeStalenessNanos(appliedSequence);
    }

    public void removeEntries(int entryCount) {
        entries.removeBefore(entries.getFirstSequence() + entryCount);
        if (entries.getRecordCount() == 0 && reader.getKnownCommittedSequence() < entries.getNextSequence()) {
            updateShare(false);
        }
        updateFlowControl();
    }

    /** Stops reading. The queue keeps its entries. */
    public void close() {
        reader.close();
        updateShare(false);
    }

    @Override
    public long getMaxReadCount() {
        return buffers.getMaxReadCount(hasLargeShare);
    }

    @Override
    public void onEntryLost(EntryMark entry) {
        onLost.accept(entry);
    }

    @Override
    public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        if (firstSequence != entries.getNextSequence()) {
            throw new IllegalStateException("journal entries are not consecutive: expectedSequence="
                    + entries.getNextSequence() + ", firstSequence=" + firstSequence);
        }
        entries.appendRecords(buffer, offset, entryCount);
        long unreadCount = reader.getKnownCommittedSequence() + 1 - entries.getNextSequence();
        if (unreadCount > 0) {
            updateShare(true);
        }
        updateFlowControl();
    }

    private void updateShare(boolean hasBacklog) {
        if (hasLargeShare && !hasBacklog) {
            buffers.releaseLargeShare();
        }
        hasLargeShare = hasBacklog && (hasLargeShare || buffers.tryAcquireLargeShare());
    }

    private void updateFlowControl() {
        boolean full = entries.getRecordCount() >= Math.min(maxEntryCount, buffers.getMaxEntryCount(hasLargeShare));
        if (full != paused) {
            paused = full;
            reader.setPaused(full);
        }
    }
}
