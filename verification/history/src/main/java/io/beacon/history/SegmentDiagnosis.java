package io.beacon.history;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.reference.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads both sides of a segment whose digest differs from the stream's again, and names the outcomes and fields. */
final class SegmentDiagnosis {
    private final Findings findings = new Findings();
    private final HistoryRecord record = new HistoryRecord();
    private final ChainSegment segment;
    private final StreamChecker stream;

    SegmentDiagnosis(ChainSegment segment, StreamChecker stream) {
        this.segment = segment;
        this.stream = stream;
    }

    /** Returns at least one violation. */
    Findings findDifferences() {
        boolean hasDifference = false;
        try {
            List<OutcomeDecoder> deliveredOutcomes = loadDeliveredOutcomes();
            Map<Long, @Nullable OutcomeDecoder> streamOutcomes = loadStreamOutcomes(deliveredOutcomes);
            for (OutcomeDecoder delivered : deliveredOutcomes) {
                OutcomeDecoder expected = streamOutcomes.get(delivered.sequence());
                if (expected == null || !OutcomeTraits.areEqual(expected, delivered)) {
                    reportDifference(expected, delivered);
                    hasDifference = true;
                }
            }
        } catch (DamagedHistoryException exception) {
            findings.violations.addDamage(exception);
        }
        if (!hasDifference) {
            reportSegment(segment, stream, findings.violations);
        }
        return findings;
    }

    /** Reports a failed segment without reading it. */
    static void reportSegment(ChainSegment segment, StreamChecker stream, ViolationLog violations) {
        boolean isPastEnd = segment.lastSequence > stream.getLastSequence();
        violations.addViolation(
                isPastEnd ? ViolationKind.REPORT_NOT_IN_STREAM : ViolationKind.CONFLICTING_DELIVERY,
                "the client's outcomes in (startCursor, lastSequence] differ from its chain in the stream: pairId=%s, %s, startCursor=%s, lastSequence=%s, lastStreamSequence=%s",
                segment.pairId,
                segment.client,
                segment.startCursor,
                segment.lastSequence,
                stream.getLastSequence());
    }

    private List<OutcomeDecoder> loadDeliveredOutcomes() throws DamagedHistoryException {
        List<OutcomeDecoder> outcomes = new ArrayList<>();
        for (StoredBlock block :
                segment.client.writerBlocks.subList(segment.firstBlockIndex, segment.lastBlockIndex + 1)) {
            record.loadBlock(block);
            while (record.advanceRecord()) {
                if (record.getType() == RecordType.REPORT
                        && record.getClientId() == segment.client.clientId
                        && record.getPairId() == segment.pairId
                        && record.getOutcome().sequence() > segment.startCursor
                        && record.getOutcome().sequence() <= segment.lastSequence) {
                    outcomes.add(copyOutcome());
                }
            }
        }
        return outcomes;
    }

    private Map<Long, @Nullable OutcomeDecoder> loadStreamOutcomes(List<OutcomeDecoder> deliveredOutcomes)
            throws DamagedHistoryException {
        TreeMap<Long, @Nullable OutcomeDecoder> outcomes = new TreeMap<>();
        deliveredOutcomes.forEach(outcome -> outcomes.put(outcome.sequence(), null));
        for (StoredBlock block : stream.blocks) {
            BlockHeader header = block.header();
            var blockOutcomes = outcomes.subMap(header.firstSequence(), true, header.getLastSequence(), true);
            if (blockOutcomes.containsValue(null)) {
                record.loadBlock(block);
                for (var entry : blockOutcomes.entrySet()) {
                    record.seekStreamRecord(entry.getKey() - header.firstSequence());
                    entry.setValue(copyOutcome());
                }
            }
        }
        return outcomes;
    }

    private void reportDifference(@Nullable OutcomeDecoder expected, OutcomeDecoder delivered) {
        String location = "pairId=" + segment.pairId + ", sequence=" + delivered.sequence() + ", " + segment.client;
        boolean streamHasCommand = expected != null
                && OutcomeTraits.isAck(expected)
                && expected.sessionId() == delivered.sessionId()
                && expected.requestSequence() == delivered.requestSequence();
        if (OutcomeTraits.isAck(delivered) && !streamHasCommand) {
            findings.violations.addViolation(
                    ViolationKind.ACK_NOT_IN_STREAM,
                    "the stream lacks an acknowledged command at its sequence: %s, requestSequence=%s, lastStreamSequence=%s",
                    location,
                    Login.formatRequestSequence(delivered.requestSequence()),
                    stream.getLastSequence());
        } else if (expected == null) {
            findings.violations.addViolation(
                    ViolationKind.REPORT_NOT_IN_STREAM,
                    "the stream lacks a delivered report: %s, lastStreamSequence=%s, report=%s",
                    location,
                    stream.getLastSequence(),
                    Outcomes.getFields(delivered.buffer(), 0));
        }
        if (expected != null) {
            findings.violations.addViolation(
                    ViolationKind.CONFLICTING_DELIVERY,
                    "the client received another outcome than the stream has: %s; %s",
                    location,
                    OutcomeTraits.describeDifference(expected, delivered));
        }
    }

    private OutcomeDecoder copyOutcome() {
        byte[] bytes = new byte[Records.OUTCOME_LENGTH];
        record.getOutcome().buffer().getBytes(record.getOutcome().offset(), bytes);
        return new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0);
    }
}
