package io.beacon.fix;

import org.junit.jupiter.api.Test;

/** The pairs' journal group has no quorum, while group 0 has. */
class PairOutageTest extends VenueTest {
    PairOutageTest() {
        super(SETTINGS, 2);
    }

    @Test
    void shouldNotWaitAtALogonForAPairThatHasOnlyRefusedAnOrder() {
        RawClient client = logOn(1);
        client.expectNoMessage();
        venue.catalog.getJournalGroup(1).forEach(replica -> venue.getProcess(replica)
                .pause());
        venue.runForMillis(3000);
        client.sendMessage("D", "11=refused|40=2|44=1|38=1|" + BUY);
        client.expectMessage("150=8|58=PAIR_UNAVAILABLE retryable=true...");
        client.disconnect();

        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A");
        client.sendMessage("H", "11=refused|55=BTC-USD|54=1");
        client.expectMessage("150=I|39=8");
    }
}
