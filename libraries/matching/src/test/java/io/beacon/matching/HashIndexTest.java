package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HashIndexTest {
    private static final int KEY_COUNT = 200_000;
    private static final int INT_KEY_OFFSET = 8;
    private static final int LONG_KEY_OFFSET = 16;

    record KeyPattern(String name, IntUnaryOperator intKeys, LongUnaryOperator longKeys) {}

    static Stream<KeyPattern> createPatterns() {
        return Stream.of(
                new KeyPattern("consecutive", number -> 1, number -> number),
                new KeyPattern("high bits", number -> 1, number -> number << 45),
                new KeyPattern("equal halves", number -> 0, number -> number << 32 | number),
                new KeyPattern("reversed bits", number -> -1, Long::reverse),
                new KeyPattern("golden ratio", number -> 1, number -> number * 0x9E3779B97F4A7C15L),
                new KeyPattern("one identifier", number -> number, number -> 1),
                new KeyPattern("equal keys", number -> number, number -> number),
                new KeyPattern("constant sum", number -> number, number -> -number));
    }

    @ParameterizedTest
    @MethodSource("createPatterns")
    void shouldStayCompactAndFindEveryKey(KeyPattern pattern) {
        PageStore store = new PageStore(new PageAllocator());
        RecordPool records = new RecordPool(store, PageAllocator.LINE_LENGTH, PageTable.NO_PADDING);
        HashIndex index = new HashIndex(store, records, INT_KEY_OFFSET, LONG_KEY_OFFSET, 0);
        int[] intKeys = IntStream.range(0, KEY_COUNT).map(pattern.intKeys()).toArray();
        long[] longKeys = IntStream.range(0, KEY_COUNT)
                .asLongStream()
                .map(pattern.longKeys())
                .toArray();
        int[] expectedRecords = IntStream.range(0, KEY_COUNT)
                .map(number -> records.allocateRecord())
                .toArray();
        long recordBytes = store.getSizeBytes();

        for (int number = 0; number < KEY_COUNT; number++) {
            long record = records.getWritableAddress(expectedRecords[number]);
            NativeMemory.putInt(record + INT_KEY_OFFSET, intKeys[number]);
            NativeMemory.putLong(record + LONG_KEY_OFFSET, longKeys[number]);
            index.addRecord(index.locateKey(intKeys[number], longKeys[number]), expectedRecords[number]);
        }
        for (int number = 0; number < KEY_COUNT; number += 3) {
            index.removeRecord(index.locateKey(intKeys[number], longKeys[number]), expectedRecords[number]);
            expectedRecords[number] = RecordPool.NO_RECORD;
        }

        assertThat((store.getSizeBytes() - recordBytes) / KEY_COUNT).isLessThan(12);
        assertThat(IntStream.range(0, KEY_COUNT)
                        .map(number -> index.findRecord(
                                index.locateKey(intKeys[number], longKeys[number]), intKeys[number], longKeys[number]))
                        .toArray())
                .isEqualTo(expectedRecords);
    }
}
