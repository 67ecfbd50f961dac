package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Clients that stay within the limits of a connection. Times are simulated. */
class ConnectionLimitTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);
    private final JsonClient client = venue.logIn(1);

    @Test
    void shouldExecuteEveryMassCancelWithAnOutdatedPairCount() {
        for (int index = 0; index < 15; index++) {
            client.sendCommand("'type':'mass_cancel','pair_count':1");
        }
        client.sendText("{'type':'list_pairs'}");
        venue.runForMillis(1000);

        assertThat(client.closed).isFalse();
        assertThat(client.messages)
                .filteredOn(message -> message.required("type").asText().equals("accepted"))
                .hasSize(15);
    }

    @Test
    void shouldKeepAClientThatReadsItsBacklogForLongerThanTheIdleTimeout() {
        int orderCount = 3000;
        for (int clientOrderId = 1; clientOrderId <= orderCount; clientOrderId++) {
            client.sendOrder("BTC-USD", "sell", clientOrderId, "100", "1");
            client.expectMessage("{'type':'accepted'}");
        }
        venue.world.getNetwork().setSocketBufferBytes(32 << 10);
        client.setReadPaused(true);
        client.sendCommand("'type':'list_orders','symbol':'BTC-USD'");

        client.pauseAfterEachRead = true;
        int readSeconds = 0;
        for (; client.messages.size() <= orderCount && !client.closed; readSeconds++) {
            venue.runForMillis(1000);
            client.setReadPaused(false);
        }
        client.pauseAfterEachRead = false;
        client.setReadPaused(false);
        venue.runForMillis(1000);

        assertThat(client.closed).isFalse();
        assertThat(client.messages.size()).isEqualTo(1 + orderCount);
        assertThat(readSeconds).isGreaterThan(20);
    }
}
