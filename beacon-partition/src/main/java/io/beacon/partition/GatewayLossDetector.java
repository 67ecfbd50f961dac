package io.beacon.partition;

import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;

/** Journals GATEWAY_LOST for a gateway that has cancel-on-disconnect sessions on a pair and stays unsubscribed. */
final class GatewayLossDetector {
    private static final long PRESENT = -1;

    private final PartitionContext context;
    private final PairState state;
    private final RecordQueue entries;
    private final Publisher publisher;
    private final Sequencer sequencer;
    private final IntConsumer gatewayCheck = this::checkGateway;
    /** Counts ticks instead of time, so that a pause of this process is not taken for the gateway's absence. */
    private final Long2LongHashMap absentTickCounts = new Long2LongHashMap(PRESENT);

    GatewayLossDetector(PartitionContext context, PairReplica replica, Publisher publisher, Sequencer sequencer) {
        this.context = context;
        state = replica.state;
        entries = replica.entries;
        this.publisher = publisher;
        this.sequencer = sequencer;
    }

    void checkGateways() {
        state.forEachCancelOnDisconnectGateway(gatewayCheck);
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
        publisher.rejectGatewaySubscriptions(gatewayId);
        IntHashSet pendingGatewayIds = new IntHashSet();
        state.forEachCancelOnDisconnectGateway(pendingGatewayIds::add);
        return !pendingGatewayIds.contains(gatewayId) && !hasUnappliedEntry(gatewayId);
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

    private void checkGateway(int gatewayId) {
        long tickCount = Math.max(absentTickCounts.remove(gatewayId), 0) + 1;
        if (publisher.isSubscribed(gatewayId)) {
            return;
        }
        if (tickCount * PartitionNode.TICK_NANOS
                < TimeUnit.MILLISECONDS.toNanos(context.settings.gatewayLossMillis())) {
            absentTickCounts.put(gatewayId, tickCount);
        } else if (sequencer.hasCapacity()) {
            sequencer.enqueueEntries(context.controlEntries.encodeGatewayLost(gatewayId), 0, 1);
        }
    }
}
