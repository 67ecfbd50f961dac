package io.beacon.fix;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.util.Objects.requireNonNull;

import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log of one FIX session, replicated by the journal like a pair's. Opening it fences the previous
 * connection's writer, on any gateway. Records are grouped into atomic transactions, and every effect outside the
 * process waits in {@link #runWhenDurable} for the transaction that caused it.
 */
final class SessionLog implements LogWriter.Listener {
    interface Owner {
        /** Runs a callback from the journal. */
        void runGuarded(Runnable callback);

        /** The open transaction has its first record or action, and needs {@link SessionLog#commitTransaction}. */
        void onTransactionOpen();

        /** Every earlier entry can now be read. Records may be written after {@link SessionLog#readTail}. */
        void onTakeover();

        /** The takeover fences the writer with otherEpoch and otherWriterId next, unless this method closes the log's writer. */
        void onConflict(long otherEpoch, int otherWriterId);

        void onFenced();
    }

    interface EntryHandler {
        void onEntry(long sequence, DirectBuffer entries, int offset);
    }

    private record DurableActions(long lastSequence, List<Runnable> actions) {}

    /** Above every pairId. A sessionId is below 10^9, so the sum fits an int. */
    private static final int FIRST_LOG_ID = JournalClient.FIRST_SESSION_LOG_ID;

    /** Checkpoints take at most a ninth of the log, and recovery reads at most ten times their size. */
    private static final int CHECKPOINT_INTERVAL_FACTOR = 8;

    private static final int MIN_SEARCH_ENTRY_COUNT = 64;
    private static final int MAX_SEARCH_ENTRY_COUNT = 4096;
    private static final int APPEND_ENTRY_COUNT = 1024;
    private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 10;

    private final JournalClient journal;
    private final int logId;
    private final int minCheckpointEntryCount;
    private final Owner owner;

    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<DurableActions> waitingActions = new LinkedList<>();

    private RecordBuffer transaction = new RecordBuffer();
    private List<Runnable> transactionActions = new ArrayList<>();
    private Environment.@Nullable Cancellable promiseRead;
    private @Nullable LogWriter writer;
    private @Nullable LogReader reader;
    private long writerEpoch;
    private long checkpointSequence = 1;
    private long checkpointEntryCount;

    /** The entries that the current writer has appended for its last checkpoint, including its chunks. The end is 0 at first. */
    private long checkpointStartSequence;

    private long checkpointEndSequence;

    private boolean closed = true;

    SessionLog(JournalClient journal, int sessionId, int minCheckpointEntryCount, Owner owner) {
        this.journal = journal;
        this.minCheckpointEntryCount = minCheckpointEntryCount;
        this.owner = owner;
        logId = FIRST_LOG_ID + sessionId;
    }

    /**
     * Fences every other writer, in an epoch above minimumEpoch. {@link Owner#onTakeover} follows. Requires that the previous writer is
     * closed. The owner first learns a quorum's promise, because a fence on one lagging replica would already end the current writer.
     * priority protects a writer that starts after that read; see {@link JournalClient#takeOverWithPriority}.
     */
    void takeOver(int writerId, long minimumEpoch, int priority, long incarnation) {
        closed = false;
        checkpointEndSequence = 0;
        promiseRead = journal.readPromise(logId, writerId, incarnation, (otherEpoch, otherWriterId) -> {
            onConflict(otherEpoch, otherWriterId);
            if (!closed) {
                writer = journal.takeOverWithPriority(
                        logId, Math.max(minimumEpoch, otherEpoch), priority, writerId, incarnation, this);
            }
        });
    }

    /** Returns the buffer to which the caller writes the record's fields before any other call. */
    RecordBuffer beginRecord(RecordType type) {
        notifyIfEmpty();
        return transaction.beginRecord(type);
    }

    /** Runs an action after the open transaction is durable. Actions run in the order in which they were added. */
    void runWhenDurable(Runnable action) {
        notifyIfEmpty();
        transactionActions.add(action);
    }

    boolean isWriterOpen() {
        return !closed;
    }

    boolean hasOpenTransaction() {
        return transaction.position > 0 || !transactionActions.isEmpty();
    }

    /** Returns the sequence that the first entry of the open transaction will have. */
    long getTransactionSequence() {
        return getWriter().getNextSequence();
    }

    /** Each logon has a higher one than all earlier logons. */
    long getWriterEpoch() {
        return writerEpoch;
    }

    /** Requires a complete takeover. */
    long getHistoryGeneration() {
        return getWriter().getHistoryGeneration();
    }

    /** Returns the sequence of the first entry of the last checkpoint, or 1. */
    long getCheckpointSequence() {
        return checkpointSequence;
    }

    long getCommittedSequence() {
        return getWriter().getCommittedSequence();
    }

    long getUncommittedBytes() {
        return (getTransactionSequence() - 1 - getCommittedSequence()) * ENTRY_LENGTH + transaction.position;
    }

    long getUncommittedCheckpointBytes() {
        return closed
                ? 0
                : Math.max(0, checkpointEndSequence - Math.max(checkpointStartSequence - 1, getCommittedSequence()))
                        * ENTRY_LENGTH;
    }

    /** Includes the uncommitted entries in the writer's direct memory, except a checkpoint's. Requires a complete takeover. */
    long getMemoryBytes() {
        return transaction.bytes.capacity()
                + (closed ? 0 : getUncommittedBytes() - getUncommittedCheckpointBytes() - transaction.position);
    }

    /** Appends the open transaction, which has at least one record. */
    void commitTransaction() {
        for (int index = 0; index < LogEntries.countEntries(transaction.position) && !closed; ) {
            index = appendEntries(transaction, index);
        }
        if (!transactionActions.isEmpty()) {
            waitingActions.addLast(new DurableActions(getTransactionSequence() - 1, transactionActions));
            transactionActions = new ArrayList<>();
        }
        transaction.position = 0;
        if (transaction.bytes.capacity() > MAX_RETAINED_BUFFER_BYTES) {
            transaction = new RecordBuffer();
        }
    }

    /** Takes the size of a replayed checkpoint, which determines when the next one is due. */
    void setCheckpointEntryCount(long entryCount) {
        checkpointEntryCount = entryCount;
    }

    boolean isCheckpointDue() {
        return getTransactionSequence() - checkpointSequence
                > Math.max(minCheckpointEntryCount, (CHECKPOINT_INTERVAL_FACTOR + 1) * checkpointEntryCount);
    }

    /** Counts the entries from firstSequence on toward {@link #getUncommittedCheckpointBytes}. */
    void markCheckpointEntries(long firstSequence) {
        checkpointStartSequence = firstSequence;
        checkpointEndSequence = getTransactionSequence() - 1;
    }

    /** Appends one batch of a transaction whose records restore the whole state. Returns the index of the next entry. */
    int appendCheckpointEntries(RecordBuffer checkpoint, int firstIndex) {
        int nextIndex = appendEntries(checkpoint, firstIndex);
        checkpointEntryCount = nextIndex;
        if (nextIndex == LogEntries.countEntries(checkpoint.position)) {
            checkpointSequence = getTransactionSequence() - nextIndex;
        }
        return nextIndex;
    }

    /** Reads a non-empty range of committed entries. It ends the previous read. */
    void readEntries(long firstSequence, long lastSequence, EntryHandler handler, Runnable onComplete) {
        closeReader();
        reader = openReader(firstSequence, lastSequence, handler, () -> {
            closeReader();
            onComplete.run();
        });
    }

    /** As {@link #readEntries}, but independent of other reads. onComplete must close the returned reader. */
    LogReader openReader(long firstSequence, long lastSequence, EntryHandler handler, Runnable onComplete) {
        return journal.read(logId, firstSequence, new LogReader.Listener() {
            @Override
            public void onEntries(long batchSequence, DirectBuffer batch, int offset, int entryCount) {
                owner.runGuarded(() -> {
                    for (int index = 0; index < entryCount && batchSequence + index <= lastSequence; index++) {
                        handler.onEntry(batchSequence + index, batch, offset + index * ENTRY_LENGTH);
                    }
                    if (batchSequence + entryCount > lastSequence) {
                        onComplete.run();
                    }
                });
            }

            /** A request to another replica also includes the preceding entry. */
            @Override
            public long getMaxReadCount() {
                return lastSequence - firstSequence + 2;
            }
        });
    }

    void setReadPaused(boolean paused) {
        if (reader != null) {
            reader.setPaused(paused);
        }
    }

    void discardWaitingActions() {
        waitingActions.clear();
    }

    /** Discards all waiting actions. A read continues. */
    void closeWriter() {
        closed = true;
        discardWaitingActions();
        if (promiseRead != null) {
            promiseRead.cancel();
        }
        if (writer != null) {
            writer.close();
        }
    }

    @Override
    public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {
        writerEpoch = epoch;
        owner.runGuarded(owner::onTakeover);
    }

    @Override
    public void onCommit(long committedSequence) {
        while (!waitingActions.isEmpty() && waitingActions.getFirst().lastSequence() <= committedSequence) {
            waitingActions.removeFirst().actions().forEach(owner::runGuarded);
        }
    }

    @Override
    public void onConflict(long promisedEpoch, int promisedPartitionId) {
        owner.runGuarded(() -> owner.onConflict(promisedEpoch, promisedPartitionId));
    }

    @Override
    public boolean endsOnNewerDisks() {
        return true;
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        closeWriter();
        owner.runGuarded(owner::onFenced);
    }

    /** Reads backward from lastSequence to the last complete transaction. It ends the previous read. */
    void readTail(long lastSequence, Consumer<LogTail> onComplete) {
        readTail(new LogTail(), lastSequence, MIN_SEARCH_ENTRY_COUNT, onComplete);
    }

    private void readTail(LogTail tail, long lastSequence, int maxEntryCount, Consumer<LogTail> onComplete) {
        long firstSequence = Math.max(1, lastSequence - maxEntryCount + 1);
        RecordBuffer entries = new RecordBuffer();
        readEntries(
                firstSequence,
                lastSequence,
                (sequence, batch, offset) -> entries.writeBytes(batch, offset, ENTRY_LENGTH),
                () -> {
                    for (int offset = entries.position - ENTRY_LENGTH; offset >= 0; offset -= ENTRY_LENGTH) {
                        tail.addPrecedingEntry(entries.bytes, offset);
                    }
                    if (tail.isComplete() || firstSequence == 1) {
                        checkpointSequence = tail.getCheckpointSequence();
                        onComplete.accept(tail);
                    } else {
                        readTail(tail, firstSequence - 1, MAX_SEARCH_ENTRY_COUNT, onComplete);
                    }
                });
    }

    private void notifyIfEmpty() {
        if (!hasOpenTransaction()) {
            owner.onTransactionOpen();
        }
    }

    /** Appends one batch of a transaction's entries, and returns the index of the next entry. */
    private int appendEntries(RecordBuffer records, int firstIndex) {
        records.finishRecord();
        int count = Math.min(APPEND_ENTRY_COUNT, LogEntries.countEntries(records.position) - firstIndex);
        UnsafeBuffer entries = new UnsafeBuffer(new byte[count * ENTRY_LENGTH]);
        for (int index = 0; index < count; index++) {
            LogEntries.encodeEntry(records, firstIndex + index, checkpointSequence, entries, index * ENTRY_LENGTH);
        }
        getWriter().appendEntries(entries, 0, count);
        return firstIndex + count;
    }

    void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private LogWriter getWriter() {
        return requireNonNull(writer);
    }
}
