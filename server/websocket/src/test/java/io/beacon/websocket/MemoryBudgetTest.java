package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.gateway.GatewaySettings;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test offers ten times a budget. */
class MemoryBudgetTest {
    @Test
    void shouldBoundMessagesAndTablesWhenTenLogsFillTheRetentionInTurn() {
        long retainedBytes = MarketDataSettings.createDefault().retainedBytes();
        MessageLog.Retention retention = new MessageLog.Retention(retainedBytes);
        List<MessageLog> logs =
                Stream.generate(() -> new MessageLog(retention)).limit(10).toList();
        byte[] message = new byte[160];
        long messageCount = retainedBytes / message.length;

        for (MessageLog log : logs) {
            LongStream.rangeClosed(1, messageCount).forEach(sequence -> log.appendMessage(sequence, message));
        }

        assertThat(logs.subList(0, 9)).allSatisfy(log -> {
            assertThat(log.findMessage(messageCount - 1)).isNull();
            assertThat(log.getSlotCount()).isLessThanOrEqualTo(8);
            log.appendMessage(messageCount + 1, message);
            assertThat(log.findMessage(messageCount)).isNotNull();
        });
        assertThat(logs.get(9).findMessage(0)).isNull();
        assertThat(logs.get(9).findMessage(messageCount - 1)).isNotNull();
    }

    @Test
    void shouldDropABookThatGrowsToTenTimesTheLevelLimit() {
        SimulatedVenue venue = new SimulatedVenue(12, "{}", "{max_level_count: 600}");
        RandomTraders traders = new RandomTraders(venue, 12);
        new MarketView(venue, 1).waitUntilComplete();
        assertThat(venue.marketDataServers[1].getBookCount()).isEqualTo(1);

        traders.addLevels(3000);
        venue.runForMillis(1000);

        assertThat(venue.marketDataServers[1].getBookCount()).isZero();
    }

    @Test
    void shouldDisconnectATraderWhoseInvalidCommandsQueueBehindAnUnresolvedOne() {
        SimulatedVenue venue = new SimulatedVenue(13, "{max_messages_per_second: 100000000}", "{}");
        JsonClient trader = venue.logIn(1);
        JsonClient otherTrader = venue.logIn(2);
        venue.getProcess(Role.JOURNAL, 0).pause();
        venue.getProcess(Role.JOURNAL, 1).pause();
        trader.sendOrder("BTC-USD", "buy", 1, "1", "1");

        int offeredCount = 10 * GatewaySettings.createDefault().maxUnresolvedCount();
        int sentCount = 0;
        for (; sentCount < offeredCount && !trader.closed; sentCount++) {
            trader.sendCommand("'type':'cancel','symbol':'BTC-USD','client_order_id':'x'");
            if (sentCount % 5000 == 0) {
                venue.runForMillis(10);
            }
        }

        assertThat(sentCount).isBetween(offeredCount / 20, offeredCount / 5);
        assertThat(trader.messages.getLast().path("type").asText()).isEqualTo("disconnect");
        assertThat(otherTrader.closed).isFalse();
    }
}
