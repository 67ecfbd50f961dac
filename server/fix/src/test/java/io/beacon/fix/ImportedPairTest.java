package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import io.beacon.simulatedruntime.BrokenPromiseException;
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
