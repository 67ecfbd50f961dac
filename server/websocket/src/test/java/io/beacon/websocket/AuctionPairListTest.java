package io.beacon.websocket;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A pair list that is requested 3 s after a timed auction has ended. */
class AuctionPairListTest {
    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "FEED"})
    void shouldNotListAnAuctionThatHasEndedWithoutALeader(Role role) {
        String status = getListedStatus(true, role);

        checkPromise(!status.equals("auction"), "trading_status=" + status);
    }

    @Test
    void shouldListThePairAsOpenWithALeader() {
        assertThat(getListedStatus(false, Role.GATEWAY)).isEqualTo("open");
    }

    private static String getListedStatus(boolean killsLeader, Role role) {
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

        JsonClient reader = role == Role.FEED ? venue.connectClient(role, 0) : client;
        reader.sendText("{'type':'list_pairs'}");

        return reader.expectMessage("{'type':'pairs'}")
                .requiredAt("/pairs/0/trading_status")
                .asText();
    }
}
