package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
    private static final int MAX_SLOT_COUNT = 400;

    private final ScriptedCluster cluster =
            new ScriptedCluster(1, Map.of("max_shard_buffer_bytes", MAX_SLOT_COUNT * Slot.SIZE_BYTES));

    /** Each session stays far below its own limit, and the commands arrive between two sweeps. */
    @Test
    void shouldBoundSlotsWhenSessionsSendTenTimesTheBudgetAtOnce() {
        List<TestClient> clients = IntStream.rangeClosed(1, 40)
                .mapToObj(sessionId -> TestClient.createLoggedIn(cluster, sessionId, 0))
                .toList();
        cluster.getPair(1).committing = false;

        clients.forEach(client -> client.sendOrders(1, 100));
        cluster.runForMillis(5);

        assertThat(cluster.gateways[0].getBufferedRecordCount()).isLessThanOrEqualTo(MAX_SLOT_COUNT);
        cluster.getPair(1).committing = true;
        cluster.runForMillis(100);
        for (TestClient client : clients) {
            client.logIn(0);
            assertThat(client.takeEvents()).endsWith("LOGIN 2");
        }
        cluster.assertNoBufferedRecords();
    }
}
