package io.beacon.partition.context;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.PartitionReachabilityEncoder;
import java.util.List;

/**
 * Tells the coordinators whether this partition reaches the gateways and each journal group. A coordinator that hears
 * neither of those then still knows whether the partition could serve a pair.
 */
final class ReachabilityReporter {
    private static final int INTERVAL_TICK_COUNT = 2;

    /** Each gateway pings once per heartbeat interval. */
    private static final long GATEWAY_TIMEOUT_NANOS = CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS * 3 / 2;

    private static final long JOURNAL_TIMEOUT_NANOS = 6 * PartitionContext.TICK_NANOS;

    private final PartitionReachabilityEncoder report = new PartitionReachabilityEncoder();

    /** Counts ticks instead of time, so that a pause of this process is not taken for a network cut. */
    private long tickCount;

    private long lastGatewayPingTick;

    void recordGatewayPing() {
        lastGatewayPingTick = tickCount;
    }

    void onTick(PartitionContext context, List<JournalProbe> journalProbes) {
        if (++tickCount % INTERVAL_TICK_COUNT != 0) {
            return;
        }
        long gatewaySilenceNanos = (tickCount - lastGatewayPingTick) * PartitionContext.TICK_NANOS;
        PartitionReachabilityEncoder.JournalGroupsEncoder rows = context.beginMessage(report)
                .gatewayReachable(encodeBoolean(gatewaySilenceNanos < GATEWAY_TIMEOUT_NANOS))
                .journalGroupsCount(journalProbes.size());
        for (JournalProbe probe : journalProbes) {
            rows.next().quorumReachable(encodeBoolean(probe.getSilenceNanos() < JOURNAL_TIMEOUT_NANOS));
        }
        context.broadcastToCoordinators();
    }

    private static BooleanType encodeBoolean(boolean value) {
        return value ? BooleanType.TRUE : BooleanType.FALSE;
    }
}
