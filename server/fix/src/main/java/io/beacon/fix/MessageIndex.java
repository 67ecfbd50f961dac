package io.beacon.fix;

import java.util.Collections;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A sparse map from the MsgSeqNum of a sent application message to the log sequence of its transaction. */
final class MessageIndex {
    private static final int INTERVAL_ENTRY_COUNT = 4096;
    private static final int MAX_SIZE = 4096;

    private final IntArrayList numbers = new IntArrayList();
    private final LongArrayList sequences = new LongArrayList();

    void addMessage(int number, long transactionSequence) {
        if (numbers.isEmpty()
                || transactionSequence - sequences.getLong(sequences.size() - 1) >= INTERVAL_ENTRY_COUNT) {
            numbers.addInt(number);
            sequences.addLong(transactionSequence);
        }
        if (numbers.size() > MAX_SIZE) {
            // Halves the density of the older half; the first element stays.
            for (int position = MAX_SIZE / 2 - 1; position > 0; position -= 2) {
                numbers.removeAt(position);
                sequences.removeAt(position);
            }
        }
    }

    /** Returns the log entries that contain the stored messages of a range, or null if it has none. */
    LogMessageStore.@Nullable EntryRange findEntries(LogMessageStore.Range range) {
        int nextPosition = countNumbersUpTo(range.lastNumber());
        if (nextPosition == 0 || range.lastNumber() < range.firstNumber()) {
            return null;
        }
        // An indexed message is the first of its transaction.
        return new LogMessageStore.EntryRange(
                sequences.getLong(Math.max(0, countNumbersUpTo(range.firstNumber()) - 1)),
                nextPosition == numbers.size() ? Long.MAX_VALUE : sequences.getLong(nextPosition) - 1);
    }

    void clearIndex() {
        numbers.clear();
        sequences.clear();
    }

    void encodeIndex(RecordBuffer record) {
        record.writeInt(numbers.size());
        for (int position = 0; position < numbers.size(); position++) {
            record.writeInt(numbers.getInt(position)).writeLong(sequences.getLong(position));
        }
    }

    void decodeIndex(RecordBuffer record) {
        clearIndex();
        for (int count = record.readInt(); count > 0; count--) {
            numbers.addInt(record.readInt());
            sequences.addLong(record.readLong());
        }
    }

    long getHeapBytes() {
        return (long) Integer.BYTES * numbers.capacity() + (long) Long.BYTES * sequences.capacity();
    }

    private int countNumbersUpTo(int number) {
        int position = Collections.binarySearch(numbers, number);
        return position >= 0 ? position + 1 : -position - 1;
    }
}
