package io.beacon.websocket;

import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;

class ReadinessCheckTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    void shouldConfirmReadinessOnlyWhileThePairsCanCommit() {
        sendReadinessCheck().expectMessage("{'type':'readiness_check'}");

        venue.getProcess(Role.JOURNAL, 0).kill();
        venue.getProcess(Role.JOURNAL, 1).kill();
        venue.runForMillis(2000);

        sendReadinessCheck().expectDisconnect("unavailable", true);
    }

    @Test
    void shouldCheckOnlyThePairsOfCursors() {
        venue.getProcess(Role.COORDINATOR, 0).kill();
        venue.getProcess(Role.PARTITION, 1).kill();
        venue.runForMillis(2000);

        sendReadinessCheck(",'cursors':{'BTC-USD':0}").expectMessage("{'type':'readiness_check'}");
        sendReadinessCheck(",'cursors':{'BTC-USD':0,'WIDE-USD':0}").expectDisconnect("unavailable", true);
        sendReadinessCheck(",'cursors':{'UNKNOWN-USD':0}").expectDisconnect("unavailable", true);
        sendReadinessCheck().expectDisconnect("unavailable", true);
    }

    private JsonClient sendReadinessCheck() {
        return sendReadinessCheck("");
    }

    private JsonClient sendReadinessCheck(String extraFields) {
        JsonClient client = venue.connectClient(Role.GATEWAY, 0);
        client.sendText("{'type':'readiness_check'" + extraFields + "}");
        return client;
    }
}
