package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client restarts while a pair that its key has used commits nothing. */
class LoginWithoutStateTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedPair pair = cluster.getPair(2);
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
    private final TestClient restartedClient = new TestClient(cluster, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDeliverAFillAfterThePairRecovers(boolean gatewayKilled) {
        client.sendOrders(2, 1);
        client.waitForResults();
        pair.committing = false;
        restartClient();
        if (gatewayKilled) {
            cluster.gatewayProcesses[1].kill();
        }
        cluster.takeOverPair(2, SPARE_PARTITION_ID);
        cluster.runForMillis(100);
        if (!restartedClient.connection.isOpen()) {
            restartedClient.logIn(0);
        }

        TestClient taker = TestClient.createLoggedIn(cluster, 2, 0);
        taker.sendOrder(2, Side.SELL, 100, 1);
        cluster.runForMillis(1000);

        assertThat(restartedClient.takeEvents()).containsOnlyOnce("FILL 1");
    }

    @Test
    void shouldCommitAnEarlierLoginsOrderBeforeLoginAccepted() {
        pair.committing = false;
        client.sendOrders(2, 1);
        cluster.runForMillis(5);
        restartClient();
        assertThat(restartedClient.takeEvents()).isEmpty();

        pair.committing = true;
        restartedClient.waitForLogin();

        assertThat(restartedClient.cursors)
                .containsEntry(2, pair.getChain(1).get(0).sequence());
    }

    private void restartClient() {
        client.close();
        restartedClient.connect(1);
        restartedClient.sendLogin();
        cluster.runForMillis(1000);
    }
}
