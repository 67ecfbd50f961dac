package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValidHistoryTest {
    private final List<HistoryEvent> events = new ArrayList<>();
    private final ModelVenue venue = new ModelVenue(1, events::add);

    @Test
    void shouldPassRandomHistories() {
        for (int seed = 0; seed < 100; seed++) {
            VerificationResult result =
                    RandomWorkload.verifyEvents(RandomWorkload.generateEvents(seed, 2 + seed % 9, 2_000));

            assertThat(result.isPassed())
                    .as("seed=%d%n%s", seed, result.formatText())
                    .isTrue();
            VerificationResult.Counts counts = result.counts();
            assertThat(counts.acceptedCommandCount()
                            + counts.rejectedCommandCount()
                            + counts.refusedCommandCount()
                            + counts.abandonedCommandCount())
                    .isEqualTo(counts.sentCommandCount())
                    .isEqualTo(2_000);
            assertThat(counts.replayedOutcomeCount()).isEqualTo(counts.outcomeCount());
            assertThat(counts.foreignCommandCount()).isZero();
            assertThat(counts.tradeCount()).isPositive();
            assertThat(counts.duplicateEntryCount()).isPositive();
        }
    }

    @Test
    void shouldPassChainLongerThanOneSegment() {
        venue.logIn(1, false);
        for (int index = 0; index <= 2 * ChainSegment.MAX_OUTCOME_COUNT; index++) {
            submitOrder(1, Side.BUY);
        }

        assertThat(verifyPassingHistory().reportCount()).isEqualTo(2 * ChainSegment.MAX_OUTCOME_COUNT + 1);
    }

    @Test
    void shouldPassRedeliveriesAndSeveralSubscribers() {
        List<HistoryEvent> history = RandomWorkload.generateEvents(1, 4, 5_000);
        List<HistoryEvent> stream = history.stream()
                .filter(event -> event.type == RecordType.STREAM_OUTCOME)
                .toList();
        events.clear();
        events.addAll(history);
        stream.subList(700, 900).forEach(event -> events.add(event.copyDelivery(event.type, ModelVenue.SUBSCRIBER_ID)));
        stream.subList(100, stream.size()).forEach(event -> events.add(event.copyDelivery(event.type, 1)));
        stream.subList(0, 3_000).forEach(event -> events.add(event.copyDelivery(event.type, 2)));

        VerificationResult.Counts counts = verifyPassingHistory();

        assertThat(counts.outcomeCount())
                .isEqualTo(counts.replayedOutcomeCount())
                .isEqualTo(stream.size());
    }

    @Test
    void shouldPassDeliveryByLaterOwner() {
        venue.logIn(1, false);
        submitOrder(1, Side.BUY);
        venue.migratePair(1, 5);
        venue.getUndeliveredEvents(1).get(0).epoch = venue.getEpoch(1);
        venue.getUndeliveredEvents(1).get(0).partitionId = 5;

        assertThat(verifyPassingHistory().epochCount()).isEqualTo(2);
    }

    @Test
    void shouldPassEarlierAndForeignSessions() {
        venue.logIn(1, false);
        venue.logIn(4, false);
        submitOrder(1, Side.BUY);
        submitOrder(4, Side.BUY);
        venue.getUndeliveredEvents(4).clear();
        events.removeIf(event -> event.type != RecordType.STREAM_OUTCOME);
        venue.logIn(1, false);
        submitOrder(1, Side.BUY);

        assertThat(verifyPassingHistory().foreignCommandCount()).isEqualTo(2);
    }

    @Test
    void shouldOweNothingAfterLogout() {
        venue.logIn(1, false);
        venue.logIn(2, false);
        submitOrder(1, Side.BUY);
        venue.deliverEvents(1);
        venue.emitEvent(new HistoryEvent(RecordType.LOGOUT, 1));
        submitOrder(2, Side.SELL);
        venue.getUndeliveredEvents(1).clear();

        assertThat(verifyPassingHistory().tradeCount()).isOne();
    }

    @Test
    void shouldPassResumeAfterAnotherClientUsedTheSession() {
        venue.logIn(1, false);
        submitOrder(1, Side.BUY);
        venue.deliverEvents(1);
        int firstOtherIndex = events.size();
        venue.logIn(1, false);
        submitOrder(1, Side.BUY);
        HistoryEvent otherAck = venue.getUndeliveredEvents(1).get(0);
        events.add(otherAck.copyDelivery(RecordType.REPORT, 1));
        events.add(new HistoryEvent(RecordType.STATE_LOSS, 1));
        events.subList(firstOtherIndex, events.size()).stream()
                .filter(event -> event.clientId == 1)
                .forEach(event -> event.clientId = 2);
        venue.logIn(1, true);
        submitOrder(1, Side.BUY);

        VerificationResult.Counts counts = verifyPassingHistory();

        assertThat(counts.acceptedCommandCount()).isEqualTo(3);
        assertThat(counts.reportCount()).isEqualTo(4);
    }

    @Test
    void shouldCountUnresolvedCommandAndFail() {
        venue.logIn(1, false);
        venue.sendCommand(1, 1, venue.createOrder(1, Side.BUY, 100, 1));

        VerificationResult result = RandomWorkload.verifyEvents(events);

        assertThat(result.counts().unresolvedCommandCount()).isOne();
        assertThat(result.violationCount()).isZero();
        assertThat(result.isPassed()).isFalse();
    }

    private void submitOrder(int sessionId, Side side) {
        byte[] entry = venue.createOrder(sessionId, side, 100, 1);
        venue.sendCommand(sessionId, 1, entry);
        venue.appendEntry(1, entry);
    }

    private VerificationResult.Counts verifyPassingHistory() {
        venue.deliverAllEvents();
        VerificationResult result = RandomWorkload.verifyEvents(events);
        assertThat(result.isPassed()).as(result.formatText()).isTrue();
        return result.counts();
    }
}
