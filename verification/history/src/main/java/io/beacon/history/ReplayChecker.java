package io.beacon.history;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.reference.OutcomeListener;
import io.beacon.reference.Outcomes;
import io.beacon.reference.ReferenceMatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Drives the reference matcher with the entries that a pair's head outcomes repeat, and compares every outcome byte for
 * byte. It stops at the first difference, because the two states may differ from there on. It stops silently at a gap
 * or a damaged block, which {@link StreamChecker} reports.
 */
final class ReplayChecker implements OutcomeListener {
    private final Findings findings = new Findings();
    private final ReferenceMatcher matcher = new ReferenceMatcher();
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
    private final int pairId;
    private final boolean streamComplete;
    private final StreamCursor stream;
    /** Copies of the reports that precede the head outcome of the current entry, and have not been compared. */
    private final ArrayDeque<OutcomeDecoder> precedingReports = new ArrayDeque<>();

    private long entrySequence;
    private long matchedSequence;
    /** Whether the cursor is at the outcome after matchedSequence and precedingReports. */
    private boolean hasNextOutcome;

    private boolean hasFailed;

    /** Unless streamComplete, the stream may end inside an entry. */
    ReplayChecker(int pairId, List<StoredBlock> blocks, boolean streamComplete) {
        this.streamComplete = streamComplete;
        this.pairId = pairId;
        stream = new StreamCursor(blocks, null);
    }

    Findings replayStream() {
        advanceStream();
        while (hasNextOutcome && !hasFailed) {
            replayEntry(stream.getOutcome());
        }
        if (streamComplete && !hasFailed && !precedingReports.isEmpty()) {
            reportMismatch(precedingReports.getFirst(), "no head outcome follows the report");
        }
        findings.addCount(Counter.REPLAYED_OUTCOMES, matchedSequence);
        return findings;
    }

