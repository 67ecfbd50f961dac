package io.beacon.client;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.ReadinessCheckDecoder;
import io.beacon.protocol.codec.ReadinessCheckEncoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.RefusalEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** One session sends a command every 70 ms to one of three gateways. Times are simulated. */
class GatewaySelectorTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Gateway first = new Gateway("gateway-0");
    private final Gateway second = new Gateway("gateway-1");
    private final Gateway third = new Gateway("gateway-2");
    private final List<Gateway> loginGateways = new ArrayList<>();
    private SimulatedProcess client;
    private ClientSession session;
    private int notSequencedCount;

    @Test
    void shouldLeaveASlowGatewayForTheNextOneThatIsReady() {
        startSession(false);
        first.responseMillis = 150;
        second.ready = false;

        runForMillis(3600);

        assertThat(loginGateways).containsExactly(first, third);
    }

    @Test
    void shouldLeaveASlowGatewayThatSometimesRespondsAtOnce() {
        startSession(false);
        alternateHeartbeatDelay(16);

        assertThat(loginGateways).containsExactly(first, second);
    }

    @Test
    void shouldLeaveASlowGatewayInAboutTwoSeconds() {
        startSession(false);
        first.responseMillis = 150;
        second.ready = false;
        runForMillis(1800);

        assertThat(loginGateways).hasSize(2);
    }

    @Test
    void shouldLeaveAnIntermittentlySlowGatewayInAboutTwoSeconds() {
        startSession(false);
        alternateHeartbeatDelay(7);

        assertThat(loginGateways).hasSize(2);
    }

    private void alternateHeartbeatDelay(int stepCount) {
        first.resultMillis = 200;
        for (int index = 0; index < stepCount; index++) {
            first.heartbeatMillis = 80;
            runForMillis(200);
            first.heartbeatMillis = 0;
            runForMillis(100);
        }
    }

    @Test
    void shouldNeitherMoveNorProbeWhenOnlyResultsAreSlow() {
        startSession(false);
        first.resultMillis = 2000;

        runForMillis(8000);

        assertThat(loginGateways).containsExactly(first);
        assertThat(first.probeCount + second.probeCount).isZero();
    }

    @Test
    void shouldStayWhenEveryGatewayIsSlow() {
        startSession(false);
        List.of(first, second, third).forEach(gateway -> gateway.responseMillis = 150);

        runForMillis(60_000);

        assertThat(loginGateways).containsExactly(first);
    }

    @Test
    void shouldStayWhenEveryGatewayIsSaturatedAndResponseTimesVary() {
        startSession(false);
        first.resultMillis = 400;
        Random random = new Random(1);
        for (int stepCount = 0; stepCount < 1000; stepCount++) {
            List.of(first, second, third).forEach(gateway -> gateway.heartbeatMillis = random.nextInt(5, 120));
            runForMillis(60);
        }

        assertThat(loginGateways).containsExactly(first);
    }

    @Test
    void shouldReturnBetweenCommandsOnceTheFirstGatewayIsReadyAndFast() {
        startSession(false);
        first.ready = false;
        first.closeLogin();
        runForMillis(60_000);
        first.ready = true;
        first.responseMillis = 150;
        runForMillis(60_000);
        assertThat(loginGateways).containsExactly(first, second);

        first.responseMillis = 0;
        second.resultMillis = 40;
        notSequencedCount = 0;
        runForMillis(22_000);

        assertThat(loginGateways).containsExactly(first, second, first);
        assertThat(notSequencedCount).isZero();
    }

    @Test
    void shouldNotReturnWithCancelOnDisconnect() {
        startSession(true);
        first.closeLogin();

        runForMillis(60_000);

        assertThat(loginGateways).containsExactly(first, second);
    }

    @Test
    void shouldStayOnASlowGatewayWithCancelOnDisconnect() {
        startSession(true);
        first.responseMillis = 150;

        runForMillis(60_000);

        assertThat(loginGateways).containsExactly(first);
    }

    @Test
    void shouldReturnWithin20SecondsAfterEachFailover() {
        startSession(false);
        for (int failoverCount = 1; failoverCount <= 4; failoverCount++) {
            first.closeLogin();

            runForMillis(21_000);

            assertThat(loginGateways).hasSize(1 + 2 * failoverCount).endsWith(second, first);
        }
    }

    @Test
    void shouldNotReturnAfterARequestedReconnect() {
        startSession(false);
        client.execute(() -> session.reconnect());

        runForMillis(60_000);

        assertThat(loginGateways).containsExactly(first, second);
    }

    private void startSession(boolean cancelOnDisconnect) {
        client = world.startProcess("client", environment -> {
            session = new ClientSession(
                    new ClientContext(environment, ClientSettings.createDefault()),
                    List.of(first.address, second.address, third.address),
                    "key",
                    cancelOnDisconnect,
                    new Listener());
            session.start();
            environment.scheduleRepeating(MILLISECONDS.toNanos(70), () -> {
                if (session.canSend()) {
                    session.sendCancel(1, 1, 0);
                }
            });
        });
        runForMillis(1000);
    }

    private void runForMillis(long durationMillis) {
        world.runFor(MILLISECONDS.toNanos(durationMillis));
    }

    /** Refuses every command, which is the simplest result. */
    private final class Gateway implements ConnectionHandler {
        final Address address;
        final SimulatedProcess process;
        Connection loginConnection;
        boolean ready = true;
        int responseMillis;
        int heartbeatMillis;
        int resultMillis;
        int probeCount;

        Gateway(String host) {
            address = new Address(host, 1);
            process = world.startProcess(
                    host, environment -> environment.listen(address, ConnectionKind.CLIENT, () -> this));
        }

        void closeLogin() {
            process.execute(() -> loginConnection.close());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            switch (Messages.getTemplateId(buffer, offset)) {
                case HeartbeatDecoder.TEMPLATE_ID ->
                    sendMessage(connection, heartbeatMillis, message -> message.beginMessage(new HeartbeatEncoder()));
                case LoginDecoder.TEMPLATE_ID ->
                    acceptLogin(connection, Messages.wrapMessage(new LoginDecoder(), buffer, offset));
                case ReadinessCheckDecoder.TEMPLATE_ID -> {
                    probeCount++;
                    if (ready) {
                        sendMessage(
                                connection,
                                heartbeatMillis,
                                message -> message.beginMessage(new ReadinessCheckEncoder()));
                    } else {
                        connection.close();
                    }
                }
                default -> {
                    CancelOrderDecoder cancel = Messages.wrapMessage(new CancelOrderDecoder(), buffer, offset);
                    sendRefusal(connection, resultMillis, cancel.requestSequence(), RefusalReason.UNKNOWN_PAIR);
                }
            }
        }

        private void acceptLogin(Connection connection, LoginDecoder login) {
            loginConnection = connection;
            loginGateways.add(this);
            for (int index = 0; index < login.unresolvedCount(); index++) {
                sendRefusal(connection, 0, login.firstUnresolvedRequestSequence() + index, RefusalReason.NOT_SEQUENCED);
            }
            int generation = loginGateways.size();
            sendMessage(connection, 1, message -> message.beginMessage(new LoginAcceptedEncoder())
                    .generation(generation)
                    .firstRequestSequence(createRequestSequence(generation, 1))
                    .maxUnresolvedCount(1000)
                    .cursorsCount(0));
        }

        private void sendRefusal(Connection connection, int delayMillis, long requestSequence, RefusalReason reason) {
            sendMessage(connection, delayMillis, message -> message.beginMessage(new RefusalEncoder())
                    .requestSequence(requestSequence)
                    .reason(reason)
                    .retryable(BooleanType.TRUE));
        }

        private void sendMessage(Connection connection, int delayMillis, Consumer<MessageBuffer> encodeMessage) {
            MessageBuffer message = new MessageBuffer();
            encodeMessage.accept(message);
            process.getEnvironment()
                    .schedule(
                            MILLISECONDS.toNanos(responseMillis + delayMillis),
                            () -> connection.send(message.getBuffer(), message.getLength()));
        }
    }

    private final class Listener implements SessionListener {
        @Override
        public void onLogin(LoginAcceptedDecoder login) {}

        @Override
        public void onAck(long tag, ExecutionReportDecoder report) {}

        @Override
        public void onOrderReport(ExecutionReportDecoder report) {}

        @Override
        public void onRefusal(long tag, RefusalDecoder refusal) {
            notSequencedCount += refusal.reason() == RefusalReason.NOT_SEQUENCED ? 1 : 0;
        }

        @Override
        public void onConnectionLost(String cause) {}

        @Override
        public void onProtocolViolation(String description) {
            throw new AssertionError(description);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            throw new AssertionError(text);
        }
    }
}
