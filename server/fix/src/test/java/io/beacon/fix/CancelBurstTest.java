package io.beacon.fix;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A thread has half of the default connections and memory, and open orders fill most of it. */
class CancelBurstTest extends VenueTest {
    private static final int ORDER_COUNT = 250;

    CancelBurstTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, 512, 100_000, 10_000, 16_384, 96 << 20));
    }

    @Test
    void shouldServeEverySessionWhenAllCancelTheirOrdersAtOnce() {
        List<RawClient> clients =
                IntStream.rangeClosed(1, 450).mapToObj(this::logOn).toList();
        clients.forEach(client -> placeBids(client, ORDER_COUNT));

        for (RawClient client : clients) {
            client.sendText(IntStream.range(0, ORDER_COUNT)
                    .mapToObj(index -> client.formatMessage("F", "11=cancel-" + index + "|41=" + index + "|" + BUY))
                    .collect(Collectors.joining()));
        }

        for (RawClient client : clients) {
            IntStream.range(0, ORDER_COUNT).forEach(index -> client.expectMessage("150=4|11=cancel-" + index));
        }
    }
}
