package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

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

    /** The outage exceeds logonTimeoutMillis, so the gateway closes the connection. The key has not used the pair. */
    @Test
    void shouldAnswerAFirstCancelOnceAtTheLogonAfterALongOutage() {
        RawClient maker = sendLogon(1, venue.createKey(2, 1), 1, "");
        maker.expectMessage("35=A");
        placeOrder(maker, "resting", BUY + "|44=1|38=1");
        RawClient client = logOn(1);
        client.expectNoMessage();
        venue.catalog.getJournalGroup(0).subList(0, 2).forEach(replica -> venue.getProcess(replica)
                .pause());
        String massCancel = "11=cancel|530=1|55=BTC-USD|60=<TIME>";
        client.sendMessage("q", massCancel);
        venue.runForMillis(12_000);
        assertThat(client.isClosed()).isTrue();
        venue.catalog.getJournalGroup(0).subList(0, 2).forEach(replica -> venue.getProcess(replica)
                .resume());
        venue.runForMillis(3000);

        client = sendLogon(0, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A");
        client.expectMessage("35=r|11=cancel|531=0|58=NOT_SEQUENCED retryable=true...");
        client.expectNoMessage();
        client.sendMessage("q", massCancel.replace("11=cancel", "11=retry"));
        client.expectMessage("35=r|11=retry|531=1");
        maker.expectMessage("11=resting|150=4");
    }
}
