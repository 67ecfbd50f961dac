package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recordings that ended at a timeout. The subscriber of pair 1 stalls after sequence 4, before a takeover and a trade. */
class JournalCopyTest extends ViolationTestBase {
    @TempDir
    Path directory;

    private final List<Integer> completePairIds = new ArrayList<>(List.of(1, 2));
    private long lastSubscriberSequence = 4;
    private long lastJournalSequence = Long.MAX_VALUE;
    private long lastOwedSequence = Long.MAX_VALUE;

    @BeforeEach
    void tradeAfterTakeover() {
        venue.takeOverPair(1, 7);
        submitOrder(4, 1, Side.SELL);
    }

    @Test
    void shouldPassWhenTheJournalHasWhatTheSubscriberMissed() throws IOException {
        VerificationResult result = verifyHistory();

        assertThat(result.isPassed()).as(result.formatText()).isTrue();
        assertThat(result.counts().journalOnlyOutcomeCount()).isEqualTo(4);
    }

    @Test
    void shouldDetectAnAckThatTheJournalLacks() throws IOException {
        lastJournalSequence = 5;

        assertThat(listKinds(verifyHistory()))
                .contains(ViolationKind.ACK_NOT_IN_STREAM, ViolationKind.REPORT_NOT_IN_STREAM);
    }

    @Test
    void shouldDetectALossWhileOtherCommandsAreUnresolved() throws IOException {
        sendOrder(2, 1, Side.BUY);
        lastJournalSequence = 5;

        assertThat(listKinds(verifyHistory())).contains(ViolationKind.ACK_NOT_IN_STREAM);
    }

    @Test
    void shouldDetectAPublishedOutcomeThatTheJournalLacks() throws IOException {
        lastSubscriberSequence = Long.MAX_VALUE;
        lastJournalSequence = 5;

        assertThat(listKinds(verifyHistory())).containsExactly(ViolationKind.REPORT_NOT_IN_STREAM);
    }

    @Test
    void shouldDetectAnUndeliveredFillThatOnlyTheJournalHas() throws IOException {
        venue.getUndeliveredEvents(1).clear();

        assertThat(listKinds(verifyHistory())).containsExactly(ViolationKind.UNDELIVERED_REPORT);
    }

    @Test
    void shouldNotExpectAReportOfAnEntryAfterTheRecording() throws IOException {
        venue.getUndeliveredEvents(1).clear();
        lastOwedSequence = 5;

        assertThat(listKinds(verifyHistory())).isEmpty();
    }

    @Test
    void shouldFailWithoutViolationsWhenResultsAreStillWaiting() throws IOException {
        venue.getUndeliveredEvents(1).clear();
        venue.getUndeliveredEvents(4).clear();

        VerificationResult result = verifyHistory();

        assertThat(listKinds(result)).isEmpty();
        assertThat(result.isPassed()).isFalse();
        assertThat(result.counts().unresolvedCommandCount()).isOne();
        assertThat(result.counts().waitingChainCount()).isEqualTo(2);
    }

    @Test
    void shouldReportOnlyAnIncompleteHistoryWhenTheJournalIsUnavailable() throws IOException {
        completePairIds.remove(Integer.valueOf(1));
        lastJournalSequence = 0;

        VerificationResult result = verifyHistory();

        assertThat(listKinds(result)).containsExactly(ViolationKind.INCOMPLETE_HISTORY);
        assertThat(result.isPassed()).isFalse();
        assertThat(result.formatText()).contains("recording is incomplete").doesNotContain("pass ");
    }

    @Test
    void shouldDetectAConflictInTheRecordedPartOfAnIncompleteStream() throws IOException {
        completePairIds.clear();
        lastJournalSequence = 0;
        findEvent(RecordType.REPORT, 4).editOutcome().orderId(99);

        assertThat(listKinds(verifyHistory()))
                .containsExactly(ViolationKind.CONFLICTING_DELIVERY, ViolationKind.INCOMPLETE_HISTORY);
    }

    private VerificationResult verifyHistory() throws IOException {
        venue.deliverAllEvents();
        try (HistoryFile processFile = HistoryFile.create(directory, 0, 1);
                HistoryFile journalFile = HistoryFile.createJournalCopy(directory)) {
            HistoryWriter process = processFile.createWriter();
            HistoryWriter journal = journalFile.createWriter();
            for (HistoryEvent event : events) {
                boolean isStream = event.type == RecordType.STREAM_OUTCOME;
                if (!isStream || event.getOutcome().sequence() <= lastSubscriberSequence) {
                    event.writeTo(List.of(process));
                }
                if (isStream
                        && event.getOutcome().sequence()
                                <= (event.pairId == 1 ? lastJournalSequence : Long.MAX_VALUE)) {
                    event.writeTo(List.of(journal));
                }
            }
            completePairIds.forEach(pairId -> journal.recordJournalEnd(0, pairId, lastOwedSequence));
        }
        return HistoryVerifier.verifyDirectory(directory);
    }

    private static List<ViolationKind> listKinds(VerificationResult result) {
        return result.promises().stream()
                .flatMap(promise -> promise.violations().stream())
                .map(Violation::kind)
                .toList();
    }
}
