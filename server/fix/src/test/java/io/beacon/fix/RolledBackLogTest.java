package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClient;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Journal group 0, which has the session logs, loses entries. The pairs are on group 1. */
class RolledBackLogTest extends VenueTest {
    private static final String REFUSAL = "35=5|34=0|58=JOURNAL_LOSS retryable=false...";
    private static final String RESTATEMENT_END = "150=I|37=NONE|58=JOURNAL_LOSS...|911=";

    private final String apiKey = venue.createKey(1, 1);

    RolledBackLogTest() {
        super(SETTINGS, 2);
        venue.keyStateCurrent = true;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStayClosedUntilTheClientResetsAndThenRestateItsOrders(boolean writtenByEarlierRelease) {
        RawClient client = logOn(1);
        placeOrder(client, "first", BUY + "|44=1|38=1");
        if (writtenByEarlierRelease) {
            appendEarlierTransaction(client);
        }
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        if (!writtenByEarlierRelease) {
            client.sendMessage("F", "11=cancel|41=first|" + BUY);
            client.expectMessage("150=4");
            placeOrder(client, "second", BUY + "|44=1|38=1");
        }
        backup.restoreGroups();

        for (int attempt = 0; attempt < 3; attempt++) {
            RawClient refused = sendLogon(attempt % 2, apiKey, client.nextNumber + attempt, "");
            refused.expectMessage(REFUSAL);
            refused.expectClose();
        }
        client = resetSession();
        client.expectMessage("34=2|11=first|150=D|39=0|58=JOURNAL_LOSS");
        client.expectMessage(RESTATEMENT_END + 1);
        client.disconnect();

        restartGateways();
        client = sendLogon(1, apiKey, client.nextNumber, "");
        client.expectMessage("35=A|34=4");
        client.expectNoMessage();
    }

    @Test
    void shouldEndAGracePeriodAtAResetThatIsClosedAfterItsAnswer() {
        RawClient client = sendLogon(0, apiKey, 1, "|8013=Y|9010=60000");
        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=3|38=1");
        client.disconnect();
        new SimulatedBackup(venue, 2).restoreGroups();
        RawClient seller = sendLogon(0, venue.createKey(2, 2), 1, "");
        seller.expectMessage("35=A");
        seller.expectMessage(RESTATEMENT_END + 0);
        for (Member partition : venue.catalog.getMembers(Role.PARTITION)) {
            for (Member replica : venue.catalog.getMembers(Role.JOURNAL)) {
                venue.world.getNetwork().setLinkDelayNanos(partition.host(), replica.host(), 10_000_000);
            }
        }

        resetSession().disconnect();
        venue.runForMillis(500);

        seller.sendMessage("D", "11=hit|40=2|59=3|44=3|38=1|" + SELL);
        seller.expectMessage("150=0");
        seller.expectMessage("150=4|14=0");
    }

    @Test
    void shouldRequireAnotherResetAfterEachRestore() {
        placeOrder(logOn(1), "first", BUY + "|44=1|38=1");
        new SimulatedBackup(venue, 2).restoreGroups();
        RawClient client = resetSession();
        client.expectMessage("150=D");
        client.expectMessage(RESTATEMENT_END + 1);
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        for (int count = 0; count < 2; count++) {
            backup.restoreGroups();
            sendLogon(0, apiKey, client.nextNumber, "").expectMessage(REFUSAL);
            client = resetSession();
            client.expectMessage("150=D");
            client.expectMessage(RESTATEMENT_END + 1);
        }
    }

    @Test
    void shouldReportAFillThatFollowsTheRestore() {
        RawClient client = logOn(1);
        placeOrder(client, "bid", BUY + "|44=3|38=5");
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=3|38=1");
        client.expectMessage("150=F");
        backup.restoreGroups();
        seller = sendLogon(0, venue.createKey(2, 2), 1, "");
        seller.expectMessage("35=A");
        seller.expectMessage(RESTATEMENT_END + 0);
        placeOrder(seller, "ask", SELL + "|44=3|38=2");

        client = resetSession();
        client.expectMessage("11=bid|150=F|32=2.00000000|97=Y");
        client.expectMessage("11=bid|150=D|14=2.00000000");
        client.expectMessage(RESTATEMENT_END + 1);
    }

    @Test
    void shouldNotReuseTheIdentifiersOfLostReports() {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        List<String> execIds = new ArrayList<>();
        List<String> orderIds = new ArrayList<>();
        for (int historyIndex = 0; historyIndex < 3; historyIndex++) {
            if (historyIndex > 0) {
                backup.restoreGroups();
                client = resetSession();
                client.expectMessage(RESTATEMENT_END + 0);
            }
            for (int index = 0; index < 10; index++) {
                client.sendMessage("D", "11=" + index + "|40=2|38=1|44=" + (index == 0 ? "0.001|" : "1|") + BUY);
                String report = client.expectMessage("35=8");
                execIds.add(RawClient.getField(report, 17));
                orderIds.add(RawClient.getField(report, 37));
            }
        }
        assertThat(execIds).doesNotHaveDuplicates();
        assertThat(orderIds)
                .filteredOn(orderId -> !orderId.equals(Order.NO_ORDER_ID))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void shouldKeepEachOrderIdWithAndWithoutACheckpoint(int statusCount) {
        RawClient client = logOn(1);
        client.sendMessage("D", "11=old|40=2|44=1|38=1|" + BUY);
        String oldOrderId = RawClient.getField(client.expectMessage("150=0"), 37);
        new SimulatedBackup(venue, 2).restoreGroups();
        client = resetSession();
        client.expectMessage("150=D|37=" + oldOrderId);
        client.expectMessage(RESTATEMENT_END + 1);
        client.sendMessage("D", "11=new|1=label|40=2|44=1|38=1|" + BUY);
        String newOrderId = RawClient.getField(client.expectMessage("150=0"), 37);
        assertThat(newOrderId).matches("1-[0-9]+-[0-9a-z]+");
        for (int count = 0; count < statusCount; count++) {
            client.sendMessage("H", "11=new|55=BTC-USD|54=1");
            client.expectMessage("37=" + newOrderId);
        }

        restartGateways();
        client = sendLogon(1, apiKey, client.nextNumber, "");
        client.expectMessage("35=A");
        client.sendMessage("F", "11=cancel|41=new|37=" + newOrderId + "|" + BUY);
        client.expectMessage("150=4|1=label|37=" + newOrderId);
        client.sendMessage("H", "11=new|55=BTC-USD|54=1");
        client.expectMessage("39=4|37=" + newOrderId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecoverTheOrdersOfAnIntactPair(boolean sessionInBackup) {
        CoreClient other = new CoreClient(venue, apiKey);
        other.placeBid(7);
        other.closeSession();
        SimulatedBackup backup = sessionInBackup ? null : new SimulatedBackup(venue, 1);
        RawClient client = logOn(1);
        client.expectNoMessage();
        backup = sessionInBackup ? new SimulatedBackup(venue, 1) : backup;
        client.sendMessage("D", "11=invalid|40=2|44=0|38=1|" + BUY);
        client.expectMessage("150=8");
        client.sendMessage("D", "11=second|40=2|44=1|38=1|" + BUY);
        String execId = RawClient.getField(client.expectMessage("150=0"), 17);
        client.disconnect();
        other = new CoreClient(venue, apiKey, 2);
        other.cancelOrder(7);
        other.closeSession();
        backup.restoreGroups();

        sendLogon(0, apiKey, client.nextNumber, "").expectMessage(REFUSAL);
        client = resetSession();
        String clOrdId = RawClient.getField(client.expectMessage("150=0|97=Y|17=" + execId), 11);
        if (sessionInBackup) {
            client.expectMessage("11=7|150=4");
        }
        client.expectMessage("150=D|11=" + clOrdId);
        client.expectMessage(RESTATEMENT_END + 1);
        placeOrder(client, "third", "55=ETH-USD|54=1|60=<TIME>|44=1|38=1");
        client.disconnect();

        restartGateways();
        client = sendLogon(1, apiKey, client.nextNumber, "");
        client.expectMessage("35=A");
        client.sendMessage("D", "97=Y|11=second|40=2|44=1|38=1|" + BUY);
        client.expectMessage("150=8|58=UNVERIFIABLE_RESEND...");
        client.sendMessage("F", "11=cancel|41=" + clOrdId + "|" + BUY);
        client.expectMessage("11=cancel|150=4");
    }

    @Test
    void shouldRepeatTheIdentifiersOfAnIntactPairAfterARestore() {
        checkRepeatedIdentifiers(true);
    }

    @Test
    @ExpectedToFail(
            value = "after an accepted loss every sequence of a pair is ambiguous, also one that precedes the loss",
            withExceptions = BrokenPromiseException.class)
    void shouldRepeatTheIdentifiersOfAnIntactPairAfterOldDisks() {
        checkRepeatedIdentifiers(false);
    }

    @Test
    void shouldNotRepeatTheClientOrderIdOfARecoveredOrder() {
        RawClient client = logOn(1);
        placeOrder(client, "first", BUY + "|44=1|38=1");
        SimulatedBackup backup = new SimulatedBackup(venue, 1);
        client.sendMessage("D", "11=invalid|40=2|44=0|38=1|" + BUY);
        client.expectMessage("150=8");
        placeOrder(client, "second", BUY + "|44=1|38=1");
        backup.restoreGroups();

        client = resetSession();
        client.expectMessage("150=0|97=Y");
        client.expectMessage("150=D|11=first");
        client.expectMessage("150=D");
        client.expectMessage(RESTATEMENT_END + 2);
        placeOrder(client, "third", BUY + "|44=1|38=1");
    }

    @Test
    void shouldRepeatARestatementThatADisconnectHasPrevented() {
        placeOrder(logOn(1), "first", BUY + "|44=1|38=1");
        new SimulatedBackup(venue, 2).restoreGroups();
        List<Member> pairReplicas = venue.catalog.getJournalGroup(1);
        pairReplicas.forEach(member -> venue.getProcess(member).pause());
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        client.expectNoMessage();
        client.disconnect();
        pairReplicas.forEach(member -> venue.getProcess(member).resume());

        client = sendLogon(1, apiKey, client.nextNumber, "");
        client.expectMessage("35=A|34=2");
        client.expectMessage("11=first|150=D");
        client.expectMessage(RESTATEMENT_END + 1);
    }

    @Test
    void shouldNotUseTheStateThatARunningGatewayHasCached() {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        placeOrder(client, "lost", BUY + "|44=1|38=1");
        client.disconnect();
        backup.restoreGroupsWithoutGatewayRestart(true);
        client = sendLogon(1, apiKey, 1, "|141=Y");
        client.expectMessage("35=A");
        client.expectMessage(RESTATEMENT_END + 0);
        for (int index = 0; index < 3; index++) { // The log becomes longer than the cached state.
            placeOrder(client, "new-" + index, BUY + "|44=1|38=1");
        }
        client.disconnect();

        client = sendLogon(0, apiKey, client.nextNumber, "");
        client.expectMessage("35=A");
        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("911=3|11=new-0");
    }

    @Test
    void shouldRequireAResetAfterOldDisksThatOnlyTheCatalogReveals() {
        RawClient client = logOn(1);
        placeOrder(client, "first", BUY + "|44=1|38=1");
        SimulatedBackup backup = new SimulatedBackup(venue, 2);
        placeOrder(client, "lost", BUY + "|44=1|38=1");
        venue.waitUntil(venue.callAdmin(admin -> admin.createKey(9, false))::isDone);
        venue.runForMillis(5000);
        backup.restoreGroupsWithoutGatewayRestart(false);

        assertThat(client.isClosed()).isTrue();
        sendLogon(1, apiKey, client.nextNumber, "").expectMessage(REFUSAL);
        client = sendLogon(1, apiKey, 1, "|141=Y");
        client.expectMessage("35=A");
        client.expectMessage("11=first|150=D");
        client.expectMessage(RESTATEMENT_END + 1);
    }

    @Test
    void shouldContinueALogThatAnEarlierReleaseHasWrittenSinceTheRestore() {
        new SimulatedBackup(venue, 2).restoreGroups();
        RawClient client = resetSession();
        client.expectMessage(RESTATEMENT_END + 0);

        appendEarlierTransaction(client);

        client = sendLogon(1, apiKey, client.nextNumber, "");
        client.expectMessage("35=A|34=3");
        client.expectNoMessage();
        client.sendMessage("D", "97=Y|11=lost|40=2|44=1|38=1|" + BUY);
        client.expectMessage("150=8|58=UNVERIFIABLE_RESEND...");
    }

    @Test
    void shouldNotRestrictAKeyThatIsNewerThanTheRestore() {
        new SimulatedBackup(venue, 2).restoreGroups();

        RawClient client = sendLogon(0, createRegisteredKey(), 5, "");
        client.expectMessage("35=A|34=1");
        client.expectMessage("35=2|7=1");
        client.expectNoMessage();
    }

    @Test
    void shouldNotRepeatAnOutcomeFromBeforeTheFirstLogonOnARestoredCluster() {
        new SimulatedBackup(venue, 2).restoreGroups();
        String newKey = createRegisteredKey();
        CoreClient other = new CoreClient(venue, newKey);
        other.placeBid(7);
        other.closeSession();

        int nextNumber = 1;
        for (int count = 0; count < 3; count++) {
            RawClient client = sendLogon(count % 2, newKey, nextNumber, "");
            client.expectMessage("35=A");
            client.expectNoMessage();
            client.disconnect();
            nextNumber = client.nextNumber;
        }
    }

    private void checkRepeatedIdentifiers(boolean restoreMarked) {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 1);
        client.sendMessage("D", "11=bid|40=2|44=1|38=1|" + BUY);
        String firstCopy = client.expectMessage("150=0");
        venue.waitUntil(venue.callAdmin(admin -> admin.createKey(9, false))::isDone);
        venue.runForMillis(5000);
        backup.restoreGroupsWithoutGatewayRestart(restoreMarked);

        client = sendLogon(1, apiKey, 1, "|141=Y");
        client.expectMessage("35=A");
        String secondCopy = client.expectMessage("150=0|97=Y");
        for (int tag : List.of(37, 17)) {
            BrokenPromiseException.checkPromise(
                    RawClient.getField(secondCopy, tag).equals(RawClient.getField(firstCopy, tag)),
                    "the copies differ: tag=" + tag + ", firstCopy=" + firstCopy + ", secondCopy=" + secondCopy);
        }
    }

    private String createRegisteredKey() {
        var key = venue.callAdmin(admin -> admin.createKey(9, false));
        venue.waitUntil(key::isDone);
        venue.runForMillis(500);
        return key.join().key();
    }

    private RawClient resetSession() {
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        client.expectMessage("35=A|34=1|141=Y");
        return client;
    }

    /** Ends the session's log with a transaction as release 0.4.0 writes it, which has only the sequence numbers. */
    private void appendEarlierTransaction(RawClient client) {
        client.disconnect();
        List<SessionLog> logs = new ArrayList<>();
        venue.clientProcess.execute(() -> {
            JournalClient journal = new JournalClient(venue.clientProcess.getEnvironment(), venue.catalog, 0);
            logs.add(new StoredSession(new SessionCache(SETTINGS), journal, 1, SETTINGS).log);
            logs.get(0).takeOver(0, 0, 0, 1);
        });
        venue.runForMillis(500);
        venue.clientProcess.execute(() -> {
            logs.get(0).beginRecord(RecordType.SEQUENCE_NUMBERS).writeInt(3).writeInt(client.nextNumber);
            logs.get(0).commitTransaction();
        });
        venue.runForMillis(500);
        venue.clientProcess.execute(logs.get(0)::closeWriter);
    }
}
