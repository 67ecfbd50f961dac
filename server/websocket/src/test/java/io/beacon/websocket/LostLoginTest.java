package io.beacon.websocket;

import io.beacon.cluster.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostLoginTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    void shouldEndOnlyCancelOnDisconnectLoginWhileOwnerIsUnreachable() {
        JsonClient retaining = venue.logIn(1);
        JsonClient cancelling = venue.connectClient(Role.GATEWAY, 0);
        cancelling.sendText("{'type':'login','cancel_on_disconnect':true,'api_key':'" + venue.createKey(2) + "'}");
        cancelling.expectMessage("{'type':'login_accepted'}");
        for (JsonClient client : List.of(cancelling, retaining)) {
            client.sendOrder("BTC-USD", "sell", 1, "100", "1");
            client.expectMessage("{'type':'accepted','resting':true}");
        }

        venue.getProcess(Role.COORDINATOR, 0).kill();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        venue.runForMillis(4500);

        cancelling.expectDisconnect("unavailable", true);
        venue.world.getNetwork().heal("gateway-0", "partition-0");
        retaining.sendCommand("'type':'cancel','symbol':'BTC-USD','client_order_id':'1'");
        retaining.expectMessage("{'type':'accepted'}");
    }
}
