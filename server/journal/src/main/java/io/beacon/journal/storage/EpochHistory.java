package io.beacon.journal.storage;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.LogPosition;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Where the recent epochs of a log start. An entry belongs to the last EPOCH_START at or before it. The epochs of the
 * entries before the first known one are forgotten.
 */
public final class EpochHistory {
    private static final long[] NO_EPOCHS = {};

    /** The start sequence and then the epoch, for each epoch. A replica has up to a million of these arrays. */
    private long[] values = NO_EPOCHS;

    private int epochCount;

    public static boolean isEpochStart(DirectBuffer entries, int offset) {
        return entries.getByte(offset + EpochEntryDecoder.entryTypeEncodingOffset()) == EntryType.EPOCH_START.value();
    }

    /** Returns the epoch of the entry at offset, given that of its predecessor. */
    static long getEntryEpoch(DirectBuffer entries, int offset, long previousEpoch) {
        return isEpochStart(entries, offset)
                ? entries.getLong(offset + EpochEntryDecoder.epochEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                : previousEpoch;
    }

    /** Returns the first entry whose epoch is known, or 0. */
    public long getFirstSequence() {
        return epochCount == 0 ? 0 : values[0];
    }

    /** Returns Epochs.NONE for an entry before {@link #getFirstSequence}. */
    public long getEpoch(long sequence) {
        int count = countEpochsUpTo(sequence);
        return count == 0 ? Epochs.NONE : values[2 * count - 1];
    }

    /** Returns the last sequence of the epoch that contains sequence, or limitSequence if that is lower. */
    public long getEpochEnd(long sequence, long limitSequence) {
        int count = countEpochsUpTo(sequence);
        return count == epochCount ? limitSequence : Math.min(limitSequence, values[2 * count] - 1);
    }

    public void addEpoch(long startSequence, long epoch) {
        if (2 * epochCount == values.length) {
            values = Arrays.copyOf(values, Math.max(2, 2 * values.length));
        }
        values[2 * epochCount] = startSequence;
        values[2 * epochCount++ + 1] = epoch;
    }

    /** Forgets all but the last retainedCount epochs that start at or before sequence, and returns those. */
    List<LogPosition> trimEpochs(long sequence, int retainedCount) {
        int count = countEpochsUpTo(sequence);
        if (count > retainedCount) {
            values = Arrays.copyOfRange(values, 2 * (count - retainedCount), 2 * epochCount);
            epochCount = values.length / 2;
        }
        LogPosition[] starts = new LogPosition[Math.min(count, retainedCount)];
        Arrays.setAll(starts, index -> new LogPosition(values[2 * index], values[2 * index + 1]));
        return List.of(starts);
    }

    /** Records the EPOCH_START entries among entries that extend the log. */
    public void scanEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        for (int index = 0; index < entryCount; index++, offset += ENTRY_LENGTH) {
            if (isEpochStart(entries, offset)) {
                addEpoch(firstSequence + index, getEntryEpoch(entries, offset, Epochs.NONE));
            }
        }
    }

    void removeFrom(long sequence) {
        epochCount = countEpochsUpTo(sequence - 1);
    }

    private int countEpochsUpTo(long sequence) {
        int count = epochCount;
        while (count > 0 && values[2 * count - 2] > sequence) {
            count--;
        }
        return count;
    }
}
