package io.beacon.websocket;

import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Times are simulated. */
class ResumeWithoutFeedsTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    @ExpectedToFail(value = "only feeds serve a session's chain", withExceptions = BrokenPromiseException.class)
    void shouldDeliverAMissedFillWhileAllFeedsAreDown() {
        JsonClient maker = venue.logIn(1);
        maker.sendOrder("BTC-USD", "sell", 1, "100", "2");
        long cursor =
                maker.expectMessage("{'type':'accepted'}").required("sequence").asLong();
        maker.close();
        venue.getProcess(Role.FEED, 0).kill();
        venue.getProcess(Role.FEED, 1).kill();
        venue.getProcess(Role.FEED, 2).kill();
        JsonClient taker = venue.logIn(2);
        taker.sendOrder("BTC-USD", "buy", 1, "100", "1");
        taker.expectMessage("{'type':'accepted'}");

        JsonClient resumed = venue.connectClient(Role.GATEWAY, 0);
        resumed.sendText("{'type':'login','api_key':'" + venue.createKey(1) + "','previous_generation':1,"
                + "'cursors':{'BTC-USD':" + cursor + "}}");
        venue.runForMillis(9000);

        BrokenPromiseException.checkPromise(!resumed.messages.isEmpty(), "the resume got no message for 9000 ms");
        resumed.expectMessage("{'type':'fill'}");
        resumed.expectMessage("{'type':'login_accepted'}");
    }
}
