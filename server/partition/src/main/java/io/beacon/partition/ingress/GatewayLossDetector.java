package io.beacon.partition.ingress;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.publisher.Publisher;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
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

    private final PairReplica replica;
    private final RecordQueue entries;
    private final RouteAnnouncer routes;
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
            RouteAnnouncer routes,
            Publisher publisher,
            Sequencer sequencer,
            Int2IntHashMap disconnectedTickCounts) {
        this.replica = replica;
        this.routes = routes;
        entries = replica.getEntries();
        this.publisher = publisher;
        this.sequencer = sequencer;
        this.disconnectedTickCounts = disconnectedTickCounts;
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.getSettings().gatewayLossMillis());
    }

    /** Also runs before the epoch is active and after its seal. Drops the counts of gateways without such sessions. */
    void countDisconnectedTick() {
        Int2IntHashMap emptyCounts = previousTickCounts;
        previousTickCounts = disconnectedTickCounts;
        disconnectedTickCounts = emptyCounts;
        replica.forEachCancelOnDisconnectGateway(connectionCheck);
        previousTickCounts.clear();
    }

    void checkGateways() {
        if (replica.getAppliedSequence() >= lastLossSequence) {
            replica.forEachCancelOnDisconnectGateway(gatewayCheck);
        }
    }

    Int2IntHashMap getDisconnectedTickCounts() {
        return disconnectedTickCounts;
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
        replica.forEachCancelOnDisconnectGateway(pendingGatewayIds::add);
        if (pendingGatewayIds.contains(gatewayId) || hasUnappliedEntry(gatewayId)) {
            reusedGatewayIds.add(gatewayId);
            return false;
        }
        reusedGatewayIds.remove(gatewayId);
        return true;
    }

    private boolean hasUnappliedEntry(int gatewayId) {
        EntryDecoder entry = new EntryDecoder();
        for (long sequence = replica.getAppliedSequence() + 1; sequence < entries.getNextSequence(); sequence++) {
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
                && (!routes.isGatewayConnected(gatewayId) || reusedGatewayIds.contains(gatewayId))) {
            disconnectedTickCounts.put(gatewayId, previousTickCounts.get(gatewayId) + 1);
        }
    }

    private void checkGateway(int gatewayId) {
        int tickCount = unsubscribedTickCounts.remove(gatewayId) + 1;
        if (publisher.isSubscribed(gatewayId)) {
            return;
        }
        long absentNanos = Math.max(
                tickCount * PartitionContext.TICK_NANOS - TransportTimeouts.SILENCE_TIMEOUT_NANOS,
                disconnectedTickCounts.get(gatewayId) * PartitionContext.TICK_NANOS);
        if (absentNanos >= timeoutNanos && sequencer.hasCapacity()) {
            LOG.warn(
                    "gateway lost, so cancel-on-disconnect applies: pairId={}, gatewayId={}, disconnectedMillis={}, unsubscribedMillis={}",
                    replica.getPairId(),
                    gatewayId,
                    TimeUnit.NANOSECONDS.toMillis(disconnectedTickCounts.get(gatewayId) * PartitionContext.TICK_NANOS),
                    TimeUnit.NANOSECONDS.toMillis(tickCount * PartitionContext.TICK_NANOS));
            // The disconnected count stays until the entry is applied, because a seal drops unsequenced entries.
            lastLossSequence = entries.getNextSequence();
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeGatewayLost(gatewayId), 0, 1);
        } else {
            unsubscribedTickCounts.put(gatewayId, tickCount);
        }
    }
}
