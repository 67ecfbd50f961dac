package io.beacon.partition;

import io.beacon.matching.PairState;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;

/** Journals GATEWAY_LOST for a gateway that has cancel-on-disconnect sessions on a pair and stays unsubscribed. */
final class GatewayLossDetector {
    private static final long PRESENT = -1;

    private final PartitionContext context;
    private final PairState state;
    private final Publisher publisher;
    private final Sequencer sequencer;
    private final IntConsumer gatewayCheck = this::checkGateway;
    /** Counts ticks instead of time, so that a pause of this process is not taken for the gateway's absence. */
    private final Long2LongHashMap absentTickCounts = new Long2LongHashMap(PRESENT);

    GatewayLossDetector(PartitionContext context, PairState state, Publisher publisher, Sequencer sequencer) {
        this.context = context;
        this.state = state;
        this.publisher = publisher;
        this.sequencer = sequencer;
    }

    void checkGateways() {
        state.forEachCancelOnDisconnectGateway(gatewayCheck);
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
