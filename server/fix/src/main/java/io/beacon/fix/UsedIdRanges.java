package io.beacon.fix;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ClOrdIDs of a session that differ only in a consecutive decimal number at their end. A range has a constant size, so it
 * outlives {@link RetiredIds}. It contains only identifiers that were used.
 */
final class UsedIdRanges {
    /** digitCount includes leading zeros. */
    private record NumberedId(String prefix, int digitCount, long number) {}

    /** The numbers are padded with zeros to minDigitCount. */
    private record Range(String prefix, int minDigitCount, long firstNumber, long lastNumber) {
        boolean hasFormat(NumberedId id) {
            return prefix.equals(id.prefix)
                    && id.digitCount
                            == Math.max(minDigitCount, Long.toString(id.number).length());
        }
    }

    private static final int MAX_RANGE_COUNT = 32;

    /** Every number with this many digits fits a long. */
    private static final int MAX_DIGIT_COUNT = 18;

    /** A range with a prefix of the maximum length. */
    private static final int RANGE_BYTES = 160;

    /** In the order of their last use. */
    private final List<Range> ranges = new ArrayList<>();

    boolean containsId(String clOrdId) {
        NumberedId id = parseId(clOrdId);
        return id != null && findRangeIndex(id, id.number) >= 0;
    }

    /** At the limit, this forgets the shortest range of the less recently used half. */
    void addId(String clOrdId) {
        NumberedId id = parseId(clOrdId);
        if (id == null || findRangeIndex(id, id.number) >= 0) {
            return;
        }
        int index = findRangeIndex(id, id.number - 1);
        Range previous = index < 0 ? new Range(id.prefix, id.digitCount, id.number, id.number) : ranges.remove(index);
        ranges.add(new Range(previous.prefix, previous.minDigitCount, previous.firstNumber, id.number));
        if (ranges.size() > MAX_RANGE_COUNT) {
            ranges.remove(Collections.min(
                    ranges.subList(0, MAX_RANGE_COUNT / 2),
                    Comparator.comparingLong(range -> range.lastNumber - range.firstNumber)));
        }
    }

    long getHeapBytes() {
        return (long) RANGE_BYTES * ranges.size();
    }

    /** Writes the end of a checkpoint, which those of releases up to 0.4.0 lack. */
    void encodeRanges(RecordBuffer record) {
        record.writeInt(ranges.size());
        ranges.forEach(range -> record.writeString(range.prefix)
                .writeByte(range.minDigitCount)
                .writeLong(range.firstNumber)
                .writeLong(range.lastNumber));
    }

    /** Requires {@link #clearRanges}. */
    void decodeRanges(RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            ranges.add(new Range(record.readString(), record.readByte(), record.readLong(), record.readLong()));
        }
    }

    void clearRanges() {
        ranges.clear();
    }

    /** Returns the index of a range that has number and the format of id, or -1. */
    private int findRangeIndex(NumberedId id, long number) {
        for (int index = ranges.size() - 1; index >= 0; index--) {
            Range range = ranges.get(index);
            if (number >= range.firstNumber && number <= range.lastNumber && range.hasFormat(id)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns null unless clOrdId ends with a digit. */
    private static @Nullable NumberedId parseId(String clOrdId) {
        int end = clOrdId.length();
        int start = end;
        while (start > Math.max(0, end - MAX_DIGIT_COUNT)
                && clOrdId.charAt(start - 1) >= '0'
                && clOrdId.charAt(start - 1) <= '9') {
            start--;
        }
        return start == end
                ? null
                : new NumberedId(clOrdId.substring(0, start), end - start, Long.parseLong(clOrdId, start, end, 10));
    }
}
