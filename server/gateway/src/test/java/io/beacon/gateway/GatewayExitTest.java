package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The kernel closes the sockets of an ended process one by one. Here gateway 0 closes only that of session 0. Times are simulated. */
class GatewayExitTest {
    private static final int SESSION_COUNT = 5;
    private static final int CANCEL_ON_DISCONNECT_INDEX = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Environment environment = cluster.clientProcess.getEnvironment();
    private final List<ClientSession> sessions = new ArrayList<>();
    private final List<ClosableHandler> handlers = new ArrayList<>();
    private final List<Integer> disconnectedIndexes = new ArrayList<>();

    @BeforeEach
    void startSessions() {
        cluster.clientProcess.execute(() -> {
            ClientContext context =
                    new ClientContext(environment, ClientSettings.createDefault(), (address, handler) -> {
                        ClosableHandler closable = new ClosableHandler(handler);
                        handlers.add(closable);
                        environment.connect(address, ConnectionKind.SERVER, closable);
                    });
            for (int index = 0; index < SESSION_COUNT; index++) {
                startSession(context, index);
            }
        });
        cluster.runForMillis(1000);
    }

    @Test
    void shouldMoveAllSessionsInTheOrderOfTheirWaitsAfterOneClose() {
        cluster.gatewayProcesses[0].pause();
        sendCancels(3, 1);
        sendCancels(2, 2);
        sendCancels(3, 1);
        cluster.runForMillis(45);
        assertThat(disconnectedIndexes).isEmpty();

        cluster.clientProcess.execute(handlers.get(0)::closeFromPeer);
        cluster.runForMillis(10);

        assertThat(disconnectedIndexes).startsWith(3, 2).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(sessions).allMatch(ClientSession::isLoggedIn);
        assertThat(sessions.get(3).getGatewayAddress()).isEqualTo(cluster.getGatewayAddress(1));
    }

    @Test
    void shouldMoveOnlyTheClosedSessionWhileTheGatewayResponds() {
        cluster.getPair(1).committing = false;
        cluster.clientProcess.execute(() -> environment.scheduleRepeating(
                MILLISECONDS.toNanos(5), () -> sessions.get(2).sendCancel(2, 1, 0)));
        sendCancels(3, 1);
        cluster.runForMillis(100);

        cluster.clientProcess.execute(handlers.get(0)::closeFromPeer);
        cluster.runForMillis(100);

        assertThat(disconnectedIndexes).containsExactly(0);
    }

    private void startSession(ClientContext context, int index) {
        ClientSession session = new ClientSession(
                context,
                List.of(cluster.getGatewayAddress(0), cluster.getGatewayAddress(1)),
                cluster.createKey(index + 1),
                index == CANCEL_ON_DISCONNECT_INDEX,
                new SessionListener() {
                    @Override
                    public void onAck(long tag, ExecutionReportDecoder report) {}

                    @Override
                    public void onRefusal(long tag, RefusalDecoder refusal) {}

                    @Override
                    public void onConnectionLost(String cause) {
                        disconnectedIndexes.add(index);
                    }
                });
        sessions.add(session);
        session.start();
    }

    private void sendCancels(int sessionIndex, int commandCount) {
        cluster.clientProcess.execute(() -> {
            for (int index = 0; index < commandCount; index++) {
                sessions.get(sessionIndex).sendCancel(1, 1, 0);
            }
        });
    }

    private static final class ClosableHandler implements ConnectionHandler {
        private final ConnectionHandler delegate;
        private Connection connection;

        ClosableHandler(ConnectionHandler delegate) {
            this.delegate = delegate;
        }

        void closeFromPeer() {
            delegate.onClose(connection);
        }

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            delegate.onOpen(opened);
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            delegate.onFrame(source, buffer, offset, length);
        }
    }
}
