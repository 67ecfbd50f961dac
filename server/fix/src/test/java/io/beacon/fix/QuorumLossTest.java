package io.beacon.fix;

import org.junit.jupiter.api.Test;

class QuorumLossTest extends VenueTest {
    QuorumLossTest() {
        super(FixSettings.createDefault());
    }

    /** The session's log is on the pair's journal group, so the order is stored only when the pair can commit again. */
    @Test
    void shouldRefuseAnOrderThatArrivedDuringTheOutageAndExecuteACancel() {
        RawClient client = logOn(1);
        placeOrder(client, "resting", BUY + "|44=1|38=1");
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .pause());
        venue.runForMillis(1000);
        client.sendMessage("D", "11=late|40=2|44=1|38=1|" + BUY);
        client.sendMessage("F", "11=cancel|41=resting|" + BUY);
        venue.runForMillis(1000);
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .resume());

        client.expectMessage("11=late|150=8|58=PAIR_UNAVAILABLE retryable=true...");
        client.expectMessage("11=cancel|150=4");
        placeOrder(client, "retry", BUY + "|44=1|38=1");
    }
}
