package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LevelTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldEqualASortedMapWhileItGrowsAndShrinks(boolean buy) {
        SplittableRandom random = new SplittableRandom(1);
        LevelTable table = new LevelTable(buy);
        NavigableMap<Long, BigInteger> expected = new TreeMap<>();
        List<long[]> orders = new ArrayList<>();

        for (int step = 0; step < 20_000 || !orders.isEmpty(); step++) {
            boolean adding = orders.isEmpty() || random.nextInt(10) < (step < 20_000 ? 7 : 2);
            long[] order = adding ? createOrder(random) : orders.remove(random.nextInt(orders.size()));
            long quantityChange = adding ? order[1] : -order[1];
            if (adding) {
                orders.add(order);
            }
            table.addQuantity(order[0], quantityChange);
            expected.merge(order[0], BigInteger.valueOf(quantityChange), BigInteger::add);
            assertThat(table.getQuantity(order[0])).isEqualTo(expected.get(order[0]));
            expected.remove(order[0], BigInteger.ZERO);
            if (step % 1000 == 0 || orders.isEmpty()) {
                assertThat(table.getLevelCount()).isEqualTo(expected.size());
                assertThat(listLevels(table))
                        .isEqualTo(List.copyOf((buy ? expected.descendingMap() : expected).entrySet()));
            }
        }
    }

    @Test
    void shouldFailOnANegativeTotal() {
        assertThatIllegalStateException().isThrownBy(() -> new LevelTable(true).addQuantity(1, -1));
    }

    private static long[] createOrder(SplittableRandom random) {
        long price = random.nextInt(100) == 0 ? Long.MAX_VALUE : random.nextLong(1, 3000);
        return new long[] {price, random.nextBoolean() ? Long.MAX_VALUE - random.nextInt(3) : random.nextLong(1, 9)};
    }

    private static List<Map.Entry<Long, BigInteger>> listLevels(LevelTable table) {
        List<Map.Entry<Long, BigInteger>> levels = new ArrayList<>();
        long nextPrice = 0;
        while (nextPrice >= 0) {
            nextPrice = table.visitLevels(nextPrice, 77, (price, quantity) -> levels.add(Map.entry(price, quantity)));
        }
        return levels;
    }
}
