package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.jspecify.annotations.Nullable;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.field.MsgType;

/**
 * QuickFIX/J's message store on a {@link SessionLog}. Memory holds the sequence numbers and a sparse index of the sent
 * messages. {@link #get} cannot wait for the journal, so it only notes the range, which a {@link Resend} then sends.
 */
final class LogMessageStore implements MessageStore {
    /** Both numbers are inclusive. */
    record Range(int firstNumber, int lastNumber) {}

    record EntryRange(long firstSequence, long lastSequence) {}

    private final SessionLog log;
    private final Date creationTime = Date.from(Instant.now());

    private final MessageIndex index = new MessageIndex();

    private LogHistory history = LogHistory.createIntact(0, 0);
    private int nextSenderNumber = 1;
    private int nextTargetNumber = 1;
    private int currentMessageNumber;
    private boolean numbersChanged;
    private boolean loading;
    private boolean resetWhileLoading;
    private @Nullable Range requestedRange;

    LogMessageStore(SessionLog log) {
        this.log = log;
    }

    /** Returns whether message is an application message. Session messages are not stored. */
    static boolean isStoredType(String message) {
        return !MessageUtils.isAdminMessage(requireNonNull(MessageUtils.getStringField(message, MsgType.FIELD)));
    }

    /** Starts a connection. Until {@link #finishLoad}, only the replay changes the index. */
    void startConnection(LogTail tail) {
        nextSenderNumber = tail.getNextSenderNumber();
        nextTargetNumber = tail.getNextTargetNumber();
        loading = true;
        resetWhileLoading = false;
    }

    LogHistory getHistory() {
        return history;
    }

    /** The next commit stores newHistory. */
    void setHistory(LogHistory newHistory) {
        history = newHistory;
    }

    void finishLoad() {
        loading = false;
        if (resetWhileLoading) {
            index.clearIndex();
        }
    }

    /** Returns false if the record is not the store's. */
    boolean applyRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        switch (type) {
            case SEQUENCE_NUMBERS -> {} // The numbers come from the LogTail.
            case SEQUENCE_RESET -> index.clearIndex();
            case SENT_MESSAGE -> index.addMessage(record.readInt(), transactionSequence);
            case MESSAGE_INDEX_CHECKPOINT -> index.decodeIndex(record);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Appends everything since the last call as one transaction. It must not be called inside a message's handling. */
    void commitChanges() {
        if (hasChanges()) {
            writeNumbers(log.beginRecord(RecordType.SEQUENCE_NUMBERS));
            numbersChanged = false;
            log.commitTransaction();
        }
    }

    /** Returns whether anything awaits {@link #commitChanges}. */
    boolean hasChanges() {
        return numbersChanged || log.hasOpenTransaction();
    }

    long getHeapBytes() {
        return index.getHeapBytes();
    }

    void encodeCheckpoint(RecordBuffer checkpoint) {
        index.encodeIndex(checkpoint.beginRecord(RecordType.MESSAGE_INDEX_CHECKPOINT));
        writeNumbers(checkpoint.beginRecord(RecordType.SEQUENCE_NUMBERS));
    }

    /** Returns the log entries that contain the stored messages of a range, or null if it has none. */
    @Nullable
    EntryRange findEntries(Range range) {
        return index.findEntries(range);
    }

    /** Returns the range of the last {@link #get}, once. */
    @Nullable
    Range takeRequestedRange() {
        Range range = requestedRange;
        requestedRange = null;
        return range;
    }

    @Override
    public boolean set(int number, String message) {
        if (isStoredType(message)) {
            index.addMessage(number, log.getTransactionSequence());
            log.beginRecord(RecordType.SENT_MESSAGE).writeInt(number).writeString(message);
        }
        return true;
    }

    @Override
    public void get(int firstNumber, int lastNumber, Collection<String> messages) {
        requestedRange = new Range(Math.max(1, firstNumber), lastNumber);
    }

    @Override
    public int getNextSenderMsgSeqNum() {
        return nextSenderNumber;
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextTargetNumber;
    }

    @Override
    public void setNextSenderMsgSeqNum(int number) {
        nextSenderNumber = number;
        numbersChanged = true;
    }

    @Override
    public void setNextTargetMsgSeqNum(int number) {
        nextTargetNumber = number;
        numbersChanged = true;
    }

    @Override
    public void incrNextSenderMsgSeqNum() {
        setNextSenderMsgSeqNum(Math.incrementExact(nextSenderNumber));
    }

    /** Names the MsgSeqNum of the message whose processing starts. */
    void setCurrentMessageNumber(int number) {
        currentMessageNumber = number;
    }

    /** Only the expected message consumes its number. QuickFIX/J also calls this for some invalid ones that have another. */
    @Override
    public void incrNextTargetMsgSeqNum() {
        if (currentMessageNumber == nextTargetNumber) {
            setNextTargetMsgSeqNum(Math.incrementExact(nextTargetNumber));
        }
    }

    @Override
    public Date getCreationTime() {
        return creationTime;
    }

    /** QuickFIX/J calls it before a Logon has any other effect. */
    @Override
    public void reset() {
        commitChanges(); // A resend reads whole transactions, so none may have messages of both numberings.
        log.beginRecord(RecordType.SEQUENCE_RESET);
        if (loading) {
            resetWhileLoading = true;
        } else {
            index.clearIndex();
        }
        setNextSenderMsgSeqNum(1);
        setNextTargetMsgSeqNum(1);
    }

    /** The store has one writer, so there is nothing to reload. */
    @Override
    public void refresh() {}

    private void writeNumbers(RecordBuffer record) {
        history.encodeHistory(record);
        record.writeInt(nextSenderNumber).writeInt(nextTargetNumber);
    }
}
