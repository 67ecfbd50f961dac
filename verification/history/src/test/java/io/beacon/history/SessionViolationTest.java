package io.beacon.history;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Faults in the order and delivery of a session's results, and incomplete recordings. */
class SessionViolationTest extends ViolationTestBase {
    @Test
    void shouldDetectCommandsSequencedOutOfOrder() {
        submitOrder(1, 1, Side.BUY);
        submitOrder(1, 1, Side.BUY);
        long firstRequestSequence =
                findEvent(RecordType.STREAM_OUTCOME, 5).getOutcome().requestSequence();
        editAllDeliveries(5, event -> event.editOutcome().requestSequence(firstRequestSequence + 1));
        editAllDeliveries(6, event -> event.editOutcome().requestSequence(firstRequestSequence));
        assertViolation(
                ViolationKind.COMMAND_OUT_OF_ORDER,
                "later command 1.3",
                "sequence=6, sessionId=1, requestSequence=1.2");
    }

    @Test
    void shouldDetectAcksOutOfOrderAcrossPairs() {
        submitOrder(1, 1, Side.BUY);
        submitOrder(1, 2, Side.BUY);
        Collections.reverse(venue.getUndeliveredEvents(1));
        assertOnlyViolation(
                ViolationKind.RESULT_OUT_OF_ORDER, "expectedRequestSequence=1.2, actualRequestSequence=1.3");
    }

    @Test
    void shouldDetectRefusalBeforeEarlierAck() {
        submitOrder(1, 1, Side.BUY);
        sendOrder(1, 2, Side.BUY);
        venue.refuseCommand(1);
        Collections.reverse(venue.getUndeliveredEvents(1));
        assertOnlyViolation(ViolationKind.RESULT_OUT_OF_ORDER, "pairId=2, sessionId=1");
    }

    @Test
    void shouldDetectSecondResult() {
        sendOrder(1, 1, Side.BUY);
        venue.refuseCommand(1);
        venue.refuseCommand(1);
        assertOnlyViolation(ViolationKind.UNEXPECTED_RESULT, "sessionId=1", "actualRequestSequence=1.2");
    }

    @Test
    void shouldDetectCommandDroppedByResume() {
        sendOrder(1, 1, Side.BUY);
        venue.logIn(1, true);
        assertOnlyViolation(ViolationKind.MISSING_RESULT, "pairId=1, sessionId=1", "requestSequence=1.2");
    }

    @Test
    void shouldDetectFillBeforeAck() {
        submitOrder(4, 1, Side.SELL);
        Collections.reverse(venue.getUndeliveredEvents(4));
        assertViolation(ViolationKind.REPORT_BEFORE_ACK, "pairId=1, sequence=5, sessionId=4");
    }

    @Test
    void shouldDetectFillLostInResume() {
        submitOrder(4, 1, Side.SELL);
        venue.getUndeliveredEvents(1).clear();
        venue.logIn(1, true);
        submitOrder(1, 1, Side.BUY);
        assertOnlyViolation(
                ViolationKind.BROKEN_CHAIN, "expectedPreviousSessionSequence=3, actualPreviousSessionSequence=6");
    }

    @Test
    void shouldDetectFillDeliveredTwice() {
        submitOrder(4, 1, Side.SELL);
        venue.getUndeliveredEvents(1).add(venue.getUndeliveredEvents(1).get(0));
        assertOnlyViolation(ViolationKind.BROKEN_CHAIN, "pairId=1, sequence=6, sessionId=1");
    }

    @Test
    void shouldDetectReportOfAnotherSession() {
        events.add(findEvent(RecordType.REPORT, 3).copyDelivery(RecordType.REPORT, 4));
        assertOnlyViolation(ViolationKind.BROKEN_CHAIN, "sessionId=4", "actualSessionId=1");
    }

    @Test
    void shouldDetectResumeThatSkipsWithCursor() {
        submitOrder(4, 1, Side.SELL);
        venue.logIn(1, false); // The client kept its state.
        assertViolation(ViolationKind.INVALID_LOGIN_CURSOR, "expectedCursor=3, actualCursor=6");
    }

    @Test
    void shouldDetectLoginCursorOutsideChain() {
        venue.emitEvent(new HistoryEvent(RecordType.STATE_LOSS, 1));
        venue.logIn(1, false);
        events.get(findLastIndex(RecordType.LOGIN_CURSOR)).sequence = 4;
        assertOnlyViolation(ViolationKind.INVALID_LOGIN_CURSOR, "cursor=4, chainSequence=3");
    }

    @Test
    void shouldDetectLoginCursorAfterFence() {
        venue.emitEvent(new HistoryEvent(RecordType.STATE_LOSS, 1));
        venue.logIn(1, false);
        submitOrder(4, 1, Side.SELL);
        events.get(findLastIndex(RecordType.LOGIN_CURSOR)).sequence =
                venue.getUndeliveredEvents(1).remove(0).getOutcome().sequence();
        assertOnlyViolation(ViolationKind.INVALID_LOGIN_CURSOR, "cursor=7", "fenceGeneration=2");
    }

    @Test
    void shouldDetectUndeliveredLastFill() {
        submitOrder(4, 1, Side.SELL);
        venue.getUndeliveredEvents(1).clear();
        assertOnlyViolation(ViolationKind.UNDELIVERED_REPORT, "sessionId=1", "expectedCursor=6, actualCursor=3");
    }

    @Test
    void shouldDetectFrameThatClientDiscarded() {
        events.add(new HistoryEvent(RecordType.PROTOCOL_VIOLATION, 2));
        assertOnlyViolation(ViolationKind.INVALID_FRAME, "sessionId=2", "broken chain");
    }

    @Test
    void shouldDetectUnrecordedStream() {
        events.removeIf(event -> event.type == RecordType.STREAM_OUTCOME && event.pairId == 1);
        assertOnlyViolation(ViolationKind.INCOMPLETE_HISTORY, "not recorded: pairId=1");
    }

    @Test
    void shouldDetectUnrecordedCommand() {
        venue.createCommand(1, EntryType.CANCEL);
        sendOrder(1, 1, Side.BUY);
        assertOnlyViolation(ViolationKind.INCOMPLETE_HISTORY, "expectedRequestSequence=1.2, actualRequestSequence=1.3");
    }

    @Test
    void shouldDetectHistoryWithoutClients() {
        events.removeIf(event -> event.type != RecordType.STREAM_OUTCOME);
        assertOnlyViolation(ViolationKind.INCOMPLETE_HISTORY, "sentCommandCount=0");
    }
}
