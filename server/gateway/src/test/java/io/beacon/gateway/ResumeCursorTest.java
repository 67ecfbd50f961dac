package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A session resumes without a cursor for a pair that the registry has recorded for it. */
class ResumeCursorTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);

    @Test
    void shouldReplayAnotherLoginsAckOnANewPair() {
        assertThat(resumeAfterOtherLogin(2)).containsExactly("ACCEPTED", "LOGIN");
    }

    @Test
    void shouldReplayAnotherLoginsAckOnAPairWithACursor() {
        assertThat(resumeAfterOtherLogin(1)).containsExactly("ACCEPTED", "LOGIN");
    }

    @Test
    void shouldRefuseAResumeThatOmitsTheCursorOfAReceivedAck() {
        client.sendOrders(1, 1);
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
        client.close();
        TestClient taker = TestClient.createLoggedIn(cluster, 2, 0);
        taker.sendOrder(1, Side.SELL, 100, 1);
        assertThat(taker.waitForResults()).contains("FILL 1");

        assertThat(resumeWithoutCursor(1)).containsExactly("DISCONNECT PROTOCOL_ERROR retryable=FALSE");
    }

    @Test
    void shouldNotRefuseAnExecutedOrderWhoseCursorIsOmitted() {
        assertThat(resumeAfterUnreadAck(true)).containsExactly("ACCEPTED", "LOGIN");
    }

    @Test
    void shouldResolveAnExecutedOrderWithoutCompleteCursors() {
        assertThat(resumeAfterUnreadAck(false)).containsExactly("ACCEPTED", "LOGIN");
    }

    private List<String> resumeAfterOtherLogin(int otherLoginsPairId) {
        client.sendList(1);
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
        client.close();
        cluster.runForMillis(500);
        TestClient other = TestClient.createLoggedIn(cluster, 1, 0);
        other.sendOrders(otherLoginsPairId, 1);
        assertThat(other.waitForResults()).containsExactly("ACCEPTED 1");
        other.close();
        return resumeWithoutCursor(2);
    }

    private List<String> resumeAfterUnreadAck(boolean completeCursors) {
        client.setReadPaused(true);
        client.sendOrders(1, 1);
        cluster.waitUntil(() -> cluster.getPair(1).countEntries(EntryType.NEW_ORDER) == 1);
        client.close();
        client.completeCursors = completeCursors;
        return resumeWithoutCursor(1);
    }

    /** Returns the messages that gateway 1 sends. TestClient does not read them, because it requires a cursor for each report. */
    private List<String> resumeWithoutCursor(int pairId) {
        cluster.runForMillis(500);
        List<String> events = new ArrayList<>();
        cluster.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (receiver == cluster.clientProcess && sender == cluster.gatewayProcesses[1]) {
                events.add(describeMessage(buffer, offset));
            }
        });
        client.cursors.remove(pairId);
        client.connect(1);
        client.setReadPaused(true);
        client.sendLogin();
        cluster.waitUntil(
                () -> events.contains("LOGIN") || events.stream().anyMatch(event -> event.startsWith("DISCONNECT")));
        return events;
    }

    private static String describeMessage(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case ExecutionReportDecoder.TEMPLATE_ID ->
                Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset)
                        .outcome()
                        .outcomeType()
                        .name();
            case RefusalDecoder.TEMPLATE_ID -> "REFUSAL";
            case LoginAcceptedDecoder.TEMPLATE_ID -> "LOGIN";
            case DisconnectDecoder.TEMPLATE_ID -> {
                DisconnectDecoder disconnect = Messages.wrapMessage(new DisconnectDecoder(), buffer, offset);
                yield "DISCONNECT " + disconnect.reason() + " retryable=" + disconnect.retryable();
            }
            default -> throw new AssertionError("templateId=" + Messages.getTemplateId(buffer, offset));
        };
    }
}
