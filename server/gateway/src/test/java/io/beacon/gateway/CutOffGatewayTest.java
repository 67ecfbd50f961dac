package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        otherClient.sendOrders(1, 1);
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
