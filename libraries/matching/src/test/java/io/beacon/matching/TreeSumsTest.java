package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;

class TreeSumsTest {
    private static final int LEVEL_COUNT = 6 * TreeSums.MAX_LAZY_LEVEL_COUNT;

    private LevelSegments segments;
    private PriceTree tree;

    @BeforeTry
    void createTree() {
        PageStore store = new PageStore(new PageAllocator());
        segments = new LevelSegments(store);
        tree = new PriceTree(new TreeNodes(store), segments);
    }

    /** The tree passes MAX_LAZY_LEVEL_COUNT in both directions. */
    @Property(tries = 3, shrinking = ShrinkingMode.OFF)
    void shouldEqualSumOfSortedMapWhileGrowingAndShrinking(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TreeMap<Long, Long> quantities = new TreeMap<>();
        for (int targetCount : new int[] {LEVEL_COUNT / 3, 1, LEVEL_COUNT / 3}) {
            while (quantities.size() != targetCount) {
                long key = random.nextLong(LEVEL_COUNT);
                if (quantities.isEmpty() || (quantities.size() < targetCount) == (random.nextInt(5) > 0)) {
                    long quantity = random.nextLong(1, 1L << 40);
                    quantities.merge(key, quantity, Long::sum);
                    addQuantity(key, quantity);
                } else {
                    key = Objects.requireNonNullElse(quantities.floorKey(key), quantities.lastKey());
                    addQuantity(key, -Objects.requireNonNull(quantities.remove(key)));
                    tree.removeLevel(key);
                }
                if (random.nextInt(2_000) == 0) {
                    verifySum(
                            tree,
                            key,
                            quantities.tailMap(key).values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum());
                }
            }
        }
    }

    @Example
    void shouldRecomputeOnlyLeavesThatWereStaleInSmallTree() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < LEVEL_COUNT; count++) {
            addQuantity(random.nextLong(PriceTree.MAX_KEY), 1);
        }

        long previousCount = tree.getRecomputedLeafCount();
        verifySum(tree, 0, LEVEL_COUNT);

        assertThat(tree.getRecomputedLeafCount() - previousCount)
                .isLessThan(TreeSums.MAX_LAZY_LEVEL_COUNT / (TreeNodes.MAX_SLOT_COUNT / 2));
    }

    private void addQuantity(long key, long quantity) {
        tree.addQuantity(segments.getAddress(tree.findOrAddLevel(EntryRecord.BUY, key)), quantity);
    }

    private static void verifySum(PriceTree tree, long minKey, long expectedQuantity) {
        QuantitySum actual = new QuantitySum();
        QuantitySum expected = new QuantitySum();
        tree.sumLevelsFrom(minKey, actual);
        expected.addQuantity(expectedQuantity);
        assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    }
}
