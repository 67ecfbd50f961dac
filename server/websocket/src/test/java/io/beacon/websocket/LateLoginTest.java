package io.beacon.websocket;

import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateLoginTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    @ExpectedToFail(
            value = "the registry orders logins by their arrival",
            withExceptions = BrokenPromiseException.class)
    void shouldNotLetAnAbandonedLoginEndTheNextOne() {
        String login = "{'type':'login','api_key':'" + venue.createKey(1) + "','instance_id':7}";
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-0", 200_000_000);
        JsonClient abandoned = venue.connectClient(Role.GATEWAY, 0);
        abandoned.sendText(login);
        venue.runForMillis(20);
        abandoned.close();

        JsonClient client = venue.connectClient(Role.GATEWAY, 1);
        client.sendText(login);
        client.expectMessage("{'type':'login_accepted'}");
        venue.runForMillis(1000);

        BrokenPromiseException.checkPromise(client.messages.isEmpty(), "messages=" + client.messages);
    }
}
