package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private ScriptedCluster cluster;
    private TestClient client;
    private ScriptedPair pair;

    @AfterEach
    void checkBuffers() {
        cluster.assertNoBufferedRecords();
    }

    @Test
    void shouldObeyCreditLimitAndRefuseNothingInShortStall() {
        startCluster(Map.of());
        limitCredits(8);
        client.sendOrders(1, 100);
        cluster.runForMillis(39);
        assertThat(pair.uncommittedEntries).hasSize(8);

        pair.committing = true;

        assertThat(client.waitForResults()).hasSize(100).allMatch(event -> event.startsWith("ACCEPTED"));
        assertThat(pair.maxUncommittedCount).isEqualTo(8);
    }

    @Test
    void shouldRefuseNothingInShortCutover() {
        startCluster(Map.of());
        cluster.sealPair(1, SPARE_PARTITION_ID);
        for (int millis = 0; millis < 39; millis++) {
            client.sendOrders(1, 200);
            cluster.runForMillis(1);
        }

        cluster.activatePair(1);

        assertThat(client.waitForResults()).hasSize(7800).allMatch(event -> event.startsWith("ACCEPTED"));
    }

    @Test
    void shouldRefuseExpiredOrdersAndKeepCancelsInQueueOrder() {
        startCluster(Map.of());
        limitCredits(1);
        client.sendOrders(1, 2);
        client.sendCancel(1, 1);
        cluster.runForMillis(100);
        client.sendOrders(1, 1);
        client.sendCancel(1, 4);
        cluster.runForMillis(2);

        pair.committing = true;

        assertThat(client.waitForResults())
                .containsExactly("ACCEPTED 1", "OVERLOADED 2 retryable", "ACCEPTED 3", "ACCEPTED 4", "ACCEPTED 5");
        assertThat(pair.countEntries(EntryType.NEW_ORDER)).isEqualTo(2);
    }

    @Test
    void shouldRefuseOrdersWhilePairHasNoOwner() {
        startCluster(Map.of());
        cluster.partitions.get(1).process.kill();
        cluster.runForMillis(2);

        client.sendOrders(1, 1);
        client.sendOrders(2, 1);

        assertThat(client.waitForResults()).containsExactly("PAIR_UNAVAILABLE 1 retryable", "ACCEPTED 2");
        cluster.takeOverPair(1, SPARE_PARTITION_ID);
        cluster.runForMillis(5);
        assertThat(pair.countEntries(EntryType.NEW_ORDER)).isZero();
    }

    @Test
    void shouldRefuseOnlyFloodingSessionAndShortenItsQueue() {
        startCluster(Map.of());
        TestClient lightClient = TestClient.createLoggedIn(cluster, 2, 0);
        limitCredits(10);
        List<Integer> unresolvedCounts = new ArrayList<>();
        for (int millis = 0; millis < 700; millis++) {
            client.sendOrders(1, 50);
            lightClient.sendOrders(1, millis % 2);
            pair.commitEntries(10);
            cluster.runForMillis(1);
            unresolvedCounts.add(client.getUnresolvedCount());
        }
        pair.committing = true;

        assertThat(lightClient.waitForResults()).hasSize(350).allMatch(event -> event.startsWith("ACCEPTED"));
        assertThat(client.waitForResults()).hasSize(35_000).anyMatch(event -> event.startsWith("OVERLOADED"));
        assertThat(pair.getChain(1).size()).as("goodput").isGreaterThan(6000);
        assertThat(unresolvedCounts.get(60)).isBetween(50 * 45, 50 * 60);
        assertThat(unresolvedCounts.get(200)).isLessThan(50 * 45);
        assertThat(unresolvedCounts.subList(400, 700)).allMatch(count -> count < 50 * 10);
    }

    @Test
    void shouldRefuseEarlierByDelayThatOwnerExpects() {
        startCluster(Map.of());
        pair.expectedDelayMicros = 10_000;
        limitCredits(1);

        client.sendOrders(1, 3);
        cluster.runForMillis(31);
        pair.commitEntries(1);
        cluster.runForMillis(4);
        pair.committing = true;

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1", "ACCEPTED 2", "OVERLOADED 3 retryable");
    }

    @Test
    void shouldCarryCreditsAcrossHandoff() {
        startCluster(Map.of());
        limitCredits(8);
        cluster.migratePair(1, SPARE_PARTITION_ID);
        pair.committing = false;
        pair.publishing = false;

        client.sendOrders(1, 100);
        cluster.runForMillis(10);

        assertThat(pair.uncommittedEntries).hasSize(8);
        cluster.activatePair(1);
        assertThat(client.waitForResults()).hasSize(100).allMatch(event -> event.startsWith("ACCEPTED"));
    }

    @Test
    void shouldGiveCancelsReservedCreditsWithoutStarvingAnotherSession() {
        startCluster(Map.of());
        TestClient lightClient = TestClient.createLoggedIn(cluster, 2, 0);
        limitCredits(10);
        for (int count = 0; count < 1000; count++) {
            client.sendCancel(1, 1);
        }
        cluster.runForMillis(60);
        assertThat(pair.uncommittedEntries).hasSize(10);

        lightClient.sendOrders(1, 1);
        for (int millis = 0; millis < 10; millis++) {
            pair.commitEntries(10);
            cluster.runForMillis(1);
        }

        assertThat(lightClient.getUnresolvedCount()).isZero();
        pair.committing = true;
        assertThat(lightClient.waitForResults()).containsExactly("ACCEPTED 1");
        assertThat(client.waitForResults()).hasSize(1000);
        assertThat(pair.maxUncommittedCount).isEqualTo(11);
    }

    @Test
    void shouldPassCancelsAboveTheirShardsEqualShareOfASaturatedPair() {
        startCluster(Map.of());
        TestClient otherShardClient = TestClient.createLoggedIn(cluster, 2, 1);
        pair.extraCancelCreditCount = 40;
        limitCredits(20);
        for (int millis = 0; millis < 1000; millis++) {
            for (int count = 0; count < 7; count++) {
                client.sendCancel(1, 1);
            }
            otherShardClient.sendOrders(1, 10);
            pair.commitEntries(10);
            cluster.runForMillis(1);
        }
        int unresolvedCount = client.getUnresolvedCount();
        pair.committing = true;
        client.waitForResults();
        otherShardClient.waitForResults();

        assertThat(unresolvedCount).isLessThan(7 * 70);
    }

    @Test
    void shouldLimitOrderRateAndExemptCancels() {
        startCluster(Map.of("max_orders_per_second", 2));
        client.sendOrders(1, 3);
        client.sendCancel(1, 1);
        assertThat(client.waitForResults())
                .containsExactly("ACCEPTED 1", "ACCEPTED 2", "RATE_LIMIT 3 retryable", "ACCEPTED 4");

        cluster.runForMillis(500);
        client.sendOrders(1, 2);

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 5", "RATE_LIMIT 6 retryable");
    }

    @Test
    void shouldDisconnectAboveUnresolvedLimitAndResolveOnResume() {
        startCluster(Map.of("max_unresolved_count", 2));
        cluster.recordUsedPair(3, 1);
        client = TestClient.createLoggedIn(cluster, 3, 0);
        client.sendOrders(1, 3);
        assertThat(client.waitForClose()).containsExactly("DISCONNECT TOO_MANY_UNRESOLVED retryable");

        client.logIn(0);

        assertThat(client.takeEvents())
                .containsExactly("ACCEPTED 1", "ACCEPTED 2", "NOT_SEQUENCED 3 retryable", "LOGIN 2");
    }

    @Test
    void shouldDisconnectOnlySlowReaderAndReplayMoreThanItsBuffer() {
        startCluster(Map.of("max_session_buffer_bytes", 32 << 10));
        cluster.world.getNetwork().setSocketBufferBytes(4096);
        TestClient otherClient = TestClient.createLoggedIn(cluster, 2, 0);
        client.setReadPaused(true);
        for (int index = 0; index < 50; index++) {
            client.sendOrders(1, 20);
            otherClient.sendOrders(1, 1);
            assertThat(otherClient.waitForResults()).hasSize(1);
        }
        assertThat(cluster.gateways[0].getConnectionCount()).isEqualTo(1);

        client.logIn(0);

        assertThat(client.takeEvents()).hasSize(1001).endsWith("LOGIN 2");
        assertThat(pair.getChain(1).size() * Slot.SIZE_BYTES).isGreaterThan(32 << 10);
    }

    @Test
    void shouldCountHeldAcksTowardBufferLimit() {
        startCluster(Map.of("max_session_buffer_bytes", 10 * Slot.SIZE_BYTES));
        pair.committing = false;
        client.sendOrders(1, 1);
        client.sendOrders(2, 20);

        assertThat(client.waitForClose()).containsExactly("DISCONNECT SLOW_CONSUMER retryable");
        pair.committing = true;
    }

    @Test
    void shouldDisconnectLargestSessionWhenShardBufferIsFull() {
        startCluster(Map.of("max_shard_buffer_bytes", 100 * Slot.SIZE_BYTES));
        TestClient smallClient = TestClient.createLoggedIn(cluster, 2, 0);
        pair.committing = false;
        smallClient.sendOrders(1, 30);
        client.sendOrders(1, 80);

        assertThat(client.waitForClose()).containsExactly("DISCONNECT SLOW_CONSUMER retryable");
        pair.committing = true;
        assertThat(smallClient.waitForResults()).hasSize(30).allMatch(event -> event.startsWith("ACCEPTED"));
    }

    private void startCluster(Map<String, Integer> settings) {
        cluster = new ScriptedCluster(1, settings);
        client = TestClient.createLoggedIn(cluster, 1, 0);
        pair = cluster.getPair(1);
    }

    private void limitCredits(int creditLimit) {
        pair.creditLimit = creditLimit;
        pair.committing = false;
        cluster.runForMillis(2);
    }
}
