package io.beacon.websocket;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pair list that is requested 3 s after a timed auction has ended. */
class AuctionPairListTest {
    @Test
    @ExpectedToFail(
            value = "only the leader records the end in the catalog",
            withExceptions = BrokenPromiseException.class)
    void shouldNotListAnAuctionThatHasEndedWithoutALeader() {
        String status = getListedStatus(true);

        checkPromise(!status.equals("auction"), "trading_status=" + status);
    }

    @Test
    void shouldListThePairAsOpenWithALeader() {
        assertThat(getListedStatus(false)).isEqualTo("open");
    }

    private static String getListedStatus(boolean killsLeader) {
        SimulatedVenue venue = new SimulatedVenue(1);
        JsonClient client = venue.logIn(1);
        long endNanos = venue.clientProcess.getHost().getEpochNanos() + SECONDS.toNanos(2);
        venue.waitUntil(venue.callAdmin(
                admin -> admin.setTradingStatus(SimulatedVenue.BTC_PAIR_ID, TradingStatus.AUCTION, endNanos))::isDone);
        venue.runForMillis(500);
        if (killsLeader) {
            venue.getProcess(Role.COORDINATOR, 0).kill();
        }
        venue.runForMillis(4_500);
        // An auction would reject this order type.
        client.sendCommand(
                "'type':'new_order','symbol':'BTC-USD','side':'buy','order_type':'market','client_order_id':1,'quantity':'1'");
        client.expectMessage("{'type':'accepted'}");
        venue.runForMillis(100);
        client.messages.clear();

        client.sendText("{'type':'list_pairs'}");

        return client.expectMessage("{'type':'pairs'}")
                .requiredAt("/pairs/0/trading_status")
                .asText();
    }
}
