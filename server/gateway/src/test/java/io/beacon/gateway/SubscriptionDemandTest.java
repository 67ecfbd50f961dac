package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubscriptionDemandTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedPair pair = cluster.getPair(1);

    @Test
    void shouldSubscribeWhenASessionFirstUsesThePair() {
        runOnlySecondShard();
        ScriptedPartition target = cluster.partitions.get(SPARE_PARTITION_ID);
        cluster.migratePair(1, SPARE_PARTITION_ID);
        TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
        assertThat(target.subscribeCount).isZero();

        client.sendOrders(1, 1);
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
        assertThat(target.subscribeCount).isEqualTo(1);
    }

    @Test
    void shouldNotRefuseAnOrderThatWaitsForTheFirstResponse() {
        runOnlySecondShard();
        TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(200);
        pair.publishing = true;

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
    }

    @Test
    void shouldNotRecoverTheGapOfAPairWithoutSessions() {
        TestClient client = TestClient.createLoggedIn(cluster, 1, 1);
        cluster.feeds.forEach(feed -> feed.process.pause());
        cluster.gatewayProcesses[0].pause();
        cluster.world.getNetwork().resetConnections("gateway-0", "partition-1", 0);
        client.sendOrders(1, 100);
        client.waitForResults();
        pair.discardRetainedOutcomes();

        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(150);

        assertThat(cluster.gateways[0].getNotReadyReason()).isNull();
    }

    private void runOnlySecondShard() {
        cluster.gatewayProcesses[0].kill();
        cluster.gatewayProcesses[1].kill();
        cluster.startGateway(0, 1);
        cluster.runForMillis(20);
        assertThat(cluster.gateways[0].getNotReadyReason()).isNull();
    }
}
