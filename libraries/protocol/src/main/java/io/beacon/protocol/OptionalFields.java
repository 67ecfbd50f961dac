package io.beacon.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.ContinuationDecoder;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The optional fields of one command or outcome: {@link #WORD_COUNT} words for each ContinuationType that it has. A parameter named
 * type is the raw value of one, and a type mask has that bit set. Mutable, and not thread safe.
 */
public final class OptionalFields {
    public static final int WORD_COUNT = ContinuationDecoder.wordsLength();
    public static final int WORDS_OFFSET = ContinuationDecoder.wordsEncodingOffset();
    public static final int TYPE_OFFSET = ContinuationDecoder.continuationTypeEncodingOffset();

    private static final int KNOWN_TYPE_MASK = computeTypeMask(type -> true);
    private static final int TYPE_LIMIT = Integer.SIZE - Integer.numberOfLeadingZeros(KNOWN_TYPE_MASK);

    private final long[] words = new long[TYPE_LIMIT * WORD_COUNT];
    private int typeMask;

    public static int computeTypeMask(Predicate<ContinuationType> isSelected) {
        return Stream.of(ContinuationType.values())
                .filter(type -> type != ContinuationType.SBE_UNKNOWN && type != ContinuationType.NULL_VAL)
                .filter(isSelected)
                .mapToInt(type -> 1 << type.value())
                .sum();
    }

    public static boolean isKnownType(int type) {
        return type < TYPE_LIMIT && (KNOWN_TYPE_MASK >>> type & 1) != 0;
    }

    /** Returns the lowest type of a mask that is not 0. */
    public static int getFirstType(int typeMask) {
        return Integer.numberOfTrailingZeros(typeMask);
    }

    public int getTypeMask() {
        return typeMask;
    }

    public boolean isEmpty() {
        return typeMask == 0;
    }

    public boolean hasField(int type) {
        return (typeMask >>> type & 1) != 0;
    }

    /** Requires {@link #hasField}. */
    public long getWord(int type, int wordIndex) {
        return words[type * WORD_COUNT + wordIndex];
    }

    /** Adds the field of a known type if it is absent. The caller sets each of its words. */
    public void setWord(int type, int wordIndex, long word) {
        typeMask |= 1 << type;
        words[type * WORD_COUNT + wordIndex] = word;
    }

    public void clear() {
        typeMask = 0;
    }

    /** Sets the field of the continuation entry or outcome at offset. It ignores a type of a later release. */
    public void readContinuation(DirectBuffer records, int offset) {
        int type = Byte.toUnsignedInt(records.getByte(offset + TYPE_OFFSET));
        for (int wordIndex = 0; wordIndex < WORD_COUNT && isKnownType(type); wordIndex++) {
            setWord(type, wordIndex, records.getLong(offset + WORDS_OFFSET + wordIndex * Long.BYTES, LITTLE_ENDIAN));
        }
    }

    /** Writes the CONTINUATION entry of type for the entry at offset 0 of command, at offset 0 of entry. */
    public void writeContinuation(int type, DirectBuffer command, MutableDirectBuffer entry) {
        entry.putBytes(0, command, 0, Records.ENTRY_LENGTH);
        entry.putLong(0, 0);
        entry.putByte(EntryDecoder.entryTypeEncodingOffset(), (byte) EntryType.CONTINUATION.value());
        entry.putByte(TYPE_OFFSET, (byte) type);
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            entry.putLong(WORDS_OFFSET + wordIndex * Long.BYTES, getWord(type, wordIndex), LITTLE_ENDIAN);
        }
    }
}