    @Override
    public void onOutcome(DirectBuffer expected, int offset) {
        if (hasFailed) {
            return;
        }
        OutcomeDecoder actual = precedingReports.isEmpty() ? stream.getOutcome() : precedingReports.getFirst();
        if (!hasNextOutcome) {
            hasFailed = true;
            if (!streamComplete) {
                return;
            }
            findings.violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "the stream ends inside the outcomes of an entry: pairId=%s, sequence=%s, expected=%s",
                    pairId,
                    matchedSequence + 1,
                    Outcomes.getFields(expected, offset));
        } else if (Outcomes.areEqual(expected, offset, actual.buffer(), actual.offset())) {
            matchedSequence++;
            if (precedingReports.pollFirst() == null) {
                advanceStream();
            }
        } else {
            reportMismatch(actual, Outcomes.describeDifference(expected, offset, actual.buffer(), actual.offset()));
        }
    }

    private void replayEntry(OutcomeDecoder head) {
        if (head.entrySequence() <= entrySequence) {
            reportMismatch(
                    head,
                    "expected the head outcome of an entry after entrySequence=" + entrySequence + ", actual="
                            + Outcomes.getFields(head.buffer(), head.offset()));
            return;
        }
        if (OutcomeTraits.isOrderReport(head) || Continuations.isContinuationOutcome(head)) {
            UnsafeBuffer copy = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
            copy.putBytes(0, head.buffer(), head.offset(), Records.OUTCOME_LENGTH);
            precedingReports.add(new OutcomeDecoder().wrap(copy, 0));
            advanceStream();
            return;
        }
        List<OutcomeDecoder> continuations = listContinuations(head);
        findings.addCount(
                Counter.DUPLICATE_ENTRIES,
                Math.max(0, head.entrySequence() - entrySequence - 1 - continuations.size()));
        entrySequence = head.entrySequence();
        // Of the bytes and order fields that a head outcome adds to its entry, only side affects how it is applied.
        entry.putBytes(0, head.buffer(), head.offset(), Records.ENTRY_LENGTH);
        if (head.outcomeType() == OutcomeType.ACCEPTED
                && (head.entryType() == EntryType.CANCEL || head.entryType() == EntryType.REPLACE)) {
            // This is the order's side. An accepted entry has the same effect with and without one.
            entry.putByte(OutcomeEncoder.sideEncodingOffset(), (byte) Side.NONE.value());
        }
        if (head.outcomeType() == OutcomeType.ACCEPTED && head.entryType() == EntryType.QUERY_FUNDS) {
            // The ack names the account in relatedId, also if the entry gave a position.
            entry.putLong(OutcomeEncoder.clientOrderIdEncodingOffset(), 0);
        }
        if (head.outcomeType() == OutcomeType.SESSION_SUPERSEDED && head.reason() == OutcomeReason.NONE) {
            // This head hides its entry. Any generation below the session's has the same effect, so use generation 0.
            // With the reason DISCONNECTED, the head has the generation of its entry, and any counter has the same
            // effect.
            entry.putLong(OutcomeEncoder.requestSequenceEncodingOffset(), 0);
        }
        replayContinuations(head, continuations);
        long headSequence = head.sequence();
        matcher.applyEntry(entrySequence, entry, 0, this);
        if (matcher.getOutcomeSequence() < headSequence) {
            reportMismatch(
                    head,
                    "expected no outcome, because the entry is a duplicate; actual="
                            + Outcomes.getFields(head.buffer(), head.offset()));
        }
    }

    /** Returns those of the preceding outcomes that extend head. */
    private List<OutcomeDecoder> listContinuations(OutcomeDecoder head) {
        if (precedingReports.isEmpty()) {
            return List.of();
        }
        List<OutcomeDecoder> continuations = new ArrayList<>();
        long sequence = OutcomeTraits.isAck(head) ? Continuations.getPreviousChainSequence(head) : 0;
        for (Iterator<OutcomeDecoder> iterator = precedingReports.descendingIterator(); iterator.hasNext(); ) {
            OutcomeDecoder outcome = iterator.next();
            if (outcome.sequence() == sequence && Continuations.isContinuationOutcome(outcome)) {
                continuations.add(outcome);
                sequence = outcome.previousSessionSequence();
            }
        }
        return continuations;
    }

    /**
     * Applies them as the entries before the command. The text of a changed order has the same effect as none. No replay yields
     * INVALID_CONTINUATION, so a command that was split from its continuations is a mismatch.
     */
    private void replayContinuations(OutcomeDecoder head, List<OutcomeDecoder> continuations) {
        // Matching rules 5 reject a command with continuations in this way, and without repeating them.
        int count = head.reason() == OutcomeReason.PAIR_NOT_CONFIGURED ? 1 : continuations.size();
        entry.putByte(EntryEncoder.continuationCountEncodingOffset(), (byte) count);
        if (OutcomeTraits.isAck(head)) {
            int flagOffset = EntryEncoder.cancelOnDisconnectEncodingOffset();
            entry.putByte(flagOffset, (byte) (entry.getByte(flagOffset) & 1));
        }
        for (OutcomeDecoder continuation : continuations) {
            OptionalFields fields = new OptionalFields();
            fields.readContinuation(continuation.buffer(), continuation.offset());
            if (!fields.isEmpty()) {
                UnsafeBuffer record = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
                fields.writeContinuation(OptionalFields.getFirstType(fields.getTypeMask()), entry, record);
                matcher.applyEntry(entrySequence, record, 0, this);
            }
        }
    }

    private void advanceStream() {
        try {
            hasNextOutcome = stream.advanceOutcome();
            hasFailed =
                    hasNextOutcome && stream.getOutcome().sequence() != matchedSequence + precedingReports.size() + 1;
        } catch (DamagedHistoryException exception) {
            hasFailed = true;
        }
    }

    private void reportMismatch(OutcomeDecoder actual, String difference) {
        hasFailed = true;
        findings.violations.addViolation(
                ViolationKind.REPLAY_MISMATCH,
                "the stream differs from the reference matcher: pairId=%s, sequence=%s, entrySequence=%s, sessionId=%s; %s",
                pairId,
                actual.sequence(),
                actual.entrySequence(),
                actual.sessionId(),
                difference);
    }
}
