package io.beacon.simulation;

import io.beacon.cluster.Role;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.ShortAcks;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.LossEvidenceDecoder;
import io.beacon.protocol.codec.MigrationDiscardDecoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.simulatedruntime.FrameObserver;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks every frame at the moment when it is sent, whether or not it arrives. */
final class SafetyMonitor implements FrameObserver {
    private static final int QUORUM_SIZE = 2;

    private static final class PairRecord {
        final Long2ObjectHashMap<byte[]> outcomes = new Long2ObjectHashMap<>();
        final Long2ObjectHashMap<SimulatedProcess> ownersByEpoch = new Long2ObjectHashMap<>();
        final Long2LongHashMap sealSequencesByEpoch = new Long2LongHashMap(Long.MAX_VALUE);
        final Long2LongHashMap chainEndsBySessionId = new Long2LongHashMap(0);
        long lastOutcomeSequence;
        long highestAppliedSequence;
        long highestPublishedEpoch;
    }

    private record SubscriptionKey(SimulatedProcess owner, SimulatedProcess consumer, int pairId, int subscriptionId) {}

    final DurabilityOracle durability = new DurabilityOracle();

    private final SimulatedWorld world;
    private final ObjIntConsumer<OutcomeDecoder> outcomeCheck;
    private final Int2ObjectHashMap<PairRecord> pairs = new Int2ObjectHashMap<>();
    private final EntryCodec entryCodec = new EntryCodec();
    private final JournalAppendDecoder append = new JournalAppendDecoder();
    private final EpochEntryDecoder epochEntry = new EpochEntryDecoder();
    private final OutcomeBatchDecoder batch = new OutcomeBatchDecoder();
    private final ExecutionReportDecoder report = new ExecutionReportDecoder();
    private final StreamOutcomesDecoder stream = new StreamOutcomesDecoder();
    private final PartitionLoadDecoder load = new PartitionLoadDecoder();
    private final OutcomeCodec.Decoder batchPayload = new OutcomeCodec.Decoder();
    private final OutcomeRowReader outcomeRows = new OutcomeRowReader();

    /** The subscriptions whose owner has named its partition and epoch in an OutcomeBatch. */
    private final Set<SubscriptionKey> answeredSubscriptions = new HashSet<>();

    private final OutcomeDecoder batchOutcome = new OutcomeDecoder();
    private final byte[] outcomeBytes = new byte[Records.OUTCOME_LENGTH];
    private long traceHash;
    private boolean entriesLost;

    /** outcomeCheck receives each outcome once, with its pairId. */
    SafetyMonitor(SimulatedWorld world, ObjIntConsumer<OutcomeDecoder> outcomeCheck) {
        this.outcomeCheck = outcomeCheck;
        this.world = world;
    }

    /** Declares that the journal has lost committed entries, so that sequences and epochs will be reused. */
    void recordEntryLoss() {
        entriesLost = true;
    }

    /** Returns a hash of the time and content of every frame so far. */
    long getTraceHash() {
        return traceHash;
    }

    /** Returns the highest outcome sequence that any node has sent. */
    long getLastOutcomeSequence(int pairId) {
        return getPair(pairId).lastOutcomeSequence;
    }

