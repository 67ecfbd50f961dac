package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quickfix.SystemTime;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/** A Logon waits in the socket of a paused gateway, or in the network. */
class LateLogonTest extends VenueTest {
    @Test
    void shouldKeepTheLogonThatReplacedIt() {
        String apiKey = venue.createKey(1, 1);
        RawClient abandoned = sendLogonToPausedGateway(apiKey);
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y|8013=Y");
        working.expectMessage("35=A");
        placeOrder(working, "bid", BUY + "|44=1|38=1");

        venue.getProcess(venue.getGateway(0)).resume();
        venue.runForMillis(2000);

        working.sendMessage("F", "11=cancel|41=bid|" + BUY);
        working.expectMessage("150=4|11=cancel");
        abandoned.expectClose();
    }

    @Test
    void shouldAcceptItIfNobodyHasLoggedInSince() {
        RawClient client = sendLogonToPausedGateway(venue.createKey(1, 1));

        venue.getProcess(venue.getGateway(0)).resume();

        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
    }

    @Test
    void shouldKeepALoginOfAnotherProtocolAfterAShortPause() {
        String apiKey = venue.createKey(1, 1);
        RawClient abandoned = connectToPausedGateway();
        sendLogonWithMillis(abandoned, apiKey);
        CoreClient working = new CoreClient(venue, apiKey);

        venue.getProcess(venue.getGateway(0)).resume();
        venue.runForMillis(2000);

        assertThat(working.isClosed()).isFalse();
        assertThat(abandoned.isClosed()).isTrue();
    }

    /** An engine may create its Logon when the TLS handshake ends. */
    @Test
    void shouldKeepALogonIfADelayedConnectionHasALaterSendingTime() {
        String apiKey = venue.createKey(1, 1);
        RawClient abandoned = connectToPausedGateway();
        RawClient working = connectClient(1);
        sendLogonWithMillis(working, apiKey);
        venue.runForMillis(40);

        venue.getProcess(venue.getGateway(0)).resume();
        sendLogonWithMillis(abandoned, apiKey);
        venue.runForMillis(2000);

        assertThat(working.isClosed()).isFalse();
        abandoned.expectClose("SendingTime");
    }

    @Test
    void shouldAcceptALogonAfterAShortPauseIfNobodyHasLoggedInSince() {
        RawClient client = connectToPausedGateway();
        sendLogonWithMillis(client, venue.createKey(1, 1));

        venue.getProcess(venue.getGateway(0)).resume();

        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
    }

    private RawClient connectToPausedGateway() {
        venue.runForMillis(2000);
        venue.getProcess(venue.getGateway(0)).pause();
        RawClient client = connectClient(0);
        venue.runForMillis(60);
        return client;
    }

    static void sendLogonWithMillis(RawClient client, String apiKey) {
        String sendingTime = UtcTimestampConverter.convert(SystemTime.getLocalDateTime(), UtcTimestampPrecision.MILLIS);
        sendLogonWithTime(client, apiKey, sendingTime);
    }

    static void sendLogonWithTime(RawClient client, String apiKey, String sendingTime) {
        client.nextNumber = 2;
        client.sendText(RawClient.completeMessage("8=FIX.4.4|35=A|34=1|49=CLIENT|52=" + sendingTime
                + "|56=BEACON|98=0|108=30|141=Y|554=" + apiKey + "|"));
    }

    private RawClient sendLogonToPausedGateway(String apiKey) {
        venue.runForMillis(2000);
        venue.getProcess(venue.getGateway(0)).pause();
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        venue.runForMillis(1000);
        return client;
    }

    @Test
    void shouldKeepALogonIfAnOlderConnectionDeliversOneLater() {
        String apiKey = venue.createKey(1, 1);
        RawClient abandoned = connectClient(0);
        venue.world.getNetwork().cut("client", "gateway-0");
        abandoned.sendMessage("A", "98=0|108=30|141=Y|554=" + apiKey);
        venue.runForMillis(1000); // The client's timeout. Its SendingTime has whole seconds.
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y");
        working.expectMessage("35=A");
        placeOrder(working, "bid", BUY + "|44=1|38=1");

        venue.world.getNetwork().healAll();
        venue.runForMillis(5000);

        BrokenPromiseException.checkPromise(!working.isClosed(), "the delayed Logon has ended the working one");
        abandoned.expectClose();
    }

