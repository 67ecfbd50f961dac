package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.AdminService;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarketDataLossTest {
    @Test
    void shouldNotServeBookOfEntriesThatTheJournalLost() {
        SimulatedVenue venue = new SimulatedVenue(1);
        List<Member> journals = venue.catalog.getMembers(Role.JOURNAL);
        placeBid(venue, 1, "100.00");
        List<SimulatedDisk.Image> images = journals.stream()
                .map(member -> venue.world.getHost(member.host()).getDisk().copyImage())
                .toList();
        placeBid(venue, 2, "200.00");
        MarketView view = new MarketView(venue, 1);
        view.waitUntilComplete();
        assertThat(view.updateLevels()).containsOnlyKeys("buy 100.00", "buy 200.00");

        for (Member journal : journals) {
            venue.getProcess(Role.JOURNAL, journal.index()).kill();
            venue.world.getHost(journal.host()).getDisk().restoreImage(images.get(journal.index()));
        }
        journals.forEach(venue::startMember);
        view.client.expectMessage("{'code':'unavailable'}");
        venue.runForMillis(3000);
        var unused = venue.callAdmin(AdminService::acceptJournalLoss);
        venue.waitUntil(() -> venue.callAdmin(admin -> admin.getStatus().ready()));
        placeBid(venue, 3, "300.00");

        MarketView laterView = new MarketView(venue, 1);
        laterView.waitUntilComplete();
        assertThat(laterView.updateLevels()).containsOnlyKeys("buy 100.00", "buy 300.00");
    }

    private static void placeBid(SimulatedVenue venue, int sessionId, String price) {
        JsonClient client = venue.logIn(sessionId);
        client.sendOrder("BTC-USD", "buy", 1, price, "1");
        client.expectMessage("{'type':'accepted'}");
    }
}
