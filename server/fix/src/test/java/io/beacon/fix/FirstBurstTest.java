package io.beacon.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first orders of a FIX thread, whose shard has subscribed to no pair yet, and whose code is not compiled. */
class FirstBurstTest extends VenueTest {
    private static final String FIELDS = BUY.replace("BTC-USD", "ETH-USD") + "|44=1|38=1";

    FirstBurstTest() {
        super(FixSettings.createDefault());
    }

    /** An owner rejects a shard's first subscription until the journal has confirmed its epoch. */
    @ParameterizedTest
    @ValueSource(ints = {30, 80})
    void shouldRefuseNoOrderWhileTheOwnerChecksTheFirstSubscription(int journalDelayMillis) {
        RawClient client = logOn(1);
        client.expectNoMessage();
        venue.catalog.getMembers(Role.JOURNAL).forEach(replica -> venue.world
                .getNetwork()
                .setLinkDelayNanos("partition-1", replica.host(), MILLISECONDS.toNanos(journalDelayMillis)));

        placeOrder(client, "first", FIELDS);
    }

    /** Each round takes 1 ms here, however many messages it parses. A real one with 1,000 cold messages takes over 100 ms. */
    @Test
    void shouldServeAnotherSessionOfTheThreadDuringABurst() {
        RawClient maker = logOn(1);
        RawClient other = logOn(2);
        other.expectNoMessage();
        venue.getProcess(venue.getGateway(0)).setRoundDelayNanos(MILLISECONDS.toNanos(1));
        venue.getProcess(venue.getGateway(0)).pause();
        for (int index = 0; index < 2000; index++) {
            maker.sendMessage("1", "112=burst-" + index);
        }
        other.sendMessage("1", "112=other");
        venue.runForMillis(20);
        venue.getProcess(venue.getGateway(0)).resume();

        other.expectMessage("112=other");
        venue.runForMillis(2);

        assertThat(maker.hasMessage("112=burst-1000")).isFalse();
        venue.waitUntil(() -> maker.hasMessage("112=burst-1999"));
    }
}
