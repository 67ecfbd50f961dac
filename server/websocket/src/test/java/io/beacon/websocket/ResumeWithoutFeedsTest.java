package io.beacon.websocket;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are simulated. */
class ResumeWithoutFeedsTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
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

    /** The venue stores a checkpoint after every 300 entries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplayAChainAcrossCheckpointsWhileAllFeedsArePaused(boolean byTimestamp) {
        JsonClient maker = venue.logIn(1);
        maker.sendOrder("BTC-USD", "sell", 1, "100", "9");
        JsonNode ack = maker.expectMessage("{'type':'accepted'}");
        maker.close();
        JsonClient taker = venue.logIn(2);
        for (int clientOrderId = 1; clientOrderId <= 1600; clientOrderId++) {
            taker.sendOrder("BTC-USD", "buy", clientOrderId, clientOrderId % 400 == 0 ? "100" : "1", "1");
            venue.runForMillis(5);
        }
        for (int index = 0; index < 3; index++) {
            venue.getProcess(Role.FEED, index).pause();
        }

        JsonClient resumed = venue.connectClient(Role.GATEWAY, 1);
        String position = byTimestamp
                ? "'replay_since_nanos':'" + (ack.required("timestamp_nanos").asLong() + 1) + "'"
                : "'previous_generation':1,'cursors':{'BTC-USD':" + ack.required("sequence") + "}";
        resumed.sendText("{'type':'login','api_key':'" + venue.createKey(1) + "'," + position + "}");

        for (int index = 0; index < 4; index++) {
            resumed.expectMessage("{'type':'fill'}");
        }
        resumed.expectMessage("{'type':'login_accepted'}");
    }
}
