package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real clients and real gateways, in simulated time. */
class GatewayReturnTest {
    private static final int SESSION_COUNT = 40;
    private static final int STANDBY_CONNECTION_COUNT = 1;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void shouldBalanceTheGatewaysOnceTheRestartedOneReachesEveryPair() {
        cluster.clientProcess.execute(this::startSessions);
        cluster.runForMillis(1000);
        cluster.gatewayProcesses[0].kill();
        cluster.runForMillis(1000);
        cluster.getPair(2).active = false;
        cluster.startGateway(0);
        cluster.runForMillis(30_000);
        assertThat(cluster.gateways[1].getConnectionCount()).isEqualTo(SESSION_COUNT);

        cluster.activatePair(2);
        cluster.runForMillis(23_000);

        assertThat(cluster.gateways)
                .allMatch(gateway -> gateway.getConnectionCount() == SESSION_COUNT / 2 + STANDBY_CONNECTION_COUNT);
    }

    private void startSessions() {
        ClientContext context =
                new ClientContext(cluster.clientProcess.getEnvironment(), ClientSettings.createDefault());
        SessionListener listener = new SessionListener() {
            @Override
            public void onAck(long tag, ExecutionReportDecoder report) {}

            @Override
            public void onRefusal(long tag, RefusalDecoder refusal) {}
        };
        for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
            var gateways =
                    List.of(cluster.getGatewayAddress(sessionId % 2), cluster.getGatewayAddress(1 - sessionId % 2));
            new ClientSession(context, gateways, cluster.createKey(sessionId), false, listener).start();
        }
    }
}
