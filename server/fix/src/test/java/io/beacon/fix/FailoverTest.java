package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.gateway.LoginRequest;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends VenueTest {
    private static final String ORDER = "11=3f2b8c1e-9d4a-4e7b-a6c5-0b1d2e3f4a5b|40=2|44=100|38=1|" + BUY;
    private static final String POSSIBLE_DUPLICATE = "43=Y|122=<TIME>|";

    private final String apiKey = venue.createKey(1, 1);
    private final RawClient seller = sendLogon(1, venue.createKey(2, 2), 1, "");

    @BeforeEach
    void placeAsk() {
        seller.expectMessage("35=A");
        placeOrder(seller, "ask", SELL + "|44=100|38=10");
    }

    @Test
    void shouldResendReportsAndIgnoreDuplicatesOfAFilledOrderOnAnotherGateway() {
        RawClient first = logOn(1);
        first.sendMessage("D", ORDER);
        seller.expectMessage("150=F|14=1.00000000");
        first.expectMessage("150=0");
        first.expectMessage("150=F");
        venue.getProcess(venue.getGateway(0)).kill();

        RawClient second = sendLogon(1, apiKey, 3, "");
        second.expectMessage("35=A|34=4");
        second.sendMessage("2", "7=1|16=0");
        second.expectMessage("35=4|34=1|36=2");
        second.expectMessage("34=2|43=Y|150=0|11=3f2b8c1e-9d4a-4e7b-a6c5-0b1d2e3f4a5b");
        second.expectMessage("34=3|43=Y|150=F|39=2");
        second.expectMessage("35=4|34=4|36=5");
        second.nextNumber = 2;
        second.sendMessage("D", POSSIBLE_DUPLICATE + ORDER);
        second.expectNoMessage();
        second.nextNumber = 5;
        second.sendMessage("D", "97=Y|" + ORDER);
        second.expectMessage("150=I|39=2|14=1.00000000");
        second.sendMessage("D", POSSIBLE_DUPLICATE + ORDER);
        second.expectMessage("150=I|39=2");
        second.sendMessage("D", ORDER);
        second.expectMessage("150=8|103=6");
        seller.expectNoMessage();
    }

    @Test
    void shouldRequestAndExecuteAMessageThatTheLostGatewayNeverStored() {
        RawClient first = logOn(1);
        venue.getProcess(venue.getGateway(0)).pause();
        first.sendMessage("D", ORDER);

        RawClient second = sendLogon(1, apiKey, 3, "");
        second.expectMessage("35=A|34=2");
        second.expectMessage("35=2|7=2");
        second.nextNumber = 2;
        second.sendMessage("D", POSSIBLE_DUPLICATE + ORDER);
        second.expectMessage("150=0");
        seller.expectMessage("150=F|14=1.00000000");

        venue.getProcess(venue.getGateway(0)).resume();
        first.expectClose("SUPERSEDED");
        seller.expectNoMessage();
    }

    @Test
    void shouldKeepOrdersAndDeliverLaterReportsAfterASequenceReset() {
        RawClient first = logOn(1);
        placeOrder(first, "bid", BUY + "|44=99|38=2");
        first.disconnect();
        placeOrder(seller, "hit", SELL + "|44=99|38=1");

        RawClient second = sendLogon(1, apiKey, 1, "|141=Y");
        second.expectMessage("35=A|34=1|141=Y");
        second.expectMessage("34=2|11=bid|150=F|39=1");
        second.sendMessage("2", "7=2|16=2");
        second.expectMessage("34=2|43=Y|150=F");
        second.sendMessage("F", "11=c|41=bid|" + BUY);
        second.expectMessage("150=4|14=1.00000000|6=99");
    }

    @Test
    void shouldResendFromNextExpectedMsgSeqNum() {
        placeOrder(logOn(1), "bid", BUY + "|44=99|38=2");
        RawClient second = sendLogon(1, apiKey, 3, "|789=2");
        second.expectMessage("35=A|34=3|789=4");
        second.expectMessage("34=2|43=Y|11=bid");
        second.expectMessage("35=4|34=3|36=4");
        second.expectNoMessage();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCancelOnDisconnect(boolean gatewayKilled) {
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        if (gatewayKilled) {
            venue.getProcess(venue.getGateway(0)).kill();
            venue.runForMillis(15_000);
        } else {
            first.disconnect();
        }
        placeOrder(seller, "hit", SELL + "|44=99|38=1");
        seller.expectNoMessage();
        RawClient second = sendLogon(1, apiKey, 3, "");
        second.expectMessage("35=A");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_500})
    void shouldKeepOrdersOnlyForTheGracePeriod(int absenceMillis) {
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y|9010=2000");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        first.disconnect();
        venue.runForMillis(absenceMillis);

        RawClient second = sendLogon(1, apiKey, 3, "|8013=Y|9010=2000");
        second.expectMessage("35=A");
        venue.runForMillis(3_000);
        placeOrder(seller, "hit", SELL + "|44=99|38=1");
        second.expectMessage(absenceMillis < 2_000 ? "11=bid|150=F" : "11=bid|150=4|58=DISCONNECTED");
    }

    @Test
    void shouldAnswerALogonWhileAPairIsUnavailableIfNoOtherLoginHasIntervened() {
        RawClient first = logOn(1);
        placeOrder(first, "other", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        first.disconnect();
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).pause();
        venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1)).pause();

        sendLogon(1, apiKey, first.nextNumber, "").expectMessage("35=A");
    }

    @Test
    void shouldAnswerALogonOnceEveryPairHasEndedAnotherProtocolsGracePeriod() {
        RawClient first = sendLogon(0, apiKey, 1, "");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        placeOrder(first, "other", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        first.disconnect();
        startGracePeriodOverAnotherProtocol();
        venue.runForMillis(500);
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).pause();
        SimulatedProcess owner = venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1));
        owner.pause();

        RawClient second = sendLogon(0, apiKey, first.nextNumber, "");
        second.expectNoMessage();
        owner.resume();
        second.expectMessage("35=A");

        seller.sendMessage("D", "11=hit|40=2|59=3|44=99|38=1|" + SELL);
        seller.expectMessage("150=0");
        seller.expectMessage("150=4|14=0");
    }

    @Test
    void shouldEndAGracePeriodAtALogonThatIsClosedAfterItsAnswer() {
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y|9010=60000");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        first.disconnect();

        assertThat(fillsAfterShortLogon(first.nextNumber)).isFalse();
    }

    @Test
    void shouldEndAnotherProtocolsGracePeriodAtALogonThatIsClosedAfterItsAnswer() {
        RawClient first = logOn(1);
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        first.disconnect();
        startGracePeriodOverAnotherProtocol();

        checkPromise(!fillsAfterShortLogon(first.nextNumber), "the bid filled after the answer to the Logon");
    }

    @Test
    void shouldNotAnswerALogonThatEndsAGracePeriodWhileAPairIsUnavailable() {
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y|9010=60000");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        first.disconnect();
        SimulatedProcess owner = venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1));
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).pause();
        owner.pause();

        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        venue.runForMillis(300);
        assertThat(second.hasMessage("35=A")).isFalse();
        owner.resume();

        second.expectMessage("35=A");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }

    @Test
    void shouldAnswerALogonBeforeItsFencesAgainOnceTheGracePeriodHasEnded() {
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y|9010=60000");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        first.disconnect();
        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
        second.disconnect();
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).pause();
        venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1)).pause();

        sendLogon(0, apiKey, second.nextNumber, "").expectMessage("35=A");
    }

    /** The paused owner receives the logon's fence and then the taker's order, both from gateway 1. */
    @Test
    void shouldNotFillAnOrderBehindTheFenceOfAnAnsweredLogonWithoutAGracePeriod() {
        RawClient first = sendLogon(0, apiKey, 1, "");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        String ask = SELL.replace("BTC-USD", "ETH-USD") + "|38=1";
        placeOrder(seller, "resting", ask + "|44=100");
        first.disconnect();
        startGracePeriodOverAnotherProtocol();
        SimulatedProcess owner = venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1));
        owner.pause();

        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A");
        venue.runForMillis(20);
        seller.sendMessage("D", "11=hit|40=2|59=3|44=99|" + ask);
        venue.runForMillis(5);
        owner.resume();

        seller.expectMessage("11=hit|150=0");
        seller.expectMessage("11=hit|150=4|14=0");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }

    @Test
    void shouldGiveAnAnsweredLogonAGracePeriodBeforeItsResumeEnds() {
        String graceFields = "|8013=Y|9010=2000";
        RawClient first = sendLogon(0, apiKey, 1, graceFields);
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=2");
        first.disconnect();
        placeOrder(seller, "hit", SELL + "|44=99|38=1");
        venue.runForMillis(1_750);
        SimulatedProcess feed = venue.getProcess(venue.catalog.findMember(Role.FEED, 0));
        feed.pause();
        RawClient second = sendLogon(1, apiKey, first.nextNumber, graceFields);
        second.expectMessage("35=A");
        second.expectNoMessage();
        second.disconnect();
        feed.resume();
        venue.runForMillis(1_000);

        RawClient third = sendLogon(0, apiKey, second.nextNumber, graceFields);
        third.expectMessage("35=A");
        third.expectMessage("11=bid|150=F");
        third.sendMessage("H", "11=bid|55=BTC-USD|54=1");
        third.expectMessage("150=I|39=1");
    }

    @Test
    void shouldLogOutOfADrainingGatewayUnlessThatCancelsOrders() {
        RawClient moving = sendLogon(0, apiKey, 1, "|8013=Y|9010=10000");
        moving.expectMessage("35=A");
        placeOrder(moving, "bid", BUY + "|44=99|38=1");
        RawClient staying = sendLogon(0, venue.createKey(3, 3), 1, "|8013=Y");
        staying.expectMessage("35=A");

        var unused = venue.callAdmin(admin -> admin.setMemberDraining("gateway-0", true));
        venue.runForMillis(6_000);
        moving.expectMessage("35=5|58=UNAVAILABLE retryable=true: the gateway is draining; resume on another");

        // A client that knows no other gateway returns, and stays.
        RawClient returned = sendLogon(0, apiKey, 3, "|8013=Y|9010=10000");
        returned.expectMessage("35=A");
        venue.runForMillis(11_000);
        placeOrder(staying, "hit", SELL + "|44=99|38=1");
        returned.expectMessage("11=bid|150=F");
    }

    @Test
    void shouldResendOldMessagesAndRefuseAResendThatIsNoLongerRemembered() {
        RawClient first = logOn(1);
        first.sendMessage("D", ORDER);
        seller.expectMessage("150=F");
        first.expectMessage("150=0");
        first.expectMessage("150=F");
        placeOrder(first, "old", BUY + "|44=50|38=1");
        int orderCount = 1500;
        for (int index = 0; index < orderCount; index++) {
            placeOrder(first, "n" + index, BUY + "|44=1|38=1|59=3");
            first.expectMessage("150=4");
        }
        venue.getProcess(venue.getGateway(0)).kill();

        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A|34=" + (5 + 2 * orderCount));
        second.sendMessage("2", "7=5|16=" + (4 + 2 * orderCount));
        second.sendMessage("2", "7=2005|16=2005");
        second.sendMessage("D", "97=Y|" + ORDER);
        second.sendMessage("F", "11=c|41=old|" + BUY);
        for (int index = 0; index < 2 * orderCount; index++) {
            second.expectMessage("43=Y|34=" + (5 + index) + "|11=n" + index / 2);
        }
        second.expectMessage("43=Y|34=2005|11=n1000");
        second.expectMessage("150=8|58=UNVERIFIABLE_RESEND retryable=false...");
        second.expectMessage("150=4|41=old|44=50.00");
        seller.expectNoMessage();
    }

    /** The resume waits for a feed, and the gateway reads nothing after the first order meanwhile. */
    @Test
    void shouldNotTakeHeldInputForTheClientsSilence() {
        RawClient first = logOn(1);
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        first.disconnect();
        placeOrder(seller, "hit", SELL + "|44=99|38=1");
        Member feed = venue.catalog.findMember(Role.FEED, 0);
        venue.getProcess(feed).pause();
        RawClient second = connectClient(1);
        second.nextNumber = 3;
        second.sendMessage("A", "98=0|108=1|554=" + apiKey);
        second.expectMessage("35=A");
        second.sendMessage("D", "11=next|40=2|44=1|38=1|" + BUY);
        Member owner = pauseOwnerAfterFence();

        for (int count = 0; count < 12; count++) {
            second.expectMessage("35=0");
            second.sendMessage("0", "");
        }
        venue.getProcess(owner).resume();
        venue.getProcess(feed).resume();

        second.expectMessage("11=bid|150=F");
        second.expectMessage("11=next|150=0");
    }

    @Test
    void shouldRememberTheFirstIdentifierOfAnOpenOrder() {
        RawClient first = logOn(1);
        placeOrder(first, "first", BUY + "|44=1|38=1");
        first.sendMessage("G", "11=second|41=first|40=2|44=2|38=1|" + BUY);
        first.expectMessage("150=5");
        sendClosedOrders(first, 0, 10 * SETTINGS.retainedIdCount());
        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A");
        second.sendMessage("F", "11=cancel|41=first|" + BUY);
        second.expectMessage("150=4|44=2.00");
        second.sendMessage("H", "11=first|55=BTC-USD|54=1");
        second.expectMessage("150=I|39=4");
    }

    @Test
    void shouldCancelOrdersAfterALogonThatEndsAtItsAnswer() {
        placeOrder(logOn(1), "bid", BUY + "|44=99|38=1");
        venue.world.getNetwork().setLatencyNanos(5_000_000, 5_100_000);
        RawClient second = sendLogon(1, apiKey, 3, "|8013=Y");
        second.expectMessage("35=A");
        second.disconnect();
        venue.runForMillis(500);
        placeOrder(seller, "hit", SELL + "|44=99|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldWaitForTheFeedOrTheOwnerWithoutATimeout(boolean feedContinues) {
        RawClient first = logOn(1);
        placeOrder(first, "bid", BUY + "|44=99|38=1");
        first.disconnect();
        placeOrder(seller, "hit", SELL + "|44=99|38=1");
        Member feed = venue.catalog.findMember(Role.FEED, 0);
        venue.getProcess(feed).pause();
        RawClient second = connectClient(1);
        second.nextNumber = 3;
        second.sendMessage("A", "98=0|108=300|554=" + apiKey);
        second.expectMessage("35=A");
        Member owner = pauseOwnerAfterFence();
        venue.runForMillis(200_000);
        second.expectNoMessage();
        venue.getProcess(feedContinues ? feed : owner).resume();
        second.expectMessage("150=F");
    }

    /** The owner would serve a resume after 3 s without a feed. No coordinator replaces it. */
    private Member pauseOwnerAfterFence() {
        venue.runForMillis(100);
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        Member owner = venue.catalog.findMember(Role.PARTITION, 0);
        venue.getProcess(owner).pause();
        return owner;
    }

    @Test
    void shouldRefuseLogonOnAGatewayThatReachesNoJournalQuorum() {
        venue.world.getNetwork().cut("gateway-1", "journal-0");
        venue.world.getNetwork().cut("gateway-1", "journal-1");

        RawClient client = sendLogon(1, apiKey, 1, "");
        venue.runForMillis(1200);
        assertThat(client.isClosed()).isTrue();
        client.expectClose("UNAVAILABLE retryable=true: the gateway reaches no journal quorum");

        logOn(1);
    }

    @Test
    void shouldSendNoAnswerWithoutAJournalQuorum() {
        RawClient client = logOn(1);
        venue.runForMillis(100);
        venue.catalog.getMembers(Role.JOURNAL).subList(0, 2).forEach(member -> venue.getProcess(member)
                .pause());
        client.sendMessage("D", "11=a|40=2|44=1|38=1|55=NONE|54=1|60=<TIME>");
        client.expectNoMessage();
        venue.catalog.getMembers(Role.JOURNAL).subList(0, 2).forEach(member -> venue.getProcess(member)
                .resume());
        client.expectMessage("11=a|150=8");
    }

    private void startGracePeriodOverAnotherProtocol() {
        new CoreClient(venue, new LoginRequest(apiKey, true, 0, 0, 0, List.of(), 0, 0, 0, 60_000), 1).closeSession();
        venue.runForMillis(500);
    }

    /** The logon is closed as soon as it is answered. A commit of the registry takes 20 ms. */
    private boolean fillsAfterShortLogon(int sequenceNumber) {
        String registryHost = venue.catalog.findMember(Role.PARTITION, 0).host();
        venue.catalog.getMembers(Role.JOURNAL).forEach(replica -> venue.world
                .getNetwork()
                .setLinkDelayNanos(registryHost, replica.host(), 10_000_000));
        RawClient second = sendLogon(0, apiKey, sequenceNumber, "");
        second.expectMessage("35=A");
        second.disconnect();
        venue.runForMillis(500);

        seller.sendMessage("D", "11=hit|40=2|59=3|44=99|38=1|" + SELL);
        seller.expectMessage("150=0");
        return seller.expectMessage("11=hit").contains("150=F");
    }
}
