package io.beacon.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import org.agrona.DirectBuffer;

/**
 * Identifies a committed entry, and with it the log up to that entry. A journal that is restored from an old copy reuses
 * sequence numbers and epochs, but its new entries have other timestamps.
 */
public record EntryMark(long sequence, long timestampNanos) {
    /** Precedes the first entry of every log. */
    public static final EntryMark NONE = new EntryMark(0, 0);

    /** The first entry of any log that is not empty. */
    public static final EntryMark ANY_FIRST = new EntryMark(1, -1);

    public boolean matchesTimestamp(long entryTimestampNanos) {
        return timestampNanos == entryTimestampNanos || equals(ANY_FIRST);
    }

    /** Returns the timestamp of the entry or outcome at offset; both have it at the same position. */
    public static long readTimestampNanos(DirectBuffer records, int offset) {
        return records.getLong(offset + EntryDecoder.timestampNanosEncodingOffset(), LITTLE_ENDIAN);
    }

    /** Returns the sequence of the entry that caused the outcome at offset. */
    public static long readEntrySequence(DirectBuffer outcomes, int offset) {
        return outcomes.getLong(offset + OutcomeDecoder.entrySequenceEncodingOffset(), LITTLE_ENDIAN);
    }

    /** Returns the mark of the entry that caused the outcome at offset. */
    public static EntryMark readOutcomeMark(DirectBuffer outcomes, int offset) {
        return new EntryMark(readEntrySequence(outcomes, offset), readTimestampNanos(outcomes, offset));
    }
}
