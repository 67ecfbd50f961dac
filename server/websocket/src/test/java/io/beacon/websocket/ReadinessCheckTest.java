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

    private JsonClient sendReadinessCheck() {
        JsonClient client = venue.connectClient(Role.GATEWAY, 0);
        client.sendText("{'type':'readiness_check'}");
        return client;
    }
}
