package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Times are simulated. A link that is cut closes after 3 s. */
class CutOffGatewayTest {
    private static final String DISCONNECT = "DISCONNECT UNAVAILABLE retryable";

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);

    CutOffGatewayTest() {
        cluster.publishCatalog(); // The initial catalog of gateway-0 lacks gateway-1.
    }

    @Test
    void shouldDisconnectOnlyTheSessionThatWaitsForTheUnreachableOwner() {
        TestClient otherClient = TestClient.createLoggedIn(cluster, 2, 0);
        otherClient.sendOrders(2, 1);
        otherClient.waitForResults();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");
        client.sendCancel(1, 1);

        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
        otherClient.sendOrders(2, 1);
        assertThat(otherClient.waitForResults()).containsExactly("ACCEPTED 2");
        client.logIn(1);
        assertThat(client.takeEvents()).containsExactly("NOT_SEQUENCED 1 retryable", "LOGIN 2");
    }

    @Test
    void shouldDeliverAnIdleMakersFillThroughAnotherGateway() {
        placeBid();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");

        assertFillArrivesAfterDisconnect();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDisconnectAnIdleMakerOnAReplacedOwner(boolean inMinority) {
        placeBid();
        cluster.world.getNetwork().cut("gateway-0", "partition-" + ScriptedCluster.SPARE_PARTITION_ID);
        cluster.takeOverPair(1, ScriptedCluster.SPARE_PARTITION_ID);
        if (inMinority) {
            cluster.world.getNetwork().cut("gateway-0", "gateway-1");
            cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);
            cluster.takeOverPair(2, ScriptedCluster.SPARE_PARTITION_ID);
        }

        assertFillArrivesAfterDisconnect();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void shouldKeepAnIdleMakerWhileAPartitionIsDown(boolean ownerDown, boolean otherGatewayDown) {
        placeBid();
        cluster.partitions
                .get(ownerDown ? 1 : ScriptedCluster.SPARE_PARTITION_ID)
                .process
                .kill();
        if (otherGatewayDown) {
            cluster.gatewayProcesses[1].kill();
        }

        cluster.runForMillis(8000);

        assertThat(client.takeEvents()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void shouldKeepASessionWhoseListOfTheUnreachablePairWasEmpty(boolean hadOrder, boolean resumed) {
        if (hadOrder) {
            placeBid();
            client.sendCancel(1, 1);
        }
        client.sendList(1);
        client.waitForResults();
        if (resumed) {
            client.logIn(0);
        }
        client.takeEvents();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");

        assertSessionContinues();
    }

    @Test
    void shouldKeepASessionThatHasListedTheOrdersOfAnotherKey() {
        placeBid();
        TestClient reader = new TestClient(cluster, 3);
        reader.apiKey = cluster.apiKeys.createKey(new ApiKeys.Identity(3, 1, false));
        reader.logIn(0);
        reader.sendList(1);
        assertThat(reader.waitForResults()).endsWith("OPEN_ORDER 1");
        cluster.world.getNetwork().cut("gateway-0", "partition-1");

        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
        assertThat(reader.takeEvents()).isEmpty();
    }

    @Test
    void shouldDisconnectAnIdleMakerWhoseOrderPrecedesItsLogin() {
        placeBid();
        client.logIn(0);
        client.takeEvents();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");

        assertFillArrivesAfterDisconnect();
    }

    @ParameterizedTest
    @ValueSource(strings = {"partition-0", "partition-2"})
    void shouldKeepAnIdleMakerUntilAnotherGatewayCanResumeIt(String partitionHost) {
        placeBid();
        client.sendOrders(2, 1);
        client.waitForResults();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");
        cluster.world.getNetwork().cut("gateway-1", partitionHost);
        assertSessionContinues();

        cluster.world.getNetwork().heal("gateway-1", partitionHost);
        cluster.waitUntil(() -> cluster.gateways[1].getNotReadyReason() == null);

        assertFillArrivesAfterDisconnect();
    }

    @Test
    @ExpectedToFail(
            value = "a resume needs a fence on the unreachable pair",
            withExceptions = BrokenPromiseException.class)
    void shouldServeTheOtherPairsOfAMakerThatKnowsOnlyTheCutOffGateway() {
        placeBid();
        client.sendOrders(2, 1);
        client.waitForResults();
        cluster.world.getNetwork().cut("gateway-0", "partition-1");
        cluster.runForMillis(8000);

        if (!client.connection.isOpen()) {
            client.logIn(0);
        }

        BrokenPromiseException.checkPromise(client.connection.isOpen(), "events=" + client.takeEvents());
        client.sendCancel(2, 2);
        assertThat(client.waitForResults()).singleElement().asString().startsWith("ACCEPTED");
    }

    private void assertSessionContinues() {
        cluster.runForMillis(8000);
        assertThat(client.takeEvents()).isEmpty();
        client.sendOrders(2, 1);
        assertThat(client.waitForResults()).singleElement().asString().startsWith("ACCEPTED");
    }

    private void placeBid() {
        client.sendOrder(1, Side.BUY, 100, 1);
        client.waitForResults();
        cluster.runForMillis(10);
        client.takeEvents();
    }

    private void assertFillArrivesAfterDisconnect() {
        TestClient taker = TestClient.createLoggedIn(cluster, 2, 1);
        taker.sendOrder(1, Side.SELL, 100, 1);
        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
        client.logIn(1);
        assertThat(client.takeEvents()).anyMatch(event -> event.startsWith("FILL"));
    }

    @Test
    void shouldDisconnectAfterRefusingAnOrderThatAnotherGatewayCanServe() {
        cluster.world.getNetwork().cut("gateway-0", "partition-1");
        cluster.runForMillis(7000);

        client.sendOrders(1, 1);
        cluster.runForMillis(200);

        assertThat(client.takeEvents()).endsWith(DISCONNECT);
    }

    @Test
    void shouldEndALoginInTheMinorityOfASplit() {
        cluster.world.getNetwork().cut("gateway-0", "partition-0");
        cluster.world.getNetwork().cut("gateway-0", "gateway-1");
        client.connect(0);
        client.sendLogin();

        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
    }

    @Test
    void shouldKeepTheSessionIfNoGatewayReachesTheOwner() {
        cluster.partitions.get(1).process.kill();
        cluster.runForMillis(7000);

        client.sendOrders(1, 1);
        client.sendCancel(1, 1);
        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).containsExactly("PAIR_UNAVAILABLE 1 retryable");
    }

    @Test
    void shouldKeepSessionsWhileTheOtherGatewayAndAnOwnerAreDown() {
        cluster.gatewayProcesses[1].kill();
        cluster.partitions.get(1).process.kill();
        cluster.runForMillis(7000);

        client.sendOrders(1, 1);
        cluster.runForMillis(1000);

        List<String> events = client.takeEvents();
        assertThat(events).isNotEmpty();
        BrokenPromiseException.checkPromise(!events.contains(DISCONNECT), "events=" + events);
    }

    @Test
    void shouldDisconnectASessionThatWaitsForAReplacedOwner() {
        cluster.world.getNetwork().cut("gateway-0", "partition-" + ScriptedCluster.SPARE_PARTITION_ID);
        cluster.takeOverPair(1, ScriptedCluster.SPARE_PARTITION_ID);
        client.sendCancel(1, 1);
        cluster.runForMillis(4000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
    }

    @Test
    void shouldDisconnectInAMinorityWhoseOwnersHaveNoQuorum() {
        cluster.world.getNetwork().cut("gateway-0", "gateway-1");
        stopAllCommits();
        client.sendCancel(1, 1);
        cluster.runForMillis(4000);

        assertThat(client.takeEvents()).containsExactly(DISCONNECT);
    }

    @Test
    void shouldKeepTheSessionIfNoGatewayHasAnOwnerWithAQuorum() {
        stopAllCommits();
        client.sendCancel(1, 1);
        cluster.runForMillis(7000);

        assertThat(client.takeEvents()).isEmpty();
    }

    private void stopAllCommits() {
        for (int pairId = 0; pairId <= 2; pairId++) {
            cluster.getPair(pairId).committing = false;
        }
    }

    @Test
    void shouldServeThePairAgainAfterTheCut() {
        cluster.world.getNetwork().cut("gateway-0", "partition-1");
        cluster.runForMillis(7000);
        cluster.world.getNetwork().heal("gateway-0", "partition-1");
        cluster.waitUntil(() -> cluster.gateways[0].getNotReadyReason() == null);

        client.sendOrders(1, 1);

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
    }
}
