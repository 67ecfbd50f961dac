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
}
