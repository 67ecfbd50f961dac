package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only a group that is newer than the backup returns after the session's reset. */
class ImportedPairTest extends LateGroupTest {
    private static final String ID_WITH_HISTORY_PATTERN = "[0-9]+-[0-9]+-[0-9a-z]+";

    ImportedPairTest() {
        super(SimulatedVenue.startCluster(1, SETTINGS, 3), ADDED_GROUP);
    }

    @Test
    void shouldNotEndARestatementBeforeEveryKnownGroupHasReported() {
        restoreWithoutGroup(1);
        sendLogon(0, apiKey, 1, "|141=Y").expectClose("two running replicas of every journal group");

        resumeLateReplicas();

        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        client.expectMessage("35=A|34=1|141=Y");
        expectRecoveredOrder(client);
    }

    @Test
    @ExpectedToFail(
            value = "no running member knows of a group that is newer than the backup",
            withExceptions = BrokenPromiseException.class)
    void shouldNotEndARestatementBeforeAnAddedGroupHasReported() {
        restoreWithoutGroup(ADDED_GROUP);
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        client.expectMessage("35=A|34=1|141=Y");
        venue.runForMillis(5000);

        checkPromise(!client.hasMessage("911=0"), "the restatement omits the open order on SOL-USD");
    }

    @Test
    void shouldRepeatTheIdentifiersOfAGroupsFirstPair() {
        String firstOrderId = restoreBeforeFirstPairOfGroup1();

        RawClient client = resetSessionAfterRestore();

        assertThat(RawClient.getField(client.expectMessage("150=0|97=Y"), 37)).isEqualTo(firstOrderId);
    }

    /** The group's disks may have been old. */
    @Test
    void shouldNameTheNewHistoryInANewOrderOfAGroupsFirstPair() {
        restoreBeforeFirstPairOfGroup1();
        RawClient client = resetSessionAfterRestore();
        client.expectMessage("150=0|97=Y");
        client.expectMessage("150=D");
        client.expectMessage("150=I|911=1");

        assertThat(placeOrderOnAddedPair(client, "new")).matches(ID_WITH_HISTORY_PATTERN);
    }

    /** The pair may then have reused sequences before the leader noticed the old disks. */
    @Test
    void shouldNameTheHistoryInEveryReportOfAGroupsFirstPairAfterLaterOldDisks() {
        restoreBeforeFirstPairOfGroup1();
        SimulatedBackup oldDisks = new SimulatedBackup(venue, 1);
        venue.waitUntil(venue.callAdmin(admin -> admin.createKey(9, false))::isDone);
        venue.runForMillis(5000);
        oldDisks.restoreGroupsWithoutGatewayRestart(false);

        RawClient client = resetSessionAfterRestore();

        assertThat(RawClient.getField(client.expectMessage("150=0|97=Y"), 37)).matches(ID_WITH_HISTORY_PATTERN);
    }

    @Test
    void shouldAcceptTheRetriedFirstLogonOfAnUnusedKey() {
        String unusedKey = venue.createKey(2, 2);
        restoreWithoutGroup(1);
        sendLogon(0, unusedKey, 1, "").expectClose("two running replicas of every journal group");
        sendLogon(1, unusedKey, 2, "").expectClose("two running replicas of every journal group");
        resumeLateReplicas();

        RawClient client = sendLogon(0, unusedKey, 3, "");

        client.expectMessage("35=A|34=1");
        client.expectMessage("35=2|7=1");
        client.expectMessage("150=I|911=0");
    }

    @Test
    void shouldStillRequireTheResetOfAUsedKeyAfterARefusedOne() {
        restoreWithoutGroup(1);
        sendLogon(0, apiKey, 1, "|141=Y").expectClose("two running replicas of every journal group");
        resumeLateReplicas();

        sendLogon(0, apiKey, 9, "").expectMessage("35=5|34=0|58=JOURNAL_LOSS retryable=false...");
    }

    /** Returns the OrderID of an order on the first pair of group 1, which the restored backup of group 0 lacks. */
    private String restoreBeforeFirstPairOfGroup1() {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 1);
        Map<String, String> recordsAtBackup = venue.ensemble.copyRecords();
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", 1, null, null, null)))::isDone);
        venue.runForMillis(2000);
        String orderId = placeOrderOnAddedPair(client, "bid");
        venue.ensemble.restoreRecords(recordsAtBackup);
        // A simulated member keeps its copy of the catalog only while it runs.
        backup.restoreGroupsWithout(venue.catalog.getJournalGroup(1));
        return orderId;
    }

    private RawClient resetSessionAfterRestore() {
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y");
        client.expectMessage("35=A|34=1|141=Y");
        return client;
    }

    /** Returns the OrderID. */
    private static String placeOrderOnAddedPair(RawClient client, String clientOrderId) {
        client.sendMessage("D", "11=" + clientOrderId + "|40=2|44=1|38=1|55=SOL-USD|54=1|60=<TIME>");
        return RawClient.getField(client.expectMessage("150=0"), 37);
    }
}
