package io.beacon.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.Side;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OpenOrdersTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final OpenOrders orders = new OpenOrders(999_999, 4);

    @Test
    void shouldAgreeWithAMapThroughRandomChanges() {
        Map<Long, Long> priceById = new HashMap<>();
        for (long step = 1; step <= 100_000; step++) {
            if (priceById.isEmpty() || random.nextInt(1000) < 502) {
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                long clientOrderId = orders.addOrder(side, step, 1);
                assertThat(clientOrderId).isPositive();
                assertThat(OpenOrders.getSide(clientOrderId)).isEqualTo(side);
                assertThat(priceById.put(clientOrderId, step)).isNull();
            } else {
                long clientOrderId =
                        random.nextBoolean() ? orders.chooseRecentOrder(random) : orders.chooseUniformOrder(random);
                assertThat(orders.getPrice(clientOrderId)).isEqualTo(priceById.remove(clientOrderId));
                orders.removeOrder(clientOrderId);
                orders.removeOrder(clientOrderId);
                orders.removeOrder(orders.createTransientId(Side.BUY));
            }
            assertThat(orders.getCount()).isEqualTo(priceById.size());
        }
        Set<Long> chosenIds = new HashSet<>();
        for (int draw = 0; draw < 50 * priceById.size(); draw++) {
            chosenIds.add(orders.chooseUniformOrder(random));
        }
        assertThat(chosenIds).isNotEmpty().isEqualTo(priceById.keySet());
    }

    @Test
    void shouldChooseTheNewestOpenOrderAsTheRecentOne() {
        orders.addOrder(Side.BUY, 1, 1);
        long expectedId = orders.addOrder(Side.BUY, 2, 1);
        orders.removeOrder(orders.addOrder(Side.BUY, 3, 1));
        assertThat(orders.chooseRecentOrder(random)).isEqualTo(expectedId);
    }
}
