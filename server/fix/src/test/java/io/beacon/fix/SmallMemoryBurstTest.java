package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A thread has a quarter of the default memory for each of its connections, and every session cancels its orders. */
class SmallMemoryBurstTest extends VenueTest {
    private static final int SESSION_COUNT = 64;
    private static final int ORDER_COUNT = 50;

    SmallMemoryBurstTest() {
        super(new FixSettings(1, "BEACON", 4096, 10_000, SESSION_COUNT, 100_000, 10_000, 16_384, 3 << 20));
    }

    @Test
    void shouldKeepEverySessionWhenAllCancelAtOnce() {
        long closedCount = countClosedSessions(0);

        checkPromise(closedCount == 0, "closedCount=" + closedCount);
    }

    @Test
    void shouldKeepEverySessionWhenTheyCancelInTurn() {
        assertThat(countClosedSessions(20)).isZero();
    }

    private long countClosedSessions(int intervalMillis) {
        List<RawClient> clients =
                IntStream.rangeClosed(1, SESSION_COUNT).mapToObj(this::logOn).toList();
        for (RawClient client : clients) {
            IntStream.range(0, ORDER_COUNT)
                    .forEach(index -> client.sendMessage("D", "11=" + index + "|40=2|44=1|38=1|" + BUY));
            IntStream.range(0, ORDER_COUNT)
                    .forEach(index -> assertThat(client.readMessage()).contains("|150=0|"));
        }

        for (RawClient client : clients) {
            client.sendText(IntStream.range(0, ORDER_COUNT)
                    .mapToObj(index -> client.formatMessage("F", "11=cancel-" + index + "|41=" + index + "|" + BUY))
                    .collect(Collectors.joining()));
            venue.runForMillis(intervalMillis);
        }

        clients.forEach(client ->
                venue.waitUntil(() -> client.isClosed() || client.hasMessage("11=cancel-" + (ORDER_COUNT - 1))));
        long closedCount = clients.stream().filter(RawClient::isClosed).count();
        assertThat(venue.listLogMessages())
                .filteredOn(message -> message.contains("SESSION_MEMORY_LIMIT"))
                .hasSizeGreaterThanOrEqualTo((int) closedCount);
        return closedCount;
    }
}
