package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Times are simulated. */
class SessionHandoverTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void shouldKeepASessionOnADrainingGatewayWhileItsResumeWouldWait() {
        TestClient affected = startTrading(1, 2);
        TestClient unaffected = startTrading(2, 1);
        cluster.partitions.get(2).process.kill();
        cluster.runForMillis(2000);

        cluster.drainFirstGateway();
        cluster.runForMillis(7000);
        assertThat(unaffected.takeEvents()).containsExactly("DISCONNECT UNAVAILABLE retryable");
        assertThat(affected.takeEvents()).isEmpty();

        cluster.takeOverPair(2, ScriptedCluster.SPARE_PARTITION_ID);
        assertThat(affected.waitForClose()).containsExactly("DISCONNECT UNAVAILABLE retryable");
    }

    @Test
    void shouldCloseTheFixPortBeforeEndingASessionThatWaitedForAnOutage() {
        TestClient client = startTrading(1, 2);
        cluster.partitions.get(2).process.kill();
        cluster.runForMillis(1000);
        cluster.drainFirstGateway();
        cluster.runForMillis(7000);
        assertThat(cluster.gateways[0].isHandingOverSessions()).isFalse();

        cluster.takeOverPair(2, ScriptedCluster.SPARE_PARTITION_ID);

        cluster.waitUntil(cluster.gateways[0]::isHandingOverSessions);
        cluster.runForMillis(200); // Two ticks of FixPort.
        assertThat(client.takeEvents()).isEmpty();
        assertThat(client.waitForClose()).containsExactly("DISCONNECT UNAVAILABLE retryable");
    }

    private TestClient startTrading(int sessionId, int pairId) {
        TestClient client = TestClient.createLoggedIn(cluster, sessionId, 0);
        client.sendList(pairId);
        client.waitForResults();
        return client;
    }
}
