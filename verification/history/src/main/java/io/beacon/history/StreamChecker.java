package io.beacon.history;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** Reads one pair's stream once. It checks gaps and redeliveries, and passes outcomes to the other checkers. */
final class StreamChecker {
    final Findings findings = new Findings();
    /** Segments that differ from the stream, for {@link SegmentDiagnosis}. */
    final List<ChainSegment> failedSegments = new ArrayList<>();

    final List<StoredBlock> blocks;
    private final int pairId;
    private final PairDeliveries deliveries;
    private final Map<Integer, RecordedSession> sessions;
    private final StreamExtent extent;
    private final EpochChecker epochChecker;
    private final FundsChecker fundsChecker;
    private final Int2ObjectHashMap<ChainChecker> chainsBySessionId = new Int2ObjectHashMap<>();
    private long lastSequence;

    /** blocks must be in the order in which each writer stored them. */
    StreamChecker(
            int pairId,
            List<StoredBlock> blocks,
            PairDeliveries deliveries,
            Map<Integer, RecordedSession> sessions,
            StreamExtent extent) {
        this.extent = extent;
        this.pairId = pairId;
        this.blocks = blocks;
        this.deliveries = deliveries;
        this.sessions = sessions;
        epochChecker = new EpochChecker(pairId, findings);
        fundsChecker = new FundsChecker(pairId, findings.violations);
    }

    StreamChecker checkStream() {
        findings.addCount(Counter.PAIRS, 1);
        if (blocks.isEmpty() && extent.equals(StreamExtent.DRAINED)) {
            findings.violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "clients used a pair whose stream was not recorded: pairId=%s",
                    pairId);
            return this;
        }
        checkSubscriberGaps();
        compareStreamEnds();
        deliveries.segments.sort(Comparator.comparingLong(segment -> segment.startCursor));
        deliveries.segments.forEach(
                segment -> getChain(segment.client.sessionId).addSegment(segment));
        try {
            StreamCursor stream = new StreamCursor(blocks, this::checkRedelivery);
            while (stream.advanceOutcome()) {
                addEmission(stream.getRecord());
                checkOutcome(stream.getOutcome());
            }
            chainsBySessionId.values().forEach(chain -> chain.checkChainEnd(lastSequence));
            epochChecker.checkEmissions(deliveries.emissions, extent.complete());
        } catch (DamagedHistoryException exception) {
            findings.violations.addDamage(exception);
        }
        chainsBySessionId.clear();
        chainsBySessionId.compact();
        return this;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** A gap in what one subscriber received is a violation even if another subscriber fills it. */
    private void checkSubscriberGaps() {
        Map<String, Long> lastSequencesBySubscriber = new HashMap<>();
        for (StoredBlock block : blocks) {
            String subscriber = describeSubscriber(block);
            Long previousSequence = lastSequencesBySubscriber.get(subscriber);
            if (previousSequence != null && block.header().firstSequence() > previousSequence + 1) {
                findings.violations.addViolation(
                        ViolationKind.STREAM_GAP,
                        "a subscriber missed outcomes: pairId=%s, %s, expectedSequence=%s, actualSequence=%s",
                        pairId,
                        subscriber,
                        previousSequence + 1,
                        block.header().firstSequence());
            }
            lastSequencesBySubscriber.merge(subscriber, block.header().getLastSequence(), Math::max);
        }
    }

    private void compareStreamEnds() {
        long lastPublishedSequence = StreamExtent.findLastSequence(blocks, false);
        findings.addCount(
                Counter.JOURNAL_ONLY_OUTCOMES,
                Math.max(0, StreamExtent.findLastSequence(blocks, true) - lastPublishedSequence));
        if (lastPublishedSequence > extent.lastJournalSequence()) {
            findings.violations.addViolation(
                    ViolationKind.REPORT_NOT_IN_STREAM,
                    "the journal lacks published outcomes: pairId=%s, lastPublishedSequence=%s, lastJournalSequence=%s",
                    pairId,
                    lastPublishedSequence,
                    extent.lastJournalSequence());
        }
    }

    private void checkOutcome(OutcomeDecoder outcome) {
        if (outcome.sequence() != lastSequence + 1) {
            findings.violations.addViolation(
                    ViolationKind.STREAM_GAP,
                    "the stream has a gap: pairId=%s, expectedSequence=%s, actualSequence=%s",
                    pairId,
                    lastSequence + 1,
                    outcome.sequence());
        }
        lastSequence = outcome.sequence();
        findings.addCount(Counter.OUTCOMES, 1);
        if (outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING) {
            findings.addCount(Counter.TRADES, 1);
        }
        epochChecker.checkOutcome(outcome);
        fundsChecker.checkOutcome(outcome);
        if (OutcomeTraits.isInChain(outcome)) {
            getChain(outcome.sessionId()).checkOutcome(outcome);
        } else if (outcome.entryType() == EntryType.SESSION_FENCE && outcome.outcomeType() == OutcomeType.CONTROL) {
            getChain(outcome.sessionId()).onFence(outcome);
        }
    }

    private void checkRedelivery(HistoryRecord firstDelivery, HistoryRecord redelivery, StoredBlock block) {
        addEmission(redelivery);
        OutcomeDecoder expected = firstDelivery.getOutcome();
        if (!OutcomeTraits.areEqual(expected, redelivery.getOutcome())) {
            findings.violations.addViolation(
                    ViolationKind.CONFLICTING_DELIVERY,
                    "subscribers received different outcomes: pairId=%s, sequence=%s, sessionId=%s, %s; %s",
                    pairId,
                    expected.sequence(),
                    expected.sessionId(),
                    describeSubscriber(block),
                    OutcomeTraits.describeDifference(expected, redelivery.getOutcome()));
        }
    }

    private void addEmission(HistoryRecord record) {
        deliveries.emissions.addDelivery(
                record.getEpoch(), record.getPartitionId(), record.getOutcome().sequence());
    }

    private ChainChecker getChain(int sessionId) {
        ChainChecker chain = chainsBySessionId.get(sessionId);
        if (chain == null) {
            chain = new ChainChecker(pairId, sessionId, sessions.get(sessionId), extent, findings, failedSegments);
            chainsBySessionId.put(sessionId, chain);
        }
        return chain;
    }

    private static String describeSubscriber(StoredBlock block) {
        return "writer=" + block.getWriterName() + ", subscriberId="
                + block.header().subscriberId();
    }
}
