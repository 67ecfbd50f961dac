package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** Each test adds one fault to a valid history, in which sessions 1 and 2 have bids at sequences 3 and 4 of pair 1. */
abstract class ViolationTestBase {
    final List<HistoryEvent> events = new ArrayList<>();
    final ModelVenue venue = new ModelVenue(2, events::add);

    @BeforeEach
    void createValidHistory() {
        for (int sessionId : new int[] {1, 2, 4}) {
            venue.logIn(sessionId, false);
        }
        submitOrder(1, 1, Side.BUY);
        submitOrder(2, 1, Side.BUY);
        venue.deliverAllEvents();
        assertThat(RandomWorkload.verifyEvents(events).isPassed()).isTrue();
    }

    byte[] sendOrder(int sessionId, int pairId, Side side) {
        byte[] entry = venue.createOrder(sessionId, side, 100, 1);
        venue.sendCommand(sessionId, pairId, entry);
        return entry;
    }

    byte[] submitOrder(int sessionId, int pairId, Side side) {
        byte[] entry = sendOrder(sessionId, pairId, side);
        venue.appendEntry(pairId, entry);
        return entry;
    }

    HistoryEvent findEvent(RecordType type, long sequence) {
        return events.stream()
                .filter(event -> event.type == type
                        && event.pairId == 1
                        && event.getOutcome().sequence() == sequence)
                .findFirst()
                .orElseThrow();
    }

    int findLastIndex(RecordType type) {
        return events.stream().map(event -> event.type).toList().lastIndexOf(type);
    }

    void editAllDeliveries(long sequence, Consumer<HistoryEvent> edit) {
        venue.deliverAllEvents();
        edit.accept(findEvent(RecordType.REPORT, sequence));
        edit.accept(findEvent(RecordType.STREAM_OUTCOME, sequence));
    }

    void assertOnlyViolation(ViolationKind expectedKind, String... expectedTexts) {
        assertThat(assertViolation(expectedKind, expectedTexts))
                .allMatch(violation -> violation.kind() == expectedKind);
    }

    List<Violation> assertViolation(ViolationKind expectedKind, String... expectedTexts) {
        venue.deliverAllEvents();
        VerificationResult result = RandomWorkload.verifyEvents(events);
        assertThat(result.isPassed()).isFalse();
        assertThat(result.promises())
                .as(result.formatText())
                .filteredOn(promise -> promise.promise() == expectedKind.getPromise())
                .flatMap(VerificationResult.PromiseResult::violations)
                .anySatisfy(violation -> {
                    assertThat(violation.kind()).isEqualTo(expectedKind);
                    assertThat(violation.message()).contains(expectedTexts);
                });
        return result.promises().stream()
                .flatMap(promise -> promise.violations().stream())
                .toList();
    }
}
