package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CancelOrderEncoder;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.ListOrdersEncoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginEncoder;
import io.beacon.protocol.codec.NewOrderEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client that does nothing by itself. It checks each pair's chain, and records each message as text: "ACCEPTED 3" is
 * the ack of the command with counter 3, and "FILL 3" is a fill of clientOrderId 3. By default the two are equal.
 */
final class TestClient implements ConnectionHandler {
    final MessageBuffer message = new MessageBuffer();
    final Map<Integer, Long> cursors = new TreeMap<>();
    String apiKey;
    boolean cancelOnDisconnect;
    boolean completeCursors;
    int cancelGraceMillis;
    int generation;
    long nextRequestSequence;
    long firstUnresolvedRequestSequence;
    Connection connection;

    private final ScriptedCluster cluster;
    private final List<String> events = new ArrayList<>();
    private boolean loggedIn;

    TestClient(ScriptedCluster cluster, int sessionId) {
        this.cluster = cluster;
        apiKey = cluster.createKey(sessionId);
    }

    static TestClient createLoggedIn(ScriptedCluster cluster, int sessionId, int gatewayIndex) {
        TestClient client = new TestClient(cluster, sessionId);
        client.logIn(gatewayIndex);
        client.takeEvents();
        return client;
    }

    void connect(int gatewayIndex) {
        connection = null;
        loggedIn = false;
        cluster.clientProcess.execute(() -> cluster.clientProcess
                .getEnvironment()
                .connect(cluster.getGatewayAddress(gatewayIndex), ConnectionKind.CLIENT, this));
        cluster.waitUntil(() -> connection != null);
    }

    /** Connects and resumes; returns after LoginAccepted or a disconnect. */
    void logIn(int gatewayIndex) {
        connect(gatewayIndex);
        sendLogin();
        waitForLogin();
    }

    void waitForLogin() {
        cluster.waitUntil(() -> loggedIn || !connection.isOpen());
    }

    void encodeLogin() {
        LoginEncoder login = message.beginMessage(new LoginEncoder())
                .requestsGatewayInfo(BooleanType.FALSE)
                .cancelOnDisconnect(cancelOnDisconnect ? BooleanType.TRUE : BooleanType.FALSE)
                .previousGeneration(generation)
                .firstUnresolvedRequestSequence(firstUnresolvedRequestSequence)
                .unresolvedCount(getUnresolvedCount())
                .instanceId(0)
                .attemptNumber(0)
                .cancelGraceMillis(cancelGraceMillis)
                .completeCursors(completeCursors ? BooleanType.TRUE : BooleanType.FALSE);
        LoginEncoder.CursorsEncoder group = login.cursorsCount(cursors.size());
        cursors.forEach((pairId, sequence) -> group.next().pairId(pairId).sequence(sequence));
        login.apiKey(apiKey);
    }

    void sendLogin() {
        encodeLogin();
        sendMessage();
    }

    NewOrderEncoder encodeOrder(int pairId, Side side, long price, long quantity) {
        long requestSequence = addCommand(pairId);
        return message.beginMessage(new NewOrderEncoder())
                .requestSequence(requestSequence)
                .pairId(pairId)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .selfTradePrevention(SelfTradePrevention.CANCEL_TAKER)
                .clientOrderId(RequestSequences.getCounter(requestSequence))
                .price(price)
                .quantity(quantity);
    }

    void sendOrder(int pairId, Side side, long price, long quantity) {
        encodeOrder(pairId, side, price, quantity);
        sendMessage();
    }

