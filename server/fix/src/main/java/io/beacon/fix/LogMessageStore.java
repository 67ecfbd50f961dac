package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    private static final int INDEX_INTERVAL_ENTRY_COUNT = 4096;
    private static final int MAX_INDEX_SIZE = 4096;

    private final SessionLog log;
    private final Date creationTime = Date.from(Instant.now());

    /** From the MsgSeqNum of an application message to the log sequence of its transaction. */
    private final TreeMap<Integer, Long> index = new TreeMap<>();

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

    void finishLoad() {
        loading = false;
        if (resetWhileLoading) {
            index.clear();
        }
    }

    /** Returns false if the record is not the store's. */
    boolean applyRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        switch (type) {
            case SEQUENCE_NUMBERS -> {} // The numbers come from the LogTail.
            case SEQUENCE_RESET -> index.clear();
            case SENT_MESSAGE -> indexMessage(record.readInt(), transactionSequence);
            case MESSAGE_INDEX_CHECKPOINT -> {
                index.clear();
                for (int count = record.readInt(); count > 0; count--) {
                    index.put(record.readInt(), record.readLong());
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Appends everything since the last call as one transaction. It must not be called inside a message's handling. */
    void commitChanges() {
        if (hasChanges()) {
            writeNumbers();
            log.commitTransaction();
        }
    }

    /** Returns whether anything awaits {@link #commitChanges}. */
    boolean hasChanges() {
        return numbersChanged || log.hasOpenTransaction();
    }

    long getHeapBytes() {
        return (long) SessionCache.MAP_ENTRY_BYTES * index.size();
    }

    void writeCheckpoint() {
        RecordBuffer record =
                log.beginRecord(RecordType.MESSAGE_INDEX_CHECKPOINT).writeInt(index.size());
        index.forEach((number, sequence) -> record.writeInt(number).writeLong(sequence));
        writeNumbers();
    }

    /** Returns the log entries that contain the stored messages of a range, or null if it has none. */
    @Nullable
    EntryRange findEntries(Range range) {
        if (index.isEmpty() || range.lastNumber() < Math.max(index.firstKey(), range.firstNumber())) {
            return null;
        }
        // An indexed message is the first of its transaction.
        Map.Entry<Integer, Long> first = index.floorEntry(Math.max(index.firstKey(), range.firstNumber()));
        Map.Entry<Integer, Long> next = index.higherEntry(range.lastNumber());
        return new EntryRange(first.getValue(), next == null ? Long.MAX_VALUE : next.getValue() - 1);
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
            indexMessage(number, log.getTransactionSequence());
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
            index.clear();
        }
        setNextSenderMsgSeqNum(1);
        setNextTargetMsgSeqNum(1);
    }

    /** The store has one writer, so there is nothing to reload. */
    @Override
    public void refresh() {}

    private void writeNumbers() {
        log.beginRecord(RecordType.SEQUENCE_NUMBERS).writeInt(nextSenderNumber).writeInt(nextTargetNumber);
        numbersChanged = false;
    }

    private void indexMessage(int number, long transactionSequence) {
        if (index.isEmpty() || transactionSequence - index.lastEntry().getValue() >= INDEX_INTERVAL_ENTRY_COUNT) {
            index.put(number, transactionSequence);
        }
        if (index.size() > MAX_INDEX_SIZE) {
            // Halves the density of the older half; the first element stays.
            List<Integer> numbers = List.copyOf(index.keySet());
            for (int position = 1; position < MAX_INDEX_SIZE / 2; position += 2) {
                index.remove(numbers.get(position));
            }
        }
    }
}
