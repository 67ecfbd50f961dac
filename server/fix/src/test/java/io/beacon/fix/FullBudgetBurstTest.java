package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open orders fill a thread that has the default memory for each of its connections, and every session then cancels. */
class FullBudgetBurstTest extends VenueTest {
    private static final int SESSION_COUNT = 96;
    private static final int ORDER_BATCH_COUNT = 36;
    private static final int BATCH_SIZE = 10;

    FullBudgetBurstTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, SESSION_COUNT, 100_000, 10_000, 16_384, 18 << 20));
    }

    @Test
    void shouldKeepEverySessionWhenAllCancelAtOnce() {
        List<RawClient> clients =
                IntStream.rangeClosed(1, SESSION_COUNT).mapToObj(this::logOn).toList();
        long refusalCount = 0;
        for (int batchIndex = 0; batchIndex < ORDER_BATCH_COUNT; batchIndex++) {
            for (RawClient client : clients) {
                refusalCount += placeOrders(client, batchIndex * BATCH_SIZE);
            }
        }
        assertThat(refusalCount).isPositive();

        for (RawClient client : clients) {
            client.sendText(IntStream.range(0, BATCH_SIZE)
                    .mapToObj(index -> client.formatMessage("F", "11=cancel-" + index + "|41=" + index + "|" + BUY))
                    .collect(Collectors.joining()));
        }

        clients.forEach(client ->
                venue.waitUntil(() -> client.isClosed() || client.hasMessage("11=cancel-" + (BATCH_SIZE - 1))));
        assertThat(clients.stream().filter(RawClient::isClosed).count()).isZero();
    }

    /** Returns the number of orders that were refused for memory. */
    private static long placeOrders(RawClient client, int firstId) {
        IntStream.range(firstId, firstId + BATCH_SIZE)
                .forEach(id -> client.sendMessage("D", "11=" + id + "|40=2|44=1|38=1|" + BUY));
        return IntStream.range(0, BATCH_SIZE)
                .filter(index -> client.readMessage().contains(Failure.MEMORY_LIMIT))
                .count();
    }
}