    /** Returns a pair's outcomes from the first, up to one that no node has sent. */
    List<OutcomeDecoder> listOutcomes(int pairId) {
        return LongStream.iterate(1, sequence -> sequence + 1)
                .mapToObj(getPair(pairId).outcomes::get)
                .takeWhile(Objects::nonNull)
                .map(bytes -> new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0))
                .toList();
    }

    /** Returns the highest outcome sequence that any node has sent of those that a session's client receives. */
    long getChainEnd(int pairId, int sessionId) {
        return getPair(pairId).chainEndsBySessionId.get(sessionId);
    }

    /** Returns the host that has published outcomes in the highest epoch. Some host must have. */
    String getOwnerHost(int pairId) {
        PairRecord pair = getPair(pairId);
        return Objects.requireNonNull(pair.ownersByEpoch.get(pair.highestPublishedEpoch))
                .getHost()
                .getName();
    }

    /** Returns, by pairId, the highest entry that any partition has reported as applied. */
    Map<Integer, Long> copyAppliedSequences() {
        Map<Integer, Long> sequences = new HashMap<>();
        pairs.forEach((pairId, pair) -> sequences.put(pairId, pair.highestAppliedSequence));
        return sequences;
    }

    @Override
    public void onFrame(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        traceHash = Fingerprints.hashBytes(
                Fingerprints.hashLong(traceHash, world.getMonotonicNanos()), buffer, offset, length);
        if (entriesLost) {
            return;
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case LossEvidenceDecoder.TEMPLATE_ID ->
                throw new Violation("false report of a lost entry: "
                        + Messages.wrapMessage(new LossEvidenceDecoder(), buffer, offset));
            case JournalAppendDecoder.TEMPLATE_ID -> checkAppend(sender, buffer, offset, length);
            case OutcomeBatchDecoder.TEMPLATE_ID -> checkOutcomeBatch(sender, receiver, buffer, offset, length);
            case OutcomeRowsDecoder.TEMPLATE_ID ->
                outcomeRows.readFrame(buffer, offset, length, new RowCheck(sender, receiver));
            case ExecutionReportDecoder.TEMPLATE_ID -> {
                Messages.wrapMessage(report, buffer, offset);
                checkOutcome(sender, report.pairId(), report.outcome());
            }
            case StreamOutcomesDecoder.TEMPLATE_ID -> {
                int pairId = Messages.wrapMessage(stream, buffer, offset).pairId();
                for (StreamOutcomesDecoder.OutcomesDecoder element : stream.outcomes()) {
                    checkOutcome(sender, pairId, element.outcome());
                }
            }
            case PartitionLoadDecoder.TEMPLATE_ID -> checkLoadReport(sender, buffer, offset);
            case MigrationDiscardDecoder.TEMPLATE_ID ->
                throw new Violation(
                        "state hashes differ: source=" + sender.getHost().getName() + ", target="
                                + receiver.getHost().getName());
            default -> {}
        }
    }

    private void checkAppend(SimulatedProcess sender, DirectBuffer buffer, int offset, int length) {
        int pairId = Messages.wrapMessage(append, buffer, offset).pairId();
        long epoch = append.epoch();
        checkOwner(sender, pairId, epoch);
        Long2LongHashMap sealSequences = getPair(pairId).sealSequencesByEpoch;
        long sequence = append.previousSequence();
        int entryCount = entryCodec.decodeFramePayload(buffer, offset, length);
        for (int index = 0; index < entryCount * Records.ENTRY_LENGTH; index += Records.ENTRY_LENGTH) {
            durability.recordAppend(pairId, ++sequence, entryCodec.getEntries(), index);
            if (sequence > sealSequences.get(epoch)) {
                throw new Violation(
                        "append after the seal: " + describeEpoch(pairId, epoch) + ", sequence=" + sequence);
            }
            if (epochEntry.wrap(entryCodec.getEntries(), index).entryType() == EntryType.SEAL
                    && epochEntry.epoch() == Epochs.getNextHandoffEpoch(epoch)) {
                sealSequences.put(epoch, sequence);
            }
        }
    }

    private void checkOutcomeBatch(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        int pairId = Messages.wrapMessage(batch, buffer, offset).pairId();
        boolean sentByOwner = sender.getHost().getName().startsWith(Role.PARTITION.getLabel());
        if (sentByOwner) {
            PairRecord pair = getPair(pairId);
            pair.highestPublishedEpoch = Math.max(pair.highestPublishedEpoch, batch.epoch());
            checkOwner(sender, pairId, batch.epoch());
            answeredSubscriptions.add(new SubscriptionKey(sender, receiver, pairId, batch.subscriptionId()));
        }
        int outcomeCount = batchPayload.decodeFrame(buffer, offset, length);
        for (int index = 0; index < outcomeCount; index++) {
            batchOutcome.wrap(batchPayload.getOutcomes(), index * Records.OUTCOME_LENGTH);
            if (sentByOwner) {
                completeShortAck(pairId, batchOutcome);
            }
            checkOutcome(sender, pairId, batchOutcome);
        }
    }

    private final class RowCheck implements OutcomeRowReader.Handler {
        private final SimulatedProcess sender;
        private final SimulatedProcess receiver;

        RowCheck(SimulatedProcess sender, SimulatedProcess receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        @Override
        public void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset) {
            checkEpochIsNamed(row);
            for (int index = 0; index < row.outcomeCount(); index++) {
                batchOutcome.wrap(outcomes, offset + index * Records.OUTCOME_LENGTH);
                completeShortAck(row.pairId(), batchOutcome);
                checkOutcome(sender, row.pairId(), batchOutcome);
            }
        }

        @Override
        public void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
            checkEpochIsNamed(row);
        }

        private void checkEpochIsNamed(OutcomeRowDecoder row) {
            if (!answeredSubscriptions.contains(
                    new SubscriptionKey(sender, receiver, row.pairId(), row.subscriptionId()))) {
                throw new Violation("a row without an epoch: row=" + row + ", sender="
                        + sender.getHost().getName());
            }
        }
    }

    /** Restores the ack as its gateway does, so that it is compared with the whole copy that the feeds receive. */
    private void completeShortAck(int pairId, OutcomeDecoder outcome) {
        if (ShortAcks.isShortAck(outcome.buffer(), outcome.offset())) {
            DirectBuffer entry = durability.findEntry(pairId, outcome.entrySequence(), outcome.timestampNanos());
            if (entry != null) {
                ShortAcks.completeAck(new UnsafeBuffer(outcome.buffer()), outcome.offset(), entry);
            }
        }
    }

    /** A takeover requires every entry that a partition has reported as applied, even if no outcome was sent. */
    private void checkLoadReport(SimulatedProcess sender, DirectBuffer buffer, int offset) {
        for (PartitionLoadDecoder.PairsDecoder row :
                Messages.wrapMessage(load, buffer, offset).pairs()) {
            PairRecord pair = getPair(row.pairId());
            if (row.appliedSequence() > pair.highestAppliedSequence) {
                pair.highestAppliedSequence = row.appliedSequence();
                int copyCount = durability.countMaxDurableCopies(row.pairId(), row.appliedSequence());
                if (copyCount < QUORUM_SIZE) {
                    throw new Violation("entry applied before it was durable: pairId=" + row.pairId()
                            + ", entrySequence=" + row.appliedSequence() + ", durableCopyCount=" + copyCount
                            + ", sender=" + sender.getHost().getName());
                }
            }
        }
    }

    private void checkOwner(SimulatedProcess sender, int pairId, long epoch) {
        SimulatedProcess owner = getPair(pairId).ownersByEpoch.putIfAbsent(epoch, sender);
        if (owner != null && owner != sender) {
            throw new Violation("two owners in one epoch: " + describeEpoch(pairId, epoch) + ", firstHost="
                    + owner.getHost().getName() + ", secondHost="
                    + sender.getHost().getName());
        }
    }

    private void checkOutcome(SimulatedProcess sender, int pairId, OutcomeDecoder outcome) {
        PairRecord pair = getPair(pairId);
        outcome.buffer().getBytes(outcome.offset(), outcomeBytes);
        byte[] earlier = pair.outcomes.get(outcome.sequence());
        if (earlier != null) {
            if (!Arrays.equals(earlier, outcomeBytes)) {
                throw new Violation("outcome changed: pairId=" + pairId + ", sender="
                        + sender.getHost().getName() + "\n  earlier: "
                        + new OutcomeDecoder().wrap(new UnsafeBuffer(earlier), 0) + "\n  now:     " + outcome);
            }
            return;
        }
        int copyCount = durability.countDurableCopies(pairId, outcome.entrySequence(), outcome.timestampNanos());
        if (copyCount < QUORUM_SIZE) {
            throw new Violation("outcome sent before its entry was durable: pairId=" + pairId + ", entrySequence="
                    + outcome.entrySequence() + ", durableCopyCount=" + copyCount + ", sender="
                    + sender.getHost().getName());
        }
        outcomeCheck.accept(outcome, pairId);
        pair.outcomes.put(outcome.sequence(), outcomeBytes.clone());
        pair.lastOutcomeSequence = Math.max(pair.lastOutcomeSequence, outcome.sequence());
        if (outcome.outcomeType() != OutcomeType.CONTROL
                && outcome.outcomeType() != OutcomeType.SESSION_SUPERSEDED
                && outcome.outcomeType() != OutcomeType.USED_PAIRS) {
            pair.chainEndsBySessionId.put(
                    outcome.sessionId(), Math.max(getChainEnd(pairId, outcome.sessionId()), outcome.sequence()));
        }
    }

    private PairRecord getPair(int pairId) {
        return pairs.computeIfAbsent(pairId, key -> new PairRecord());
    }

    private static String describeEpoch(int pairId, long epoch) {
        return "pairId=" + pairId + ", epoch=" + Epochs.formatEpoch(epoch);
    }
}
