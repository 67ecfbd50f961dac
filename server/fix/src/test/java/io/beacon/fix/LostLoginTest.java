package io.beacon.fix;

import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;

class LostLoginTest extends VenueTest {
    @Test
    void shouldEndTheLoginWhileItsLogoutWaitsForTheJournal() {
        RawClient client = sendLogon(1, venue.createKey(1, 1), 1, "|8013=Y");
        client.expectMessage("35=A");
        placeOrder(client, "bid", BUY + "|44=1|38=1");
        venue.world.getNetwork().cut("gateway-1", "journal-0");
        venue.world.getNetwork().cut("gateway-1", "journal-1");
        client.sendMessage("5", "");
        venue.runForMillis(500);
        RawClient seller = logOn(2);
        placeOrder(seller, "ask", SELL + "|44=1|38=1|59=3");
        seller.expectMessage("150=4|58=UNFILLED");
    }

    @Test
    void shouldLogOutWhileOwnerIsUnreachable() {
        String apiKey = venue.createKey(1, 1);
        RawClient first = sendLogon(0, apiKey, 1, "|8013=Y");
        first.expectMessage("35=A");
        placeOrder(first, "bid", BUY + "|44=99|38=1");

        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).kill();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        venue.runForMillis(4500);

        first.expectMessage("35=5|58=UNAVAILABLE...");
        RawClient second = sendLogon(1, apiKey, first.nextNumber, "");
        second.expectMessage("35=A");
        second.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }
}
