package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;

/** Each occupied level has one order, so that every removal leaves an empty level. */
class BookSideTest {
    private LevelSegments segments;
    private PriceTree tree;
    private BookSide side;
    private TreeMap<Long, Integer> expectedOrders;
    private int lastOrder;

    @BeforeTry
    void createSide() {
        PageStore store = new PageStore(new PageAllocator());
        segments = new LevelSegments(store);
        side = new BookSide(EntryRecord.BUY, new TreeNodes(store), segments, () -> Integer.MAX_VALUE);
        tree = side.getTree();
        expectedOrders = new TreeMap<>();
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void shouldSkipAndBoundEmptyLevels(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int phase = 0; phase < 8; phase++) {
            long keyCount = 1L << random.nextInt(4, 20);
            int targetCount = random.nextInt(1 << random.nextInt(14));
            boolean removesBest = random.nextInt(3) == 0;
            for (int step = 0; step < 10_000; step++) {
                long key = random.nextLong(keyCount);
                if (expectedOrders.size() <= targetCount) {
                    addOrder(key);
                } else {
                    Long existingKey = expectedOrders.ceilingKey(key);
                    removeOrder(removesBest || existingKey == null ? expectedOrders.lastKey() : existingKey);
                }
                assertOrdersAround(key);
            }
        }
    }

    @Example
    void shouldRetainActiveLevelsAfterObsoleteOnesReachedTheLimit() {
        addOrder(30_000);
        for (long key = 0; key < 10_000; key++) {
            addOrder(key);
            removeOrder(key);
        }
        for (int round = 0; round < 20; round++) {
            for (long key = 20_000; key < 20_500; key++) {
                addOrder(key);
                removeOrder(key);
            }
        }
        int levelCount = tree.getLevelCount();

        for (long key = 20_000; key < 20_500; key++) {
            addOrder(key);
        }
        assertThat(tree.getLevelCount()).isEqualTo(levelCount);
    }

    private void addOrder(long key) {
        if (expectedOrders.putIfAbsent(key, ++lastOrder) == null) {
            NativeMemory.putInt(segments.getAddress(side.findOrAddLevel(key)) + LevelSegments.FIRST_ORDER, lastOrder);
            side.onOrderAdded(key, 1);
        }
    }

    private void removeOrder(long key) {
        int index = side.findOrAddLevel(key);
        long level = segments.getAddress(index);
        assertThat(NativeMemory.getInt(level + LevelSegments.FIRST_ORDER)).isEqualTo(expectedOrders.remove(key));
        NativeMemory.putInt(level + LevelSegments.FIRST_ORDER, RecordPool.NO_RECORD);
        side.onOrderRemoved(index, level, 1);
    }

    private void assertOrdersAround(long key) {
        assertThat(tree.getLevelCount() - expectedOrders.size()).isBetween(0, BookSide.MAX_EMPTY_LEVEL_COUNT);
        assertThat(side.getBestKey()).isEqualTo(expectedOrders.isEmpty() ? BookSide.NO_KEY : expectedOrders.lastKey());
        Long occupiedKey = expectedOrders.ceilingKey(key);
        if (occupiedKey != null) {
            Map.Entry<Long, Integer> next = expectedOrders.lowerEntry(occupiedKey);
            assertThat(side.findFirstOrderAfter(occupiedKey))
                    .isEqualTo(next == null ? RecordPool.NO_RECORD : next.getValue());
        }
    }
}
