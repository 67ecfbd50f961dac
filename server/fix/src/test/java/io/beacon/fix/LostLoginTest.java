package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostLoginTest extends VenueTest {
    @Test
    void shouldEndTheLoginWhileItsLogoutWaitsForTheJournal() {
        RawClient client = sendLogon(1, venue.createKey(1, 1), 1, "|8013=Y");
        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        venue.world.getNetwork().cut("gateway-1", "journal-0");
        venue.world.getNetwork().cut("gateway-1", "journal-1");
        client.sendMessage("5", "");
        venue.runForMillis(500);
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @Test
    void shouldExecuteACancelBeforeALogoutThatWaitsForTheJournal() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .pause());
        client.sendMessage("F", "11=cancel|41=bid|" + BUY);
        client.sendMessage("5", "");
        venue.runForMillis(300);
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .resume());
        client.expectMessage("150=4|11=cancel");
        client.expectMessage("35=5");
        venue.runForMillis(500);
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @Test
    void shouldExecuteAMassCancelBeforeASlowLogoutWithCancelOnDisconnect() {
        RawClient sibling = logOn(1);
        placeOrder(sibling, "bid", BUY + "|44=1|38=1");
        RawClient client = sendLogon(0, venue.createKey(2, 1), 1, "|8013=Y");
        client.expectMessage("35=A");
        placeOrder(client, "own", BUY + "|44=1|38=1");
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .pause());
        client.sendMessage("q", "11=all|530=1|" + BUY);
        client.sendMessage("5", "");
        venue.runForMillis(400);
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .resume());
        client.expectMessage("35=r|531=1");
        client.expectMessage("150=4|11=own");
        client.expectMessage("35=5");
        sibling.expectMessage("150=4|58=MASS_CANCEL");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotConfirmALogoutBeforeACancelThatWaitsForAnOwner(boolean takenOver) {
        String otherPair = "55=ETH-USD|54=1|60=<TIME>";
        RawClient client = logOn(1);
        placeOrder(client, "bid", otherPair + "|44=1|38=1");
        if (!takenOver) {
            venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        }
        venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1)).kill();
        client.sendText(client.formatMessage("F", "11=cancel|41=bid|" + otherPair) + client.formatMessage("5", ""));

        if (takenOver) {
            client.expectMessage("150=4|11=cancel");
            assertThat(client.expectMessage("35=5")).doesNotContain("|58=");
        } else {
            client.expectMessage(
                    "35=5|58=UNAVAILABLE retryable=true: the next logon has the results of unansweredCount=1...");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCancelOnDisconnectWhileARequestIsHeld(boolean sendsLogout) {
        RawClient client = logOnWithHeldRequest("|8013=Y");
        if (sendsLogout) {
            client.sendMessage("5", "");
        }
        venue.runForMillis(sendsLogout ? 2000 : 74_000);

        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @Test
    void shouldCancelOnDisconnectWhileHeldInputPausesReading() {
        RawClient client = logOnWithHeldRequest("|8013=Y");
        sendBids(client, 400);
        venue.runForMillis(300_000); // The heartbeat timeout is 72 s.

        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
        assertThat(client.hasMessage("58=UNAVAILABLE retryable=true: the gateway could not read heartbeats for"
                        + " timeoutMillis=72000, so cancel-on-disconnect applies"))
                .isTrue();
    }

    @Test
    void shouldKeepACancelOnDisconnectSessionWhoseHeldInputAdvances() {
        RawClient client = connectClient(0);
        client.sendMessage("A", "98=0|108=1|8013=Y|554=" + venue.createKey(1, 1));
        client.expectMessage("35=A");
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-0", 100_000_000);

        StringBuilder requests = new StringBuilder();
        for (int index = 0; index < 300; index++) { // Each mass status holds the input until its order is answered.
            requests.append(client.formatMessage("D", "11=" + index + "|40=2|44=1|38=1|59=3|" + BUY));
            requests.append(client.formatMessage("AF", "584=" + index + "|585=1|55=BTC-USD"));
        }
        client.sendText(requests.toString());
        venue.runForMillis(10_000);

        assertThat(client.hasMessage("11=20")).isTrue();
        assertThat(client.hasMessage("11=150")).isFalse();
        assertThat(client.isClosed()).isFalse();
    }

    @Test
    void shouldKeepASessionWithoutCancelOnDisconnectWhileHeldInputPausesReading() {
        RawClient client = logOnWithHeldRequest("");
        sendBids(client, 400);

        venue.runForMillis(100_000);

        assertThat(client.isClosed()).isFalse();
    }

    private static void sendBids(RawClient client, int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            client.sendMessage("D", "11=held-" + index + "|40=2|44=1|38=1|" + BUY);
        }
    }

    /** The session has a resting bid, and a request that waits for an unavailable pair. */
    private RawClient logOnWithHeldRequest(String logonFields) {
        String otherPair = "55=ETH-USD|54=1|60=<TIME>";
        RawClient client = sendLogon(0, venue.createKey(1, 1), 1, logonFields);
        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        placeOrder(client, "other", otherPair + "|44=1|38=1");
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.catalog
                .getJournalGroup(0)
                .forEach(replica -> venue.world.getNetwork().cut("partition-1", replica.host()));

        client.sendMessage("F", "11=cancel|41=other|" + otherPair);
        client.sendMessage("AF", "584=all|585=7");
        client.sendMessage("D", "11=held|40=2|44=1|38=1|" + BUY);
        return client;
    }

    @Test
    void shouldNotConfirmALogoutDuringASequenceGap() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        client.nextNumber++;

        client.sendMessage("F", "11=cancel|41=bid|" + BUY);
        client.sendMessage("5", "");

        client.expectMessage("35=2");
        client.expectMessage("35=5|58=UNAVAILABLE retryable=true: the messages from MsgSeqNum=3 were not processed...");
    }

    @Test
    void shouldAnswerTheRequestsBeforeASequenceGapBeforeItsLogout() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        String cancel = client.formatMessage("F", "11=cancel|41=bid|" + BUY);
        client.nextNumber++;

        client.sendText(cancel + client.formatMessage("5", ""));

        client.expectMessage("150=4|11=cancel");
        client.expectMessage("35=5|58=UNAVAILABLE retryable=true: the messages from MsgSeqNum=4 were not processed...");
    }

    @Test
    void shouldRefuseAnUnsequencedOrderWhileAnUnusedPairHasNoOwner() {
        RawClient first = logOn(1);
        placeOrder(first, "bid", BUY + "|44=1|38=1");
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1)).kill();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        first.sendMessage("D", "11=lost|40=2|44=1|38=1|" + BUY);
        venue.runForMillis(20);

        RawClient second = sendLogon(1, venue.createKey(1, 1), first.nextNumber, "");

        second.expectMessage("35=A");
        second.expectMessage("11=lost|150=8|58=NOT_SEQUENCED retryable=true...");
        second.sendMessage("F", "11=cancel|41=bid|" + BUY);
        second.expectMessage("11=cancel|150=4");
    }

    @Test
    void shouldKeepALogonWhenTheLoginOfAnEarlierOneArrivesAfterIt() {
        String apiKey = venue.createKey(1, 1);
        logOn(2);
        venue.runForMillis(500);
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        RawClient earlier = sendLogon(0, apiKey, 1, "");
        venue.runForMillis(600);
        RawClient later = sendLogon(1, apiKey, 2, "|8013=Y");
        later.expectMessage("35=A");
        placeOrder(later, "bid", BUY + "|44=1|38=1");
        venue.world.getNetwork().heal("gateway-0", "partition-0");

        venue.waitUntil(earlier::isClosed);
        later.expectNoMessage();
        later.sendMessage("F", "11=cancel|41=bid|" + BUY);
        later.expectMessage("150=4|11=cancel");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCloseASessionWhoseLogCannotCommit(boolean partitionsCut) {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        venue.runForMillis(500);
        venue.catalog.members().stream()
                .filter(member -> member.role() == Role.JOURNAL || (partitionsCut && member.role() == Role.PARTITION))
                .forEach(member -> venue.world.getNetwork().cut("gateway-0", member.host()));
        client.sendMessage("F", "11=cancel|41=bid|" + BUY);
        venue.runForMillis(500 + (partitionsCut ? 1000 : SETTINGS.logonTimeoutMillis()));
        assertThat(client.isClosed()).isTrue();
        client.expectClose();
    }

    @ParameterizedTest
    @ValueSource(ints = {-100_000, 100_000})
    void shouldMeasureSilenceWithoutTheWallClock(int stepMillis) {
        RawClient client = logOn(1);
        venue.clockOffsetMillis = stepMillis;
        venue.runForMillis(71_000);
        assertThat(client.hasMessage("35=0")).isTrue();
        assertThat(client.isClosed()).isFalse();
        venue.runForMillis(2000);
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void shouldLogOutWhileOwnerIsUnreachable() {
        String apiKey = venue.createKey(1, 1);
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");

        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        venue.runForMillis(4500);

        first.expectMessage("35=5|58=UNAVAILABLE...");
        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }
}
