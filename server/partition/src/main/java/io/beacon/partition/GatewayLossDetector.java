package io.beacon.partition;

import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.HandoffDecoder;
import io.beacon.protocol.codec.HandoffEncoder;
import io.beacon.runtime.TransportTimeouts;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals GATEWAY_LOST for a gateway that has cancel-on-disconnect sessions on a pair, and for gatewayLossMillis has
 * had no connection to the pair's owner. That time continues in the next epoch. A connected gateway without a
 * subscription first gets the transport's silence timeout, so a stall costs it no more across a cutover than at any other
 * time. Both times are counted in ticks, so that a pause of this process is not taken for the gateway's absence.
 */
final class GatewayLossDetector {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLossDetector.class);

    private final PartitionContext context;
    private final PairState state;
    private final RecordQueue entries;
    private final Publisher publisher;
    private final Sequencer sequencer;
    private final long timeoutNanos;
    private final IntConsumer connectionCheck = this::checkConnection;
    private final IntConsumer gatewayCheck = this::checkGateway;
    private final Int2IntHashMap unsubscribedTickCounts = new Int2IntHashMap(0);
    /** The identifiers whose connection belongs to a restarted shard that {@link #admitSubscription} has refused. */
    private final IntHashSet reusedGatewayIds = new IntHashSet();

    private Int2IntHashMap disconnectedTickCounts;
    private Int2IntHashMap previousTickCounts = new Int2IntHashMap(0);
    private long lastLossSequence;

    GatewayLossDetector(
            PartitionContext context,
            PairReplica replica,
            Publisher publisher,
            Sequencer sequencer,
            Int2IntHashMap disconnectedTickCounts) {
        this.context = context;
        state = replica.state;
        entries = replica.entries;
        this.publisher = publisher;
        this.sequencer = sequencer;
        this.disconnectedTickCounts = disconnectedTickCounts;
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.settings.gatewayLossMillis());
    }

    /** Also runs before the epoch is active and after its seal. Drops the counts of gateways without such sessions. */
    void countDisconnectedTick() {
        Int2IntHashMap emptyCounts = previousTickCounts;
        previousTickCounts = disconnectedTickCounts;
        disconnectedTickCounts = emptyCounts;
        state.forEachCancelOnDisconnectGateway(connectionCheck);
        previousTickCounts.clear();
    }

    void checkGateways() {
        if (state.getAppliedSequence() >= lastLossSequence) {
            state.forEachCancelOnDisconnectGateway(gatewayCheck);
        }
    }

    Int2IntHashMap getDisconnectedTickCounts() {
        return disconnectedTickCounts;
    }

    void encodeDisconnectedTickCounts(HandoffEncoder handoff) {
        HandoffEncoder.DisconnectedGatewaysEncoder group =
                handoff.disconnectedGatewaysCount(disconnectedTickCounts.size());
        disconnectedTickCounts.forEachInt(
                (gatewayId, tickCount) -> group.next().gatewayId(gatewayId).tickCount(tickCount));
    }

    static Int2IntHashMap decodeDisconnectedTickCounts(HandoffDecoder handoff) {
        Int2IntHashMap tickCounts = new Int2IntHashMap(0);
        for (HandoffDecoder.DisconnectedGatewaysDecoder gateway : handoff.disconnectedGateways()) {
            tickCounts.put(gateway.gatewayId(), gateway.tickCount());
        }
        return tickCounts;
    }

    /**
     * A restarted shard may have drawn its predecessor's identifier, and its subscription would hide the predecessor's
     * loss. A shard that subscribes without a cursor has sent no command yet, so whatever has its identifier is the
     * predecessor's. It is admitted once that has been applied and cancelled.
     */
    boolean admitSubscription(int gatewayId, long cursor) {
        if (gatewayId == Records.NO_GATEWAY_ID || cursor != Records.NEWEST_CURSOR) {
            return true;
        }
        publisher.rejectGatewaySubscription(gatewayId);
        IntHashSet pendingGatewayIds = new IntHashSet();
        state.forEachCancelOnDisconnectGateway(pendingGatewayIds::add);
        if (pendingGatewayIds.contains(gatewayId) || hasUnappliedEntry(gatewayId)) {
            reusedGatewayIds.add(gatewayId);
            return false;
        }
        reusedGatewayIds.remove(gatewayId);
        return true;
    }

    private boolean hasUnappliedEntry(int gatewayId) {
        EntryDecoder entry = new EntryDecoder();
        for (long sequence = state.getAppliedSequence() + 1; sequence < entries.getNextSequence(); sequence++) {
            if (entry.wrap(entries.getBuffer(sequence), entries.getOffset(sequence))
                            .gatewayId()
                    == gatewayId) {
                return true;
            }
        }
        return false;
    }

    private void checkConnection(int gatewayId) {
        if (!publisher.isSubscribed(gatewayId)
                && (!context.routes.isGatewayConnected(gatewayId) || reusedGatewayIds.contains(gatewayId))) {
            disconnectedTickCounts.put(gatewayId, previousTickCounts.get(gatewayId) + 1);
        }
    }

    private void checkGateway(int gatewayId) {
        int tickCount = unsubscribedTickCounts.remove(gatewayId) + 1;
        if (publisher.isSubscribed(gatewayId)) {
            return;
        }
        long absentNanos = Math.max(
                tickCount * PartitionNode.TICK_NANOS - TransportTimeouts.SILENCE_TIMEOUT_NANOS,
                disconnectedTickCounts.get(gatewayId) * PartitionNode.TICK_NANOS);
        if (absentNanos >= timeoutNanos && sequencer.hasCapacity()) {
            LOG.warn(
                    "gateway lost, so cancel-on-disconnect applies: pairId={}, gatewayId={}, disconnectedMillis={}, unsubscribedMillis={}",
                    state.getPairId(),
                    gatewayId,
                    TimeUnit.NANOSECONDS.toMillis(disconnectedTickCounts.get(gatewayId) * PartitionNode.TICK_NANOS),
                    TimeUnit.NANOSECONDS.toMillis(tickCount * PartitionNode.TICK_NANOS));
            // The disconnected count stays until the entry is applied, because a seal drops unsequenced entries.
            lastLossSequence = entries.getNextSequence();
            sequencer.enqueueEntries(context.controlEntries.encodeGatewayLost(gatewayId), 0, 1);
        } else {
            unsubscribedTickCounts.put(gatewayId, tickCount);
        }
    }
}
