package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReplayCoverageTest extends ViolationTestBase {
    /** More than the 1,024 orders that one entry cancels. */
    private static final int ORDER_COUNT = 1_030;

    @Test
    void shouldReplayOutcomesAfterReportsThatPrecedeAHead() {
        appendEntryWithPrecedingReports();
        submitOrder(2, 1, Side.BUY);
        venue.deliverAllEvents();

        VerificationResult result = RandomWorkload.verifyEvents(events);

        assertThat(result.isPassed()).as(result.formatText()).isTrue();
        assertThat(result.counts().replayedOutcomeCount())
                .isEqualTo(result.counts().outcomeCount());
    }

    @Test
    void shouldReportMismatchAfterReportsThatPrecedeAHead() {
        appendEntryWithPrecedingReports();
        long sequence = venue.appendEntry(1, sendOrder(2, 1, Side.BUY))
                .get(0)
                .getOutcome()
                .sequence();
        editAllDeliveries(sequence, event -> new OutcomeEncoder()
                .wrap(new UnsafeBuffer(event.bytes), 0)
                .remainingQuantity(9));

        assertOnlyViolation(ViolationKind.REPLAY_MISMATCH, "sequence=" + sequence);
    }

    @Test
    void shouldReportReplayThatEndsEarlyWithoutAnotherFinding() {
        Findings findings = new Findings();
        findings.addCount(Counter.OUTCOMES, 5);
        findings.addCount(Counter.REPLAYED_OUTCOMES, 4);

        findings.checkReplayCoverage();

        assertThat(findings.createResult().isComplete()).isFalse();
    }

    private void appendEntryWithPrecedingReports() {
        venue.appendEntry(1, sendMassCancel(2));
        for (int index = 0; index < ORDER_COUNT; index++) {
            submitOrder(1, 1, Side.BUY);
        }
        venue.appendEntry(1, sendMassCancel(1));
        List<HistoryEvent> outcomes = venue.appendEntry(1, sendOrder(4, 1, Side.SELL));
        assertThat(outcomes.get(0).getOutcome().outcomeType()).isEqualTo(OutcomeType.CANCELLED);
    }

    private byte[] sendMassCancel(int sessionId) {
        byte[] entry = venue.createCommand(sessionId, EntryType.MASS_CANCEL);
        venue.sendCommand(sessionId, 1, entry);
        return entry;
    }
}
