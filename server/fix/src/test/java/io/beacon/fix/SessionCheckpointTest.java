package io.beacon.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A session's state is complete on another gateway, although its checkpoints omit details and take several polls. */
class SessionCheckpointTest extends VenueTest {
    SessionCheckpointTest() {
        super(new FixSettings(1, "BEACON", 4096, 3000, 1024, 100_000, 1000, 4096, 192 << 20));
    }

    @Test
    void shouldReadTheStatusOfClosedOrdersAfterEachFailover() {
        RawClient client = logOn(1);
        placeOrder(client, "first", BUY + "|44=1|38=1");
        client.sendMessage("G", "11=second|41=first|40=2|44=2|38=1|" + BUY);
        client.expectMessage("150=5");
        sendClosedOrders(client, 0, 200);
        client.sendMessage("F", "11=cancel|41=second|" + BUY);
        client.expectMessage("150=4");
        for (int round = 1; round <= 2; round++) {
            sendClosedOrders(client, round * 1000, 390);
            client = logOnAfterRestart(client);
        }

        client.sendMessage("H", "11=first|55=BTC-USD|54=1");
        client.expectMessage("150=I|39=4|11=cancel|44=2.00");
        client = logOnAfterRestart(client);
        for (int index = 0; index < 200; index++) {
            client.sendMessage("D", "97=Y|11=" + formatUuid(index) + "|40=2|59=3|44=1|38=1|" + BUY);
            client.expectMessage("150=I|39=4|11=" + formatUuid(index));
        }
    }

    @Test
    void shouldRespondToAnInterruptedRequestForAClosedOrder() {
        RawClient client = logOn(1);
        sendClosedOrders(client, 0, 500);
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        client.sendMessage("D", "11=lost|40=2|44=1|38=1|" + BUY);
        client.sendMessage("F", "11=late|41=" + formatUuid(0) + "|" + BUY);
        venue.runForMillis(5);

        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");

        client.expectMessage("35=A");
        client.expectMessage("11=lost|58=NOT_SEQUENCED...");
        client.expectMessage("35=9|11=late|39=4|102=0");
    }

    @Test
    void shouldKeepTheFillsThatArriveDuringALargeCheckpoint() {
        RawClient client = logOn(1);
        placeBids(client, 20_000);
        for (int round = 0; round < 3; round++) {
            RawClient seller = logOn(2 + round);
            placeOrder(seller, "ask-" + round, SELL + "|44=1|38=15000");
            for (int index = 0; index < 15_000; index++) {
                client.sendMessage("D", "11=" + round + "-" + index + "|40=2|44=1|38=1|" + BUY);
            }
            for (int index = 0; index < 15_000; index++) {
                assertThat(seller.readMessage()).contains("|150=F|");
                assertThat(client.readMessage() + client.readMessage()).doesNotContain("|58=");
            }
            client = logOnAfterRestart(client);
        }

        client.sendMessage("AF", "584=all|585=7");
        client.expectMessage("911=20000|11=1-10000");
    }

    @Test
    void shouldNotEndASessionWhoseLoadWaitsForOtherLoads() {
        List<RawClient> clients =
                IntStream.rangeClosed(1, 120).mapToObj(this::logOn).toList();
        clients.forEach(client -> sendClosedOrders(client, 0, 50));
        sendLogon(1, venue.createKey(300, 300), 1, "").expectMessage("35=A"); // Opens the journal links.
        for (int index = 0; index < 3; index++) {
            venue.world.getNetwork().setLinkDelayNanos("gateway-1", "journal-" + index, MILLISECONDS.toNanos(100));
        }

        List<RawClient> resumedClients =
                clients.stream().map(client -> connectClient(1)).toList();
        for (int index = 0; index < clients.size(); index++) {
            RawClient client = resumedClients.get(index);
            client.nextNumber = clients.get(index).nextNumber;
            client.sendMessage("A", "98=0|108=30|554=" + venue.createKey(index + 1, index + 1));
            client.sendMessage("1", "112=loaded");
        }

        for (RawClient client : resumedClients) {
            client.expectMessage("35=A");
            venue.waitUntil(() -> client.hasMessage("112=loaded"));
        }
    }

    private RawClient logOnAfterRestart(RawClient previous) {
        restartGateways();
        RawClient client = sendLogon(1, venue.createKey(1, 1), previous.nextNumber, "");
        client.expectMessage("35=A");
        return client;
    }
}