    /** Sends orders that buy 1 lot at price 100. */
    void sendOrders(int pairId, int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            sendOrder(pairId, Side.BUY, 100, 1);
        }
    }

    void sendCancel(int pairId, long clientOrderId) {
        message.beginMessage(new CancelOrderEncoder())
                .requestSequence(addCommand(pairId))
                .pairId(pairId)
                .clientOrderId(clientOrderId);
        sendMessage();
    }

    void sendList(int pairId) {
        message.beginMessage(new ListOrdersEncoder())
                .requestSequence(addCommand(pairId))
                .pairId(pairId)
                .clientOrderId(0);
        sendMessage();
    }

    long addCommand(int pairId) {
        cursors.putIfAbsent(pairId, 0L);
        return nextRequestSequence++;
    }

    void sendMessage() {
        cluster.clientProcess.execute(() -> connection.send(message.getBuffer(), message.getLength()));
    }

    byte[] copyMessage() {
        byte[] frame = new byte[message.getLength()];
        message.getBuffer().getBytes(0, frame);
        return frame;
    }

    void sendFrame(byte[] frame) {
        cluster.clientProcess.execute(() -> connection.send(new UnsafeBuffer(frame), frame.length));
    }

    void setReadPaused(boolean paused) {
        cluster.clientProcess.execute(() -> connection.setReadPaused(paused));
    }

    void close() {
        cluster.clientProcess.execute(connection::close);
    }

    int getUnresolvedCount() {
        return (int) (nextRequestSequence - firstUnresolvedRequestSequence);
    }

    List<String> takeEvents() {
        List<String> taken = List.copyOf(events);
        events.clear();
        return taken;
    }

    /** Returns the events since the last call, once every command has a result or the connection has closed. */
    List<String> waitForResults() {
        cluster.waitUntil(() -> getUnresolvedCount() == 0 || !connection.isOpen());
        cluster.runForMillis(2);
        return takeEvents();
    }

    List<String> waitForClose() {
        cluster.waitUntil(() -> !connection.isOpen());
        return takeEvents();
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (source != connection) {
            return;
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case ExecutionReportDecoder.TEMPLATE_ID ->
                onReport(Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset));
            case LoginAcceptedDecoder.TEMPLATE_ID ->
                onLoginAccepted(Messages.wrapMessage(new LoginAcceptedDecoder(), buffer, offset));
            case RefusalDecoder.TEMPLATE_ID -> {
                RefusalDecoder refusal = Messages.wrapMessage(new RefusalDecoder(), buffer, offset);
                assertThat(refusal.requestSequence()).isEqualTo(firstUnresolvedRequestSequence++);
                events.add(refusal.reason() + " " + RequestSequences.getCounter(refusal.requestSequence())
                        + formatRetryable(refusal.retryable()));
            }
            case DisconnectDecoder.TEMPLATE_ID -> {
                DisconnectDecoder disconnect = Messages.wrapMessage(new DisconnectDecoder(), buffer, offset);
                events.add("DISCONNECT " + disconnect.reason() + formatRetryable(disconnect.retryable()));
            }
            case PairListDecoder.TEMPLATE_ID -> {
                for (PairListDecoder.PairsDecoder pair : Messages.wrapMessage(new PairListDecoder(), buffer, offset)
                        .pairs()) {
                    events.add("PAIR " + pair.pairId() + " tickScale=" + pair.tickScale() + " " + pair.symbol());
                }
            }
            case HeartbeatDecoder.TEMPLATE_ID -> events.add("HEARTBEAT");
            default -> throw new AssertionError("templateId=" + Messages.getTemplateId(buffer, offset));
        }
    }

    private void onLoginAccepted(LoginAcceptedDecoder login) {
        assertThat(getUnresolvedCount()).isZero();
        for (LoginAcceptedDecoder.CursorsDecoder cursor : login.cursors()) {
            assertThat(cursors.put(cursor.pairId(), cursor.sequence())).isNull();
        }
        loggedIn = true;
        generation = login.generation();
        nextRequestSequence = login.firstRequestSequence();
        firstUnresolvedRequestSequence = nextRequestSequence;
        events.add("LOGIN " + generation);
    }

    private void onReport(ExecutionReportDecoder report) {
        OutcomeDecoder outcome = report.outcome();
        assertThat(outcome.previousSessionSequence()).isEqualTo(cursors.put(report.pairId(), outcome.sequence()));
        OutcomeType type = outcome.outcomeType();
        long number = outcome.clientOrderId();
        if (type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED) {
            number = RequestSequences.getCounter(outcome.requestSequence());
            if (getUnresolvedCount() > 0 || loggedIn) {
                assertThat(outcome.requestSequence()).isEqualTo(firstUnresolvedRequestSequence++);
            }
        }
        events.add(type + " " + number + (outcome.reason() == OutcomeReason.NONE ? "" : " " + outcome.reason()));
    }

    private static String formatRetryable(BooleanType retryable) {
        return retryable == BooleanType.TRUE ? " retryable" : "";
    }
}
