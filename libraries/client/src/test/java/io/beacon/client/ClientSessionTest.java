package io.beacon.client;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.GatewayInfoEncoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.RefusalEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.StandbyDecoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are simulated. */
class ClientSessionTest {
    private static final int MAX_UNRESOLVED_COUNT = 20;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ScriptedServer first = new ScriptedServer(world, "gateway-0");
    private final ScriptedServer second = new ScriptedServer(world, "gateway-1");
    private final List<String> events = new ArrayList<>();
    private SimulatedProcess client;
    private ClientSession session;

    @BeforeEach
    void logIn() {
        client = world.startProcess("client", environment -> {
            ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
            session = new ClientSession(context, List.of(first.address, second.address), "key", false, new Recorder());
            session.start();
        });
        assertThat(first.awaitMessage(new LoginDecoder(), 100).previousGeneration())
                .isZero();
        acceptLogin(first, 1);
    }

    @Test
    void shouldReturnTagsInOrderAndStopAtTheUnresolvedLimit() {
        for (int index = 0; index < MAX_UNRESOLVED_COUNT; index++) {
            sendCancel(1, 100 + index);
            assertThat(first.awaitMessage(new CancelOrderDecoder(), 100).requestSequence())
                    .isEqualTo(createRequestSequence(1, index + 1));
        }
        assertThat(session.canSend()).isFalse();
        assertThatThrownBy(() -> session.sendCancel(1, 1, 0)).hasMessageContaining("maxUnresolvedCount=20");
        for (int index = 0; index < MAX_UNRESOLVED_COUNT; index++) {
            sendReport(first, OutcomeType.ACCEPTED, 1, createRequestSequence(1, index + 1), index, index + 1);
        }
        assertThat(events)
                .isEqualTo(
                        LongStream.range(100, 120).mapToObj(tag -> "ack " + tag).toList());
        assertThat(session.canSend()).isTrue();
    }

    @Test
    void shouldResumeOnTheNextGatewayAboutOneSecondAfterAPause() {
        sendCancel(1, 10);
        sendReport(first, OutcomeType.ACCEPTED, 1, createRequestSequence(1, 1), 0, 7);
        first.process.pause();
        sendCancel(1, 11);
        sendCancel(2, 12);

        LoginDecoder login = second.awaitMessage(new LoginDecoder(), 1200);
        assertThat(login.previousGeneration()).isEqualTo(1);
        assertThat(login.firstUnresolvedRequestSequence()).isEqualTo(createRequestSequence(1, 2));
        assertThat(login.unresolvedCount()).isEqualTo(2);
        List<String> cursors = new ArrayList<>();
        login.cursors().forEach(cursor -> cursors.add(cursor.pairId() + ":" + cursor.sequence()));
        assertThat(cursors).containsExactly("1:7", "2:0", "9:40");
        assertThat(session.canSend()).isFalse();

        sendReport(second, OutcomeType.ACCEPTED, 1, createRequestSequence(1, 2), 7, 9);
        second.sendMessage(new RefusalEncoder(), refusal -> refusal.requestSequence(createRequestSequence(1, 3))
                .reason(RefusalReason.NOT_SEQUENCED)
                .retryable(BooleanType.TRUE));
        sendReport(second, OutcomeType.ACCEPTED, 1, createRequestSequence(2, 1), 9, 12);
        acceptLogin(second, 3);
        assertThat(events).containsExactly("ack 10", "lost", "ack 11", "refusal 12", "report 12");
        sendCancel(1, 13);
        assertThat(second.awaitMessage(new CancelOrderDecoder(), 100).requestSequence())
                .isEqualTo(createRequestSequence(3, 1));
    }

    @Test
    void shouldKeepAnIdleConnectionAlsoAfterItsOwnPause() {
        runForSeconds(15);
        assertThat(first.heartbeatCount).isBetween(4, 10);
        client.pause();
        runForSeconds(30);
        client.resume();
        runForSeconds(5);
        assertThat(events).isEmpty();
    }

    @Test
    void shouldLeaveAGatewayThatAnswersOnlyHeartbeats() {
        sendCancel(1, 10);
        long startNanos = world.getMonotonicNanos();
        runForSeconds(9);
        assertThat(events).isEmpty();
        second.awaitMessage(new StandbyDecoder(), 2000);
        second.sendMessage(new GatewayInfoEncoder(), info -> info.zone(""));
        assertThat(second.awaitMessage(new LoginDecoder(), 500).unresolvedCount())
                .isEqualTo(1);
        assertThat(world.getMonotonicNanos() - startNanos).isLessThanOrEqualTo(TimeUnit.SECONDS.toNanos(11));
    }