    @Test
    void shouldKeepALogonIfTwoEarlierOnesArriveWithTheSameDelay() {
        String apiKey = venue.createKey(1, 1);
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y|8013=Y");
        working.expectMessage("35=A");
        placeOrder(working, "bid", BUY + "|44=1|38=1");

        for (int count = 0; count < 2; count++) {
            sendLogonWithAge(apiKey, 3).expectClose("SendingTime");
            venue.runForMillis(1000);
        }

        working.sendMessage("F", "11=cancel|41=bid|" + BUY);
        working.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldAcceptAReplacementWithASlowerClockOnceThatHasPassedTheLastLogon() {
        String apiKey = venue.createKey(1, 1);
        RawClient predecessor = sendLogon(1, apiKey, 1, "|141=Y");
        predecessor.expectMessage("35=A");
        venue.runForMillis(8_000);
        sendLogonWithAge(apiKey, 10).expectClose("SendingTime");

        venue.runForMillis(2_000);
        RawClient replacement = sendLogonWithAge(apiKey, 10);

        replacement.expectMessage("35=A");
        placeOrder(replacement, "bid", BUY + "|44=1|38=1");
    }

    @Test
    void shouldKeepALogonThatPrecedesTheReadOfTheDelayedOne() {
        checkOverlappingLogons(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 90, 120, 160, 200})
    void shouldKeepALogonThatFollowsTheReadOfTheDelayedOne(int intervalMillis) {
        checkOverlappingLogons(intervalMillis);
    }

    private void checkOverlappingLogons(int intervalMillis) {
        String apiKey = venue.createKey(1, 1);
        RawClient first = sendLogon(1, apiKey, 1, "|141=Y");
        first.expectMessage("35=A");
        first.disconnect();
        venue.runForMillis(10_000);
        venue.world.getNetwork().cut("gateway-1", "journal-0");
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "journal-0", 40_000_000);
        for (String replicaHost : List.of("journal-1", "journal-2")) {
            venue.world.getNetwork().setLinkDelayNanos("gateway-0", replicaHost, 50_000_000);
        }
        RawClient delayed = sendLogonWithAge(apiKey, 1);
        venue.runForMillis(intervalMillis);
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y");
        working.expectMessage("35=A");
        venue.runForMillis(1000);
        assertThat(delayed.isClosed()).isTrue();
        venue.world.getNetwork().healAll();

        working.sendMessage("D", "11=bid|40=2|44=1|38=1|" + BUY);
        venue.runForMillis(3000);

        BrokenPromiseException.checkPromise(!working.isClosed(), "the refused Logon has ended the working one");
    }

    @Test
    void shouldKeepALogonThatOneReplicaHasMissed() {
        String apiKey = venue.createKey(1, 1);
        RawClient first = sendLogon(1, apiKey, 1, "|141=Y");
        first.expectMessage("35=A");
        first.disconnect();
        venue.runForMillis(10_000);
        venue.world.getNetwork().cut("gateway-1", "journal-0");
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y|8013=Y");
        working.expectMessage("35=A");
        placeOrder(working, "bid", BUY + "|44=1|38=1");

        for (String replicaHost : List.of("journal-1", "journal-2")) { // The lagging replica responds first.
            venue.world.getNetwork().setLinkDelayNanos("gateway-0", replicaHost, 5_000_000);
        }
        sendLogonWithAge(apiKey, 3).expectClose("SendingTime");
        venue.world.getNetwork().healAll();
        venue.runForMillis(3000);

        working.sendMessage("F", "11=cancel|41=bid|" + BUY);
        working.expectMessage("150=4|11=cancel");
        venue.runForMillis(1000);
        assertThat(working.isClosed()).isFalse();
    }

    @Test
    void shouldAcceptALogonJustUnderOnePeriodAfterThePreviousOne() {
        String apiKey = venue.createKey(1, 1);
        RawClient previous = sendLogon(1, apiKey, 1, "|141=Y");
        previous.expectMessage("35=A");
        previous.disconnect();
        venue.clockOffsetMillis = (1L << 30) - 180_000;

        sendLogon(0, apiKey, previous.nextNumber, "").expectMessage("35=A");
    }

    @Test
    void shouldKeepALaterLoginOfAnotherProtocol() {
        String apiKey = venue.createKey(1, 1);
        CoreClient working = new CoreClient(venue, apiKey);

        sendLogonWithAge(apiKey, 3);
        venue.runForMillis(2000);

        BrokenPromiseException.checkPromise(!working.isClosed(), "the delayed Logon has ended the working login");
    }

    @Test
    @ExpectedToFail(value = "the two Logons have the same bytes", withExceptions = BrokenPromiseException.class)
    void shouldKeepALogonIfAnEarlierOneHasTheSameSendingTime() {
        String apiKey = venue.createKey(1, 1);
        RawClient abandoned = connectClient(0);
        venue.world.getNetwork().cut("client", "gateway-0");
        abandoned.sendMessage("A", "98=0|108=30|141=Y|554=" + apiKey);
        RawClient working = sendLogon(1, apiKey, 1, "|141=Y");
        working.expectMessage("35=A");

        venue.world.getNetwork().healAll();
        venue.runForMillis(5000);

        BrokenPromiseException.checkPromise(!working.isClosed(), "the delayed Logon has ended the working one");
    }

    @Test
    void shouldReplaceAnEarlierLoginOfAnotherProtocol() {
        String apiKey = venue.createKey(1, 1);
        CoreClient earlier = new CoreClient(venue, apiKey);
        venue.runForMillis(4000);

        RawClient client = sendLogonWithAge(apiKey, 3);

        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        assertThat(earlier.isClosed()).isTrue();
    }

    private RawClient sendLogonWithAge(String apiKey, int ageSeconds) {
        RawClient client = connectClient(0);
        sendLogonWithTime(client, apiKey, "<TIME-" + ageSeconds + ">");
        return client;
    }
}
