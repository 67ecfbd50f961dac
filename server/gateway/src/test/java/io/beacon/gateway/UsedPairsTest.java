package io.beacon.gateway;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.KeyState;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UsedPairsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedPair registry = cluster.getPair(0);
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);

    @Test
    void shouldRecordAPairOnceForAllLogins() {
        client.sendOrders(1, 3);
        client.waitForResults();
        TestClient restarted = TestClient.createLoggedIn(cluster, 1, 1);
        registry.committing = false;

        restarted.sendCancel(1, 1);

        assertThat(restarted.waitForResults()).startsWith("ACCEPTED 1");
        assertThat(registry.countEntries(EntryType.SESSION_USE)).isEqualTo(1);
    }

    @Test
    void shouldRecordThePairsOfABurstTogether() {
        IntStream.rangeClosed(3, 600).forEach(pairId -> cluster.addPair(pairId, 1));
        cluster.publishCatalog();
        IntStream.rangeClosed(3, 600).forEach(cluster::activatePair);
        cluster.runForMillis(100);

        IntStream.rangeClosed(1, 600).forEach(pairId -> client.sendCancel(pairId, 1));

        assertThat(client.waitForResults()).hasSize(600);
        assertThat(registry.countEntries(EntryType.SESSION_USE)).isLessThan(60);
        assertThat(TestClient.createLoggedIn(cluster, 1, 1).cursors).isEqualTo(client.cursors);
    }

    @Test
    void shouldForwardNothingBeforeThePairIsRecorded() {
        registry.committing = false;
        client.sendOrders(1, 1);
        client.sendCancel(1, 1);
        cluster.runForMillis(200);
        assertThat(cluster.getPair(1).getChain(1)).isEmpty();

        cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);

        assertThat(client.waitForResults()).startsWith("ACCEPTED 1", "ACCEPTED 2");
    }

    @Test
    void shouldRefuseOnlyOrdersOnUnrecordedPairsWithoutTheRegistry() {
        client.sendOrders(1, 1);
        client.waitForResults();
        cluster.partitions.get(0).process.kill();

        client.sendOrders(2, 1);
        client.sendOrders(1, 1);

        assertThat(client.waitForResults()).containsExactly("PAIR_UNAVAILABLE 2 retryable", "ACCEPTED 3");
    }

    @Test
    void shouldRefuseACancelOnAnUnrecordedPairAfterALongOutageOfTheRegistry() {
        client.sendOrders(1, 1);
        client.waitForResults();
        cluster.partitions.get(0).process.kill();

        client.sendCancel(2, 1);
        client.sendOrders(1, 1);
        cluster.runForMillis(3_100);

        assertThat(client.waitForResults()).containsExactly("PAIR_UNAVAILABLE 2 retryable", "ACCEPTED 3");
        cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);
        cluster.runForMillis(500);
        assertThat(cluster.getPair(2).countEntries(EntryType.CANCEL)).isZero();
        client.sendCancel(2, 1);
        assertThat(client.waitForResults()).containsExactly("REJECTED 4 UNKNOWN_ORDER");
    }

    @Test
    void shouldKeepACancelOnAnUnrecordedPairDuringAShorterOutageOfTheRegistry() {
        cluster.partitions.get(0).process.kill();
        client.sendCancel(2, 1);
        cluster.runForMillis(2_500);

        cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);

        assertThat(client.waitForResults()).containsExactly("REJECTED 1 UNKNOWN_ORDER");
    }

    @Test
    void shouldNotRecordThePairOfARefusedOrder() {
        cluster.partitions.get(2).process.kill();
        cluster.runForMillis(10);
        client.sendOrders(2, 1);
        assertThat(client.waitForResults()).containsExactly("PAIR_UNAVAILABLE 1 retryable");

        assertThat(TestClient.createLoggedIn(cluster, 1, 1).generation).isEqualTo(2);
    }

    @Test
    void shouldNotRecordAPairForASupersededLogin() {
        cluster.world.getNetwork().cut("gateway-0", "partition-0");
        TestClient.createLoggedIn(cluster, 1, 1);
        client.sendCancel(1, 1);
        cluster.runForMillis(20);

        cluster.world.getNetwork().healAll();

        assertThat(client.waitForClose()).containsExactly("DISCONNECT SUPERSEDED");
        assertThat(cluster.getPair(1).countEntries(EntryType.CANCEL)).isZero();
        cluster.runForMillis(1000);
        cluster.assertNoBufferedRecords();
    }

    @Test
    void shouldFenceEveryPairOnceAfterARestore() {
        client.sendOrders(1, 1);
        client.waitForResults();
        recordRestore();

        for (int loginIndex = 0; loginIndex < 2; loginIndex++) {
            assertThat(TestClient.createLoggedIn(cluster, 1, 1).cursors).isEqualTo(client.cursors);
            assertThat(cluster.getPair(2).countEntries(EntryType.SESSION_FENCE)).isEqualTo(1);
        }
    }

    @Test
    @ExpectedToFail(
            value = "only a pair knows whether a session has used it",
            withExceptions = BrokenPromiseException.class)
    void shouldNotFenceAnUnusedPairForEachKeyAfterARestore() {
        recordRestore();

        IntStream.rangeClosed(1, 9).forEach(sessionId -> TestClient.createLoggedIn(cluster, sessionId, 1));

        long fenceCount = cluster.getPair(2).countEntries(EntryType.SESSION_FENCE);
        assertThat(fenceCount).isLessThanOrEqualTo(9);
        checkPromise(fenceCount <= 1, "fenceCount=" + fenceCount);
    }

    @Test
    void shouldFindThePairsOfALoginFromBeforeTheUpgrade() {
        Map<Integer, Long> earlierCursors = commitLoginOfFeatureLevel1();

        for (int loginIndex = 0; loginIndex < 2; loginIndex++) {
            assertThat(TestClient.createLoggedIn(cluster, 1, 1).cursors).isEqualTo(earlierCursors);
            assertThat(cluster.getPair(2).countEntries(EntryType.SESSION_FENCE)).isEqualTo(1);
        }
    }

    @Test
    void shouldNotCompleteASetWhosePairsWereLostWithTheirOwner() {
        recordRestore();
        Map<Integer, Long> earlierCursors = commitLoginOfFeatureLevel1();
        cluster.getPair(1).committing = false;
        TestClient interrupted = new TestClient(cluster, 1);
        interrupted.connect(1);
        interrupted.sendLogin();
        cluster.runForMillis(20);
        registry.committing = false;
        cluster.getPair(1).committing = true;
        interrupted.waitForLogin();
        interrupted.close();
        cluster.runForMillis(20);

        cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);
        cluster.runForMillis(20);

        assertThat(TestClient.createLoggedIn(cluster, 1, 1).cursors).isEqualTo(earlierCursors);
    }

    /** Such a login has no connection position, and records no pair. Returns the cursors after its order on pair 1. */
    private Map<Integer, Long> commitLoginOfFeatureLevel1() {
        client.close();
        cluster.runForMillis(20);
        commitEntry(registry, EntryType.SESSION_LOGIN, entry -> entry.clientOrderId(1));
        ScriptedPair pair = cluster.getPair(1);
        commitEntry(
                pair, EntryType.NEW_ORDER, entry -> entry.requestSequence(RequestSequences.createRequestSequence(2, 1))
                        .side(Side.BUY)
                        .orderType(OrderType.GOOD_TILL_CANCELLED)
                        .clientOrderId(1)
                        .price(100)
                        .quantity(1));
        cluster.runForMillis(20);
        assertThat(registry.countEntries(EntryType.SESSION_USE)).isZero();
        assertThat(pair.getChain(1)).singleElement().returns(OutcomeType.ACCEPTED, OutcomeDecoder::outcomeType);
        return Map.of(1, pair.getChain(1).get(0).sequence());
    }

    /** The entry has the gatewayId, sessionId and accountId of the first login. */
    private void commitEntry(ScriptedPair pair, EntryType entryType, Consumer<EntryEncoder> fieldWriter) {
        EntryDecoder login = registry.entries.stream()
                .filter(entry -> entry.entryType() == EntryType.SESSION_LOGIN)
                .findFirst()
                .orElseThrow();
        byte[] bytes = new byte[Records.ENTRY_LENGTH];
        fieldWriter.accept(new EntryEncoder()
                .wrap(new UnsafeBuffer(bytes), 0)
                .entryType(entryType)
                .gatewayId(login.gatewayId())
                .sessionId(login.sessionId())
                .accountId(login.accountId()));
        pair.uncommittedEntries.add(bytes);
        pair.commitEntries(Integer.MAX_VALUE);
    }

    private void recordRestore() {
        cluster.catalogKeys =
                KeyState.EMPTY.withLostRange(new KeyState.LostRange(new KeyState.SessionIdRange(10, 20), 5));
        cluster.publishCatalog();
    }

    @Test
    void shouldNotRepeatTheGenerationsThatTheRegistryHasLost() {
        for (int loginIndex = 0; loginIndex < 3; loginIndex++) {
            client.logIn(0);
            client.sendOrder(1, Side.BUY, 100, 1);
            client.waitForResults();
        }
        cluster.loseRegistry();
        recordRestore();
        cluster.gatewayProcesses[1].kill();
        cluster.startGateway(1);
        cluster.runForMillis(100);

        TestClient restarted = TestClient.createLoggedIn(cluster, 1, 1);

        assertThat(restarted.cursors).isEqualTo(client.cursors);
        restarted.sendCancel(1, 1);
        assertThat(restarted.waitForResults()).startsWith("ACCEPTED 1");
    }
}