    @Test
    void shouldLeaveAGatewayThatDeliversOnlyReportsOfAnotherPair() {
        sendCancel(1, 10);
        for (int sequence = 1; sequence <= 3; sequence++) {
            runForSeconds(3);
            sendReport(first, OutcomeType.FILL, 2, 0, sequence - 1, sequence);
        }

        second.awaitMessage(new StandbyDecoder(), 2000);
    }

    @Test
    void shouldKeepItsLoginIfTheResultArrivesBeforeAnotherGatewayIsReady() {
        sendCancel(1, 10);
        second.awaitMessage(new StandbyDecoder(), 11_000);
        sendReport(first, OutcomeType.ACCEPTED, 1, createRequestSequence(1, 1), 0, 1);
        second.sendMessage(new GatewayInfoEncoder(), info -> info.zone(""));
        runForSeconds(2);

        assertThat(events).containsExactly("ack 10");
        assertThat(session.canSend()).isTrue();
    }

    @Test
    void shouldDiscardAReportThatBreaksTheChain() {
        sendReport(first, OutcomeType.FILL, 1, 0, 4, 5);
        assertThat(events).containsExactly("violation", "lost");
        assertThat(session.getCursor(1)).isZero();
    }

    @Test
    void shouldDiscardAnAckThatIsOutOfOrder() {
        sendCancel(1, 10);
        sendCancel(2, 11);
        sendReport(first, OutcomeType.ACCEPTED, 2, createRequestSequence(1, 2), 0, 1);
        assertThat(events).containsExactly("violation", "lost");
        assertThat(session.getUnresolvedCount()).isEqualTo(2);
    }

    @Test
    void shouldContinueTheChainFromACursorOfTheLogin() {
        sendReport(first, OutcomeType.FILL, 9, 0, 40, 41);
        assertThat(events).containsExactly("report 41");
    }

    @Test
    void shouldEndWhenAnotherClientSupersedesIt() {
        first.sendDisconnect(DisconnectReason.SUPERSEDED, false);
        runForSeconds(2);
        assertThat(events).containsExactly("terminated SUPERSEDED");
        assertThat(second.frames).isEmpty();
    }

    @Test
    void shouldNumberTheLoginAfterAnAbandonedOne() {
        first.sendDisconnect(DisconnectReason.UNAVAILABLE, true);
        LoginDecoder abandoned = second.awaitMessage(new LoginDecoder(), 100);
        second.process.pause();

        LoginDecoder next = first.awaitMessage(new LoginDecoder(), 1500);

        assertThat(next.instanceId()).isPositive().isEqualTo(abandoned.instanceId());
        assertThat(abandoned.attemptNumber()).isEqualTo(2);
        assertThat(next.attemptNumber()).isEqualTo(3);
        assertThat(events).containsOnly("lost");
    }

    private void runForSeconds(int seconds) {
        world.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }

    private void sendCancel(int pairId, long tag) {
        client.execute(() -> session.sendCancel(pairId, 1, tag));
        world.runFor(TimeUnit.MILLISECONDS.toNanos(5));
    }

    private static void acceptLogin(ScriptedServer gateway, int generation) {
        gateway.sendMessage(new LoginAcceptedEncoder(), login -> {
            login.generation(generation)
                    .firstRequestSequence(createRequestSequence(generation, 1))
                    .maxUnresolvedCount(MAX_UNRESOLVED_COUNT)
                    .cursorsCount(1)
                    .next()
                    .pairId(9)
                    .sequence(40);
            login.cursorTimestampsCount(1).next().timestampNanos(4000);
        });
    }

    private static void sendReport(
            ScriptedServer gateway,
            OutcomeType type,
            int pairId,
            long requestSequence,
            long previousSequence,
            long sequence) {
        gateway.sendMessage(new ExecutionReportEncoder(), report -> report.pairId(pairId)
                .outcome()
                .outcomeType(type)
                .requestSequence(requestSequence)
                .previousSessionSequence(previousSequence)
                .sequence(sequence));
    }

    private final class Recorder implements SessionListener {
        @Override
        public void onAck(long tag, ExecutionReportDecoder report) {
            events.add("ack " + tag);
        }

        @Override
        public void onOrderReport(ExecutionReportDecoder report) {
            events.add("report " + report.outcome().sequence());
        }

        @Override
        public void onRefusal(long tag, RefusalDecoder refusal) {
            events.add("refusal " + tag);
        }

        @Override
        public void onConnectionLost(String cause) {
            events.add("lost");
        }

        @Override
        public void onProtocolViolation(String description) {
            events.add("violation");
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            events.add("terminated " + reason);
        }
    }
}
