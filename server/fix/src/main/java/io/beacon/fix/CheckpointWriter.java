package io.beacon.fix;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

/**
 * Writes one checkpoint over several polls, so that the thread serves its other sessions meanwhile. Until it is complete,
 * the session must neither change its trading state nor commit a transaction.
 */
final class CheckpointWriter {
    private static final int BYTES_PER_POLL = 256 << 10;

    private final SessionLog log;
    private final StepQueue steps = new StepQueue();
    private final RecordBuffer checkpoint = new RecordBuffer();
    private final long startSequence;
    private int appendedEntryCount;

    /** Requires that the store has no changes. */
    CheckpointWriter(SessionLog log, LogMessageStore store, TradingState state) {
        this.log = log;
        startSequence = log.getTransactionSequence();
        steps.addSteps(state.orders.retiredIds.listUnstoredChunks(), chunk -> {
            long firstSequence = log.getTransactionSequence();
            chunk.encodeChunk(log.beginRecord(RecordType.RETIRED_ID_CHUNK));
            store.commitChanges();
            chunk.setStoredRange(new LogMessageStore.EntryRange(firstSequence, log.getTransactionSequence() - 1));
        });
        state.encodeState(checkpoint.beginRecord(RecordType.TRADING_CHECKPOINT), steps);
        steps.addStep(() -> store.encodeCheckpoint(checkpoint));
    }

    /** Encodes or appends about BYTES_PER_POLL. Returns true if the checkpoint is complete. */
    boolean advanceCheckpoint() {
        long endBytes = getWrittenBytes() + BYTES_PER_POLL;
        boolean complete = false;
        while (!complete && getWrittenBytes() < endBytes && log.isWriterOpen()) {
            if (!steps.tryRunStep()) {
                appendedEntryCount = log.appendCheckpointEntries(checkpoint, appendedEntryCount);
                complete = appendedEntryCount == LogEntries.countEntries(checkpoint.position);
            }
        }
        log.markCheckpointEntries(startSequence);
        return complete;
    }

    /** Completes an append that has started, because the next logon would have to read backward through all of it. */
    void close() {
        boolean complete = appendedEntryCount == 0;
        while (!complete && log.isWriterOpen()) {
            complete = advanceCheckpoint();
        }
    }

    private long getWrittenBytes() {
        return checkpoint.position + log.getTransactionSequence() * ENTRY_LENGTH;
    }
}
