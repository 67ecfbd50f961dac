package io.beacon.journal.storage;

import io.beacon.protocol.RecordQueue;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unarchived entries of one log. They start in small chunks, because most logs belong to FIX sessions and get a few
 * entries per segment, and move to full chunks once they would fill one.
 */
final class MemoryEntries {
    private final ReplicaState state;
    private RecordQueue queue;

    /** After the move it stays until its entries are archived, because a worker may be reading them. */
    private @Nullable RecordQueue smallQueue;

    MemoryEntries(ReplicaState state, long firstSequence) {
        this.state = state;
        queue = new RecordQueue(state.getSmallPool(), firstSequence);
        smallQueue = queue;
    }

    RecordQueue getQueue() {
        return queue;
    }

    void replaceSuffix(long firstSequence, DirectBuffer source, int offset, int entryCount) {
        long previousCount = queue.getRecordCount();
        queue.removeFrom(firstSequence);
        if (queue == smallQueue && queue.getRecordCount() + entryCount > state.getChunkEntryCount()) {
            RecordQueue fullQueue = new RecordQueue(state.getPool(), queue.getFirstSequence());
            fullQueue.appendLaterRecords(queue);
            queue = fullQueue;
        }
        queue.appendRecords(source, offset, entryCount);
        state.addMemoryEntryCount(queue.getRecordCount() - previousCount);
    }

    /** Frees the entries up to sequence. Returns true if none is left, in which case every chunk is returned. */
    boolean releaseEntries(long sequence) {
        long previousCount = queue.getRecordCount();
        queue.removeBefore(sequence + 1);
        state.addMemoryEntryCount(queue.getRecordCount() - previousCount);
        boolean empty = queue.getRecordCount() == 0;
        if (smallQueue != null && (empty || smallQueue.getNextSequence() <= sequence + 1)) {
            smallQueue.reset(0);
            smallQueue = null;
        }
        if (empty) {
            queue.reset(0);
        }
        return empty;
    }
}
