package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that read slowly or not at all, and input that the gateway holds. */
class FlowControlTest extends VenueTest {
    private static final int ORDER_COUNT = 20_000;

    FlowControlTest() {
        super(FixSettings.createDefault());
    }

    @Test
    void shouldReportTheCurrentStateOfAnOrderThatIsFilledDuringAMassStatus() {
        RawClient client = logOn(1);
        placeBids(client, ORDER_COUNT);
        client.setReadPaused(true);
        client.sendMessage("AF", "584=all|585=7");
        venue.runForMillis(500);
        placeOrder(logOn(2), "ask", SELL + "|44=1|38=" + ORDER_COUNT);
        venue.runForMillis(2000);
        client.setReadPaused(false);
        int fillCount = 0;
        for (int index = 0; index < 2 * ORDER_COUNT; index++) {
            String message = client.readMessage();
            fillCount += message.contains("|150=F|") ? 1 : 0;
            assertThat(message).contains(fillCount == ORDER_COUNT ? "|39=2|" : "|35=8|");
        }
        assertThat(fillCount).isEqualTo(ORDER_COUNT);
    }

    @Test
    void shouldContinueAMassStatusWithoutWaitingForATick() {
        RawClient client = logOn(1);
        placeBids(client, 5000);
        client.sendMessage("AF", "584=all|585=7");
        venue.runForMillis(1000);
        assertThat(client.hasMessage("912=Y")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDisconnectAClientThatNeitherReadsNorWritesDuringAMassStatus(boolean heartbeatsSent) {
        RawClient client = connectClient(0);
        client.sendMessage("A", "98=0|108=5|8013=Y|554=" + venue.createKey(1, 1));
        client.expectMessage("35=A");
        placeBids(client, ORDER_COUNT);
        client.setReadPaused(true);
        client.sendMessage("AF", "584=all|585=7");
        client.sendMessage("F", "11=cancel|41=0|" + BUY);
        for (int count = 0; count < 4; count++) {
            venue.runForMillis(4000);
            if (heartbeatsSent) {
                client.sendMessage("0", "");
            }
        }
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage(heartbeatsSent ? "150=F" : "150=4|58=UNFILLED");
    }

    @ParameterizedTest
    @ValueSource(ints = {200, ORDER_COUNT})
    void shouldConfirmALogoutAfterTheLastReportOfAMassStatus(int orderCount) {
        RawClient client = sendMassStatusAndLogout(orderCount);
        // Each pause is shorter than the Logout's timeout of 1 s, and their sum is longer.
        for (int count = 0; count < 4; count++) {
            client.setReadPaused(true);
            venue.runForMillis(500);
            client.setReadPaused(false);
            venue.runForMillis(5);
        }
        IntStream.range(1, orderCount)
                .forEach(index -> assertThat(client.readMessage()).contains("|150=I|"));
        client.expectMessage("150=I|912=Y");
        assertThat(client.expectMessage("35=5")).doesNotContain("|58=");
    }

    @Test
    void shouldCancelOnDisconnectIfAClientDoesNotReadTheMassStatusBeforeItsLogout() {
        RawClient client = sendMassStatusAndLogout(ORDER_COUNT);
        client.setReadPaused(true);
        venue.runForMillis(3000);
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
        client.setReadPaused(false);
        String message = client.readMessage();
        for (; message.contains("|150=I|"); message = client.readMessage()) {
            assertThat(message).contains("|912=N|");
        }
        assertThat(message).contains("|35=5|", "|58=UNAVAILABLE");
        client.expectClose();
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 3000, 6000, ORDER_COUNT})
    void shouldConfirmALogoutToAClientWhoseSocketIsFullForLongerThanTheLogonTimeout(int orderCount) {
        RawClient client = logOn(1);
        placeBids(client, orderCount);
        client.setReadPaused(true);
        client.sendText(client.formatMessage("AF", "584=all|585=7") + client.formatMessage("5", ""));
        venue.runForMillis(15_000);

        client.setReadPaused(false);

        IntStream.range(1, orderCount)
                .forEach(index -> assertThat(client.readMessage()).contains("|150=I|"));
        client.expectMessage("150=I|912=Y");
        assertThat(client.expectMessage("35=5")).doesNotContain("|58=");
        client.expectClose();
    }

    @Test
    void shouldCloseAClientThatNeitherReadsNorSendsAfterItsLogout() {
        RawClient client = sendMassStatusAndLogout(ORDER_COUNT);
        client.setReadPaused(true);
        venue.runForMillis(90_000);

        client.setReadPaused(false);

        for (String message = client.readMessage(); message != null; message = client.readMessage()) {
            assertThat(message).contains("|150=I|", "|912=N|");
        }
        assertThat(client.isClosed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"N", "Y"})
    void shouldCompleteAResendToASlowReaderBeforeConfirmingItsLogout(String cancelOnDisconnect) {
        RawClient client = sendResendRequestAndLogout(cancelOnDisconnect);
        // Each pause exceeds the logon timeout, and their sum exceeds the heartbeat timeout.
        client.pauseAfterEachRead = true;
        for (int count = 0; count < 4; count++) {
            venue.runForMillis(20_000);
            client.setReadPaused(false);
        }
        assertThat(client.hasMessage("35=5")).isFalse();

        client.pauseAfterEachRead = false;

        IntStream.range(0, ORDER_COUNT)
                .forEach(index -> assertThat(client.readMessage()).contains("|43=Y|", "|11=" + index + "|"));
        assertThat(client.expectMessage("35=5")).doesNotContain("|58=");
        client.expectClose();
    }

    @Test
    void shouldCloseASilentClientThatDoesNotReadTheResendBeforeItsLogout() {
        sendResendRequestAndLogout("N");

        venue.runForMillis(75_000);

        assertThat(venue.listLogMessages()).last().asString().contains("no message for timeoutMillis=72000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCancelOnDisconnectIfAClientOnlySendsHeartbeatsAfterItsLogout(boolean resendRequested) {
        RawClient client = resendRequested ? sendResendRequestAndLogout("Y") : sendMassStatusAndLogout(ORDER_COUNT);
        client.setReadPaused(true);
        for (int count = 0; count < 6; count++) {
            venue.runForMillis(500);
            client.sendMessage("0", "");
        }

        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @Test
    void shouldDeductTheTimeThatInputWasHeldFromItsAge() {
        RawClient client = connectClient(0);
        client.sendMessage("A", "98=0|108=300|554=" + venue.createKey(1, 1));
        client.expectMessage("35=A");
        placeBids(client, ORDER_COUNT);
        client.setReadPaused(true);
        client.sendMessage("AF", "584=all|585=7");
        client.sendMessage("F", "11=first|41=0|" + BUY);
        client.sendMessage("F", "11=second|41=1|" + BUY);
        venue.runForMillis(125_000);
        client.setReadPaused(false);
        IntStream.range(0, ORDER_COUNT)
                .forEach(index -> assertThat(client.readMessage()).contains("|150=I|"));
        client.expectMessage("150=4|11=first");
        client.expectMessage("150=4|11=second");
        client.sendMessage("0", "");
        client.sendText(RawClient.completeMessage(
                "8=FIX.4.4|35=0|34=" + client.nextNumber + "|49=CLIENT|52=<TIME-121>|56=BEACON|"));
        client.expectMessage("35=3|373=10");
    }

    @Test
    void shouldContinueAResendWhileTheClientSendsHeartbeats() {
        RawClient client = logOn(1);
        placeBids(client, ORDER_COUNT);
        client.setReadPaused(true);
        client.sendMessage("2", "7=2|16=0");
        for (int count = 0; count < 3; count++) {
            venue.runForMillis(30_000);
            client.sendMessage("0", "");
        }
        client.setReadPaused(false);
        IntStream.range(0, ORDER_COUNT)
                .forEach(index -> assertThat(client.readMessage()).contains("|43=Y|", "|11=" + index + "|"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReadTheResendOfAClientThatDoesNotRead(boolean gatewayResends) {
        RawClient first = logOn(1);
        placeBids(first, ORDER_COUNT);
        first.disconnect();
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1.01|38=1");
        int requestCount = 2 * ORDER_COUNT;
        RawClient client = sendLogon(0, venue.createKey(1, 1), first.nextNumber + requestCount + 1, "");
        client.expectMessage("35=A");
        client.expectMessage("35=2");
        client.setReadPaused(true);
        if (gatewayResends) {
            client.sendMessage("2", "7=2|16=" + (ORDER_COUNT + 1));
        }
        client.nextNumber = first.nextNumber;
        IntStream.range(0, requestCount)
                .forEach(index -> client.sendMessage("H", "43=Y|122=<TIME>|11=0|55=BTC-USD|54=1|790=" + index));
        client.sendMessage("D", "43=Y|122=<TIME>|11=last|40=2|44=1.01|38=1|" + BUY);
        seller.expectMessage("150=F");

        client.setReadPaused(false);
        for (int index = 0; gatewayResends && index < ORDER_COUNT; index++) {
            assertThat(client.readMessage()).contains("|43=Y|", "|11=" + index + "|");
        }
        for (int index = 0; index < requestCount; index++) {
            assertThat(client.readMessage())
                    .contains("|34=" + (ORDER_COUNT + 4 + index) + "|", "|790=" + index + "|")
                    .doesNotContain("|43=Y|");
        }
        client.expectMessage("150=0|11=last");
    }

    private RawClient sendResendRequestAndLogout(String cancelOnDisconnect) {
        RawClient client = sendLogon(0, venue.createKey(1, 1), 1, "|8013=" + cancelOnDisconnect);
        client.expectMessage("35=A");
        placeBids(client, ORDER_COUNT);
        client.setReadPaused(true);
        client.sendText(client.formatMessage("2", "7=2|16=0") + client.formatMessage("5", ""));
        return client;
    }

    private RawClient sendMassStatusAndLogout(int orderCount) {
        RawClient client = sendLogon(0, venue.createKey(1, 1), 1, "|8013=Y");
        client.expectMessage("35=A");
        placeBids(client, orderCount);
        client.sendText(client.formatMessage("AF", "584=all|585=7") + client.formatMessage("5", ""));
        return client;
    }
}
