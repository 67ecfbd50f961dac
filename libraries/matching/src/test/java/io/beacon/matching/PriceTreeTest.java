package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;

class PriceTreeTest {
    private PageStore store;
    private LevelSegments segments;
    private PriceTree tree;
    private TreeMap<Long, Integer> expectedLevels;

    @BeforeTry
    void createTree() {
        store = new PageStore(new PageAllocator());
        segments = new LevelSegments(new PageStore(new PageAllocator()));
        tree = new PriceTree(new TreeNodes(store), segments);
        expectedLevels = new TreeMap<>();
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void shouldEqualSortedMapWhileGrowingAndShrinking(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int phase = 0; phase < 6; phase++) {
            int targetCount = phase == 3 ? 0 : random.nextInt(phase % 2 == 0 ? 30_000 : 300);
            int pattern = random.nextInt(3);
            long start = random.nextLong(1L << 20, 1L << 62);
            for (int step = 1; expectedLevels.size() != targetCount; step++) {
                long key = pattern == 0 ? random.nextLong(Long.MAX_VALUE) : pattern == 1 ? start + step : start - step;
                if (expectedLevels.isEmpty() || (expectedLevels.size() < targetCount) == (random.nextInt(5) > 0)) {
                    addLevel(key);
                } else {
                    Long existingKey = expectedLevels.floorKey(key);
                    removeLevel(existingKey == null ? expectedLevels.lastKey() : existingKey);
                }
            }
            assertEqualLevels();
        }
    }

    @Example
    void shouldReuseNodesThatBecameUnderfull() {
        for (long key = 0; key < 400_000; key++) {
            addLevel(key);
            if (key >= 1_000 && key % 50 != 0) {
                removeLevel(key - 1_000);
            }
        }

        assertEqualLevels();
        assertThat(store.getSizeBytes() / expectedLevels.size()).isLessThan(80);
    }

    private void addLevel(long key) {
        int order = 1 + expectedLevels.size();
        if (expectedLevels.putIfAbsent(key, order) == null) {
            NativeMemory.putInt(
                    segments.getAddress(tree.findOrAddLevel(EntryRecord.BUY, key)) + LevelSegments.FIRST_ORDER, order);
        }
    }

    private void removeLevel(long key) {
        long level = segments.getAddress(tree.findOrAddLevel(EntryRecord.BUY, key));
        NativeMemory.putInt(level + LevelSegments.FIRST_ORDER, RecordPool.NO_RECORD);
        if (key % 2 == 0) {
            tree.removeLevel(key);
        } else {
            assertThat(tree.removeEmptyLevels(key)).isEqualTo(1);
        }
        assertThat(LevelSegments.isLastOfLevel(level, EntryRecord.BUY, key)).isFalse();
        expectedLevels.remove(key);
        assertThat(tree.getLevelCount()).isEqualTo(expectedLevels.size());
    }

    private void assertEqualLevels() {
        List<Map.Entry<Long, Integer>> levels = new ArrayList<>();
        long level = expectedLevels.isEmpty() ? PriceTree.NO_LEVEL : tree.findLevel(expectedLevels.lastKey());
        while (level != PriceTree.NO_LEVEL) {
            long key = NativeMemory.getLong(level);
            assertThat(tree.findLevel(key)).isEqualTo(level);
            levels.add(Map.entry(key, tree.getFirstOrder(level)));
            level = tree.findNextWorseLevel(level);
        }
        assertThat(levels)
                .isEqualTo(new ArrayList<>(expectedLevels.descendingMap().entrySet()));
    }
}
