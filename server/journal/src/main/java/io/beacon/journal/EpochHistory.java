package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** Where each epoch of a log starts. An entry belongs to the last EPOCH_START at or before it. */
final class EpochHistory {
    private final LongArrayList startSequences = new LongArrayList();
    private final LongArrayList epochs = new LongArrayList();

    static boolean isEpochStart(DirectBuffer entries, int offset) {
        return entries.getByte(offset + EpochEntryDecoder.entryTypeEncodingOffset()) == EntryType.EPOCH_START.value();
    }

    /** Returns the epoch of the entry at offset, given that of its predecessor. */
    static long getEntryEpoch(DirectBuffer entries, int offset, long previousEpoch) {
        return isEpochStart(entries, offset)
                ? entries.getLong(offset + EpochEntryDecoder.epochEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                : previousEpoch;
    }

    long getStartSequenceAt(int index) {
        return startSequences.getLong(index);
    }

    long getEpochAt(int index) {
        return epochs.getLong(index);
    }

    /** Returns how many epochs start at or before sequence. */
    int countEpochsUpTo(long sequence) {
        int count = epochs.size();
        while (count > 0 && startSequences.getLong(count - 1) > sequence) {
            count--;
        }
        return count;
    }

    long getEpoch(long sequence) {
        int count = countEpochsUpTo(sequence);
        return count == 0 ? Epochs.NONE : epochs.getLong(count - 1);
    }

    /** Returns the last sequence of the epoch that contains sequence, or limitSequence if that is lower. */
    long getEpochEnd(long sequence, long limitSequence) {
        int count = countEpochsUpTo(sequence);
        return count == epochs.size() ? limitSequence : Math.min(limitSequence, startSequences.getLong(count) - 1);
    }

    void addEpoch(long startSequence, long epoch) {
        startSequences.addLong(startSequence);
        epochs.addLong(epoch);
    }

    /** Records the EPOCH_START entries among entries that extend the log. */
    void scanEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        for (int index = 0; index < entryCount; index++, offset += ENTRY_LENGTH) {
            if (isEpochStart(entries, offset)) {
                addEpoch(firstSequence + index, getEntryEpoch(entries, offset, Epochs.NONE));
            }
        }
    }

    void removeFrom(long sequence) {
        for (int index = epochs.size() - 1; index >= 0 && startSequences.getLong(index) >= sequence; index--) {
            startSequences.removeAt(index);
            epochs.removeAt(index);
        }
    }
}
