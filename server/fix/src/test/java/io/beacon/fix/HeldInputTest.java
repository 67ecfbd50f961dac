package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** The transport closes connections once the charges for their input exceed its budget. */
class HeldInputTest extends VenueTest {
    private final RawClient client;
    private FixConnection connection;

    HeldInputTest() {
        Address address = new Address("acceptor", 1000);
        venue.world.startProcess(address.host(), environment -> {
            TranscriptTest.EchoLogons logons = new TranscriptTest.EchoLogons();
            logons.journal = new JournalClient(environment, venue.catalog, 0);
            FixAcceptor acceptor = new FixAcceptor(environment, SETTINGS, logons, 1, new HashSet<>());
            environment.listen(address, ConnectionKind.CLIENT_STREAM, () -> connection = new FixConnection(acceptor));
        });
        client = new RawClient(venue, address);
    }

    @Test
    void shouldNotChargeInputThatFlowControlHolds() {
        venue.catalog.getJournalGroup(0).forEach(replica -> venue.getProcess(replica)
                .pause());
        client.sendText(RawClient.completeMessage("8=FIX.4.4|35=A|34=1|49=TW44|52=<TIME>|56=BEACON|98=0|108=30|"));
        String input = client.formatMessage("0", "").repeat(1000);
        // The largest case: a full read follows input that is just below the read-ahead.
        client.sendText(input.substring(0, 16 << 10));
        venue.runForMillis(10);
        client.sendText(input.substring(16 << 10, 48 << 10));
        venue.runForMillis(10);

        assertThat(client.isClosed()).isFalse();
        assertThat(connection.getHeldMessageBytes()).isPositive();
        assertThat(connection.getBufferedBytes()).isZero();
    }

    @Test
    void shouldChargeIncompleteInputBeforeALogon() {
        client.sendText("8=FIX.4.4\0019=1000\001" + "x".repeat(900));
        venue.runForMillis(10);

        assertThat(connection.getBufferedBytes()).isGreaterThan(900);
    }
}
