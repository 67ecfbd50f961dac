package io.beacon.simulation;

import io.beacon.cluster.Role;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * Bounds the simulated time at which an owner received each entry: after the entry's first delivery to that host, and before its
 * first append. A timestamp only identifies an entry here.
 */
final class EntryTimes {
    /** price tells the two fences of a login apart. */
    private record DeliveryKey(
            String host, int pairId, int sessionId, long requestSequence, EntryType type, long price) {}

    private record EntryKey(int pairId, long sequence, long timestampNanos) {}

    private record EpochKey(int pairId, long epoch) {}

    private record ClockStep(String host, long nanos, long skewNanos) {}

    private final SimulatedCluster cluster;
    private final DurabilityOracle durability;
    private final EntryCodec codec = new EntryCodec();
    private final CommandRowReader commandRows = new CommandRowReader();
    private final Map<DeliveryKey, Long> deliveryTimesNanos = new HashMap<>();
    private final Map<EntryKey, Long> appendTimesNanos = new HashMap<>();
    private final Map<EpochKey, Long> lastOfferTimesNanos = new HashMap<>();
    private final List<ClockStep> clockSteps = new ArrayList<>();

    EntryTimes(SimulatedCluster cluster, DurabilityOracle durability) {
        this.cluster = cluster;
        this.durability = durability;
    }

    void observeNetwork() {
        cluster.world.getNetwork().addSendObserver(this::onSend);
        cluster.world.getNetwork().addDeliveryObserver(this::onDelivery);
    }

    /** Every step of a partition's clock must use this method. */
    void stepClock(String host, long skewNanos) {
        cluster.world.getHost(host).setClockSkewNanos(skewNanos);
        clockSteps.add(new ClockStep(host, cluster.world.getMonotonicNanos(), skewNanos));
    }

    /** outcomes are a pair's, from the first. The result omits EPOCH_START. */
    List<TimedOutcome> addTimes(int pairId, List<OutcomeDecoder> outcomes) {
        Deque<TimedOutcome> timed = new ArrayDeque<>();
        Deque<EpochEntryDecoder> newEpochs = new ArrayDeque<>();
        String host = "";
        String previousHost = "";
        for (OutcomeDecoder outcome : outcomes) {
            if (outcome.outcomeType() == OutcomeType.CONTROL && outcome.entryType() == EntryType.EPOCH_START) {
                newEpochs.add(new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset()));
                host = cluster.getMember(Role.PARTITION, newEpochs.getLast().partitionId())
                        .host();
                continue;
            }
            TimedOutcome previous = timed.isEmpty() ? new TimedOutcome(outcome, 0, 0, 0, 0) : timed.getLast();
            long latestNanos = Objects.requireNonNull(
                    appendTimesNanos.get(new EntryKey(pairId, outcome.entrySequence(), outcome.timestampNanos())));
            long gainNanos = 0;
            long lossNanos = 0;
            // The table in "Accuracy of deadlines" of docs/binary-protocol.md, with the offer in place of the last
            // probe.
            if (!newEpochs.isEmpty() && !timed.isEmpty()) {
                LongSummaryStatistics oldSkews = summarizeSkews(previousHost, latestNanos);
                LongSummaryStatistics newSkews = summarizeSkews(host, latestNanos);
                gainNanos = newSkews.getMax() - oldSkews.getMin();
                lossNanos = Math.min(oldSkews.getMax() - newSkews.getMin(), latestNanos - previous.earliestNanos());
                long epoch = newEpochs.getLast().epoch();
                if (newEpochs.size() == 1 && Epochs.getHandoffCount(epoch) > 0) {
                    long offerNanos = Objects.requireNonNull(lastOfferTimesNanos.get(new EpochKey(pairId, epoch)));
                    gainNanos = Math.min(gainNanos, previous.latestNanos() - offerNanos);
                }
            }
            newEpochs.clear();
            previousHost = host;
            DirectBuffer entry = Objects.requireNonNull(
                    durability.findEntry(pairId, outcome.entrySequence(), outcome.timestampNanos()));
            long deliveryNanos = deliveryTimesNanos.getOrDefault(createDeliveryKey(host, pairId, entry, 0), 0L);
            timed.add(new TimedOutcome(
                    outcome,
                    Math.max(previous.earliestNanos(), deliveryNanos),
                    latestNanos,
                    previous.maxGainNanos() + gainNanos,
                    previous.maxLossNanos() + lossNanos));
        }
        return List.copyOf(timed);
    }

    /** Covers each skew that host had until endNanos, because an owner's entries may lack its latest steps. */
    private LongSummaryStatistics summarizeSkews(String host, long endNanos) {
        LongSummaryStatistics skews = clockSteps.stream()
                .filter(step -> step.host().equals(host) && step.nanos() <= endNanos)
                .mapToLong(ClockStep::skewNanos)
                .summaryStatistics();
        skews.accept(0);
        return skews;
    }

    private void onSend(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        long nowNanos = cluster.world.getMonotonicNanos();
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == JournalAppendDecoder.TEMPLATE_ID) {
            JournalAppendDecoder append = Messages.wrapMessage(new JournalAppendDecoder(), buffer, offset);
            EntryDecoder entry = new EntryDecoder();
            int entryCount = codec.decodeFramePayload(buffer, offset, length);
            for (int index = 0; index < entryCount; index++) {
                entry.wrap(codec.getEntries(), index * Records.ENTRY_LENGTH);
                appendTimesNanos.putIfAbsent(
                        new EntryKey(append.pairId(), append.previousSequence() + index + 1, entry.timestampNanos()),
                        nowNanos);
            }
        } else if (templateId == MigrationOfferDecoder.TEMPLATE_ID) {
            MigrationOfferDecoder offer = Messages.wrapMessage(new MigrationOfferDecoder(), buffer, offset);
            lastOfferTimesNanos.put(new EpochKey(offer.pairId(), Epochs.getNextHandoffEpoch(offer.epoch())), nowNanos);
        }
    }

    private void onDelivery(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        if (CommandRowReader.hasCommands(Messages.getTemplateId(buffer, offset))) {
            commandRows.readFrame(buffer, offset, length, row -> {
                for (int index = 0; index < row.recordCount; index++) {
                    int entryOffset = row.recordOffset + index * Records.ENTRY_LENGTH;
                    deliveryTimesNanos.putIfAbsent(
                            createDeliveryKey(receiver.getHost().getName(), row.pairId, row.records, entryOffset),
                            cluster.world.getMonotonicNanos());
                }
            });
        }
    }

    private static DeliveryKey createDeliveryKey(String host, int pairId, DirectBuffer buffer, int offset) {
        EntryDecoder entry = new EntryDecoder().wrap(buffer, offset);
        return new DeliveryKey(
                host, pairId, entry.sessionId(), entry.requestSequence(), entry.entryType(), entry.price());
    }
}
