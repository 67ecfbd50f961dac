package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import org.junit.jupiter.api.Test;

/** A pair is added while the gateway reaches no coordinator. */
class MissedPairTest extends VenueTest {
    @Test
    void shouldCancelOnTheKnownPairsAndReportThatOthersAreMissing() {
        RawClient client = logOn(1);
        venue.world.getNetwork().cut("gateway-0", "coordinator-0");
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", null, null, null, null)))::isDone);
        venue.runForMillis(10);

        client.sendMessage("q", "11=a|530=7|60=<TIME>");
        client.sendMessage("q", "11=b|530=1|55=SOL-USD|60=<TIME>");

        client.expectMessage("35=r|11=a|531=7|55=BTC-USD");
        client.expectMessage("35=r|11=a|531=7|55=ETH-USD");
        client.expectMessage("35=r|11=a|531=0|58=PAIR_UNAVAILABLE retryable=true...");
        client.expectMessage("35=r|11=b|531=0|58=PAIR_UNAVAILABLE retryable=true...");
        venue.runForMillis(1000);
        client.sendMessage("q", "11=c|530=7|60=<TIME>");
        client.expectMessage("35=r|531=7|55=BTC-USD");
        client.expectMessage("35=r|531=7|55=ETH-USD");
        client.expectMessage("35=r|531=7|55=SOL-USD");
        client.expectNoMessage();
    }

    @Test
    void shouldNotOmitAnAddedPairWhoseAnnouncementIsDelayed() {
        RawClient client = logOn(1);
        venue.world.getNetwork().cut("gateway-0", "coordinator-0");
        for (Member partition : venue.catalog.getMembers(Role.PARTITION)) {
            venue.world.getNetwork().setLinkDelayNanos("gateway-0", partition.host(), 100_000_000);
        }
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", null, null, null, null)))::isDone);
        venue.runForMillis(10);

        client.sendMessage("q", "11=a|530=7|60=<TIME>");
        venue.runForMillis(2000);

        client.expectMessage("35=r|11=a|531=7|55=BTC-USD");
        client.expectMessage("35=r|11=a|531=7|55=ETH-USD");
        checkPromise(client.hasMessage("35=r"), "no report cancels SOL-USD or refuses the request");
    }
}
