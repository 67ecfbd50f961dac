package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client alternates between two gateways and abandons each Logon after 5 s, while the network is slow and resets links. */
class SlowLogonTest extends VenueTest {
    private static final int CLIENT_TIMEOUT_MILLIS = 5000;

    SlowLogonTest() {
        super(FixSettings.createDefault());
    }

    @ParameterizedTest
    @ValueSource(ints = {6000, 10_000, 20_000, 30_000})
    void shouldLogOnInATimeThatDoesNotDependOnTheLog(int orderCount) {
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, orderCount);
        restartGateways();
        venue.world.getNetwork().setLatencyNanos(MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(125));
        // TCP turns a lost packet into a delay.
        venue.world.getNetwork().setLatencySpikes(0.02, MILLISECONDS.toNanos(750));
        SplittableRandom random = new SplittableRandom(orderCount);

        int nextNumber = client.nextNumber;
        int elapsedMillis = 0;
        for (; elapsedMillis < 60_000 && !client.hasMessage("35=A"); elapsedMillis += 100) {
            if (elapsedMillis % CLIENT_TIMEOUT_MILLIS == 0) {
                client.disconnect();
                client = sendLogon(
                        elapsedMillis / CLIENT_TIMEOUT_MILLIS % 2 == 0 ? 1 : 0,
                        venue.createKey(1, 1),
                        nextNumber++,
                        "");
            }
            runWithResets(elapsedMillis, random);
        }

        int logonMillis = elapsedMillis;
        client.sendMessage("4", "36=" + nextNumber);
        client.nextNumber = nextNumber;
        client.sendMessage("1", "112=loaded");
        for (; elapsedMillis < 60_000 && !client.hasMessage("112=loaded"); elapsedMillis += 100) {
            runWithResets(elapsedMillis, random);
        }

        assertThat(logonMillis).isLessThan(CLIENT_TIMEOUT_MILLIS);
        assertThat(elapsedMillis).isLessThan(2 * CLIENT_TIMEOUT_MILLIS);
        venue.world.getNetwork().setLatencyNanos(100_000, 200_000);
        venue.world.getNetwork().setLatencySpikes(0, 1);
        client.disconnect();
        venue.runForMillis(2000);
        client = sendLogon(0, venue.createKey(1, 1), 1, "|141=Y");
        client.expectMessage("35=A");
        client.sendMessage("H", "55=BTC-USD|54=1|11=" + formatUuid(orderCount - 1));
        client.expectMessage("150=I|39=4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldApplyTheResetOrResendOfALogonToTheStateThatLoadsAfterIt(boolean reset) {
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, 800);
        venue.world.getNetwork().setLatencyNanos(MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(51));
        client.disconnect();
        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A|34=1602");
        client.disconnect();
        venue.runForMillis(100);

        if (reset) {
            client = sendLogon(0, venue.createKey(1, 1), 1, "|141=Y");
            client.expectMessage("35=A|34=1");
            placeOrder(client, "after-reset", BUY + "|44=1|38=1");
            client.sendMessage("2", "7=2|16=0");
            client.expectMessage("34=2|43=Y|11=after-reset");
        } else {
            restartGateways();
            client = sendLogon(0, venue.createKey(1, 1), client.nextNumber, "|789=1601");
            client.expectMessage("35=A|34=1603");
            client.expectMessage("34=1601|43=Y|150=4|11=" + formatUuid(799));
        }
    }

    @Test
    void shouldAcceptTheFirstLogonIfOneJournalRoundTripFitsInTheTimeout() {
        venue.world.getNetwork().setLatencyNanos(MILLISECONDS.toNanos(350), MILLISECONDS.toNanos(351));

        sendLogon(0, venue.createKey(1, 1), 1, "").expectMessage("35=A|34=1");
    }

    /** The retired ClOrdIDs of this session have about 1 MB. After a gateway failure, all of its sessions load at once. */
    @ParameterizedTest
    @ValueSource(ints = {17_200, 17_600, 18_000})
    void shouldAnswerTheFirstRequestWithoutReplayingALongLog(int orderCount) {
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, orderCount);
        restartGateways();
        AtomicLong loadedBytes = new AtomicLong();
        venue.world.getNetwork().addDeliveryObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().startsWith("journal-")
                    && receiver.getHost().getName().equals("gateway-1")) {
                loadedBytes.addAndGet(length);
            }
        });

        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A");
        placeOrder(client, "first", BUY + "|44=1|38=1");
        checkPromise(loadedBytes.get() < 2_000_000, "loadedBytes=" + loadedBytes);
    }

    private void runWithResets(int elapsedMillis, SplittableRandom random) {
        if (elapsedMillis % 1000 == 0) {
            venue.world
                    .getNetwork()
                    .resetConnections("gateway-" + random.nextInt(2), "journal-" + random.nextInt(3), 1);
        }
        venue.runForMillis(100);
    }
}
