package io.beacon.gateway;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.protocol.codec.GatewayTrafficEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** Adds up the shards' GatewayTraffic reports, so that a coordinator reads one row for each gateway and pair. */
final class TrafficAggregator {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Int2ObjectHashMap<PairTraffic> trafficByPairId = new Int2ObjectHashMap<>();
    private final IntHashSet reportedPairIds = new IntHashSet();
    private final MessageBuffer message = new MessageBuffer();
    private int reportCount;

    /** Returns the number of reports since the last broadcast. */
    int addReport(DirectBuffer buffer, int offset) {
        for (GatewayTrafficDecoder.PairsDecoder row : Messages.wrapMessage(new GatewayTrafficDecoder(), buffer, offset)
                .pairs()) {
            reportedPairIds.add(row.pairId());
            trafficByPairId
                    .computeIfAbsent(row.pairId(), pairId -> new PairTraffic())
                    .addRow(row);
        }
        return ++reportCount;
    }

    /** writeLoad sets the message's fields. With sendsEmptyReport, one shard's report suffices even if no pair had traffic. */
    void broadcastReport(
            CoordinatorClient coordinators, boolean sendsEmptyReport, UnaryOperator<GatewayTrafficEncoder> writeLoad) {
        boolean due = !reportedPairIds.isEmpty() || (sendsEmptyReport && reportCount > 0);
        reportCount = 0;
        if (!due) {
            return;
        }
        GatewayTrafficEncoder.PairsEncoder rows = writeLoad
                .apply(message.beginMessage(new GatewayTrafficEncoder()))
                .pairsCount(reportedPairIds.size());
        reportedPairIds.forEachInt(
                pairId -> trafficByPairId.get(pairId).drainToRow(rows.next().pairId(pairId)));
        reportedPairIds.clear();
        coordinators.broadcast(message.getBuffer(), message.getLength());
    }
}
