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
    @ExpectedToFail(
            value = "only MsgSeqNum 1 is exempt from the reset, and the gateway closes that logon",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptTheRetriedFirstLogonOfAnUnusedKey() {
        String unusedKey = venue.createKey(2, 2);
        restoreWithoutGroup(1);
        sendLogon(0, unusedKey, 1, "").expectClose("two running replicas of every journal group");
        resumeLateReplicas();

        String answer = sendLogon(0, unusedKey, 2, "").expectMessage("49=BEACON");

        checkPromise(!answer.contains("|58=JOURNAL_LOSS"), "the unused key needs a reset: answer=" + answer);
    }
}
