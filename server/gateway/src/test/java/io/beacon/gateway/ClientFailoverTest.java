package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions of the Java client send a command every 10 ms to gateway 0, and have a standby connection. Times are simulated. */
class ClientFailoverTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<ClientSession> sessions = new ArrayList<>();
    private long maxResponseMillis;

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void shouldLeaveAPausedGatewayWithin200Millis(int sessionCount) {
        startSessions(sessionCount, false);

        cluster.gatewayProcesses[0].pause();
        cluster.runForMillis(2000);

        assertThat(maxResponseMillis).isBetween(80L, 200L);
        assertSessions(1, 2);
    }

    @Test
    void shouldLogInOnTheStandbyConnectionWithoutAHandshake() {
        cluster.world
                .getNetwork()
                .setLinkDelayNanos(getClientHost(), cluster.getGatewayAddress(1).host(), MILLISECONDS.toNanos(50));
        startSessions(1, false);
        assertThat(cluster.gateways[1].getConnectionCount()).isEqualTo(1);

        cluster.gatewayProcesses[0].kill();
        cluster.runForMillis(150);

        assertSessions(1, 2);
    }

    @Test
    void shouldStayThroughAShortPauseWithCancelOnDisconnect() {
        startSessions(1, true);

        cluster.gatewayProcesses[0].pause();
        cluster.runForMillis(400);
        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(2000);

        assertSessions(0, 1);
    }

    @Test
    void shouldStayWhenBothGatewaysAreSilent() {
        startSessions(1, false);

        cluster.gatewayProcesses[0].pause();
        cluster.gatewayProcesses[1].pause();
        cluster.runForMillis(600);
        cluster.gatewayProcesses[1].resume();
        cluster.runForMillis(15);
        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(2000);

        assertSessions(0, 1);
    }

    @Test
    void shouldStayAfterAPauseOfTheClient() {
        startSessions(1, false);

        cluster.gatewayProcesses[0].pause();
        cluster.runForMillis(50);
        cluster.clientProcess.pause();
        cluster.runForMillis(500);
        cluster.clientProcess.resume();
        cluster.runForMillis(10);
        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(2000);

        assertSessions(0, 1);
    }

    @Test
    void shouldCloseTheStandbyConnectionWithTheLastSession() {
        startSessions(2, false);

        cluster.clientProcess.execute(() -> sessions.forEach(ClientSession::close));
        cluster.runForMillis(300);

        assertThat(cluster.gateways).allMatch(gateway -> gateway.getConnectionCount() == 0);
    }

    private String getClientHost() {
        return cluster.clientProcess.getHost().getName();
    }

    private void assertSessions(int expectedGatewayIndex, int expectedGeneration) {
        assertThat(sessions).allSatisfy(session -> {
            assertThat(session.isLoggedIn()).isTrue();
            assertThat(session.getGatewayAddress()).isEqualTo(cluster.getGatewayAddress(expectedGatewayIndex));
            assertThat(session.getGeneration()).isEqualTo(expectedGeneration);
        });
    }

    /** Runs until the client's initial timeout has decayed, which takes longer than the gateway's login timeout. */
    private void startSessions(int sessionCount, boolean cancelOnDisconnect) {
        SessionListener listener = new SessionListener() {
            @Override
            public void onAck(long tag, ExecutionReportDecoder report) {
                recordResponse(tag);
            }

            @Override
            public void onRefusal(long tag, RefusalDecoder refusal) {
                recordResponse(tag);
            }
        };
        cluster.clientProcess.execute(() -> {
            var environment = cluster.clientProcess.getEnvironment();
            ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
            var gateways = List.of(cluster.getGatewayAddress(0), cluster.getGatewayAddress(1));
            for (int sessionId = 1; sessionId <= sessionCount; sessionId++) {
                ClientSession session = new ClientSession(
                        context, gateways, cluster.createKey(sessionId), cancelOnDisconnect, listener);
                sessions.add(session);
                session.start();
                environment.scheduleRepeating(MILLISECONDS.toNanos(10), () -> {
                    if (session.canSend()) {
                        session.sendCancel(1, 1, cluster.world.getMonotonicNanos());
                    }
                });
            }
        });
        cluster.runForMillis(25_000);
        maxResponseMillis = 0;
    }

    private void recordResponse(long sendNanos) {
        maxResponseMillis =
                Math.max(maxResponseMillis, NANOSECONDS.toMillis(cluster.world.getMonotonicNanos() - sendNanos));
    }
}
