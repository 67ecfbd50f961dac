package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** At the newest feature level, only a group that is newer than the backup returns after the session's reset. */
class ImportedPairTest extends LateGroupTest {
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
    @ExpectedToFail(
            value = "a group of which the restored cluster knows no entry gets a new history",
            withExceptions = BrokenPromiseException.class)
    void shouldRepeatTheIdentifiersOfAGroupsFirstPair() {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 1);
        Map<String, String> recordsAtBackup = venue.ensemble.copyRecords();
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", 1, null, null, null)))::isDone);
        venue.runForMillis(2000);
        client.sendMessage("D", "11=bid|40=2|44=1|38=1|55=SOL-USD|54=1|60=<TIME>");
        String firstOrderId = RawClient.getField(client.expectMessage("150=0"), 37);
        venue.ensemble.restoreRecords(recordsAtBackup);
        // A simulated member keeps its copy of the catalog only while it runs.
        backup.restoreGroupsWithout(venue.catalog.getJournalGroup(1));

        client = sendLogon(0, apiKey, 1, "|141=Y");

        client.expectMessage("35=A|34=1|141=Y");
        String secondOrderId = RawClient.getField(client.expectMessage("150=0|97=Y"), 37);
        checkPromise(
                secondOrderId.equals(firstOrderId),
                "firstOrderId=" + firstOrderId + ", secondOrderId=" + secondOrderId);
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
}
