package io.beacon.gateway;

import static io.beacon.runtime.metrics.LatencyBuckets.BUCKETS_PER_DOUBLING;
import static io.beacon.runtime.metrics.LatencyBuckets.BUCKET_COUNT;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.GatewayTrafficEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.metrics.LatencyBuckets;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import java.util.List;
import java.util.stream.IntStream;

/** Measures what a shard's clients receive, and reports it to the coordinators and as metrics. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array in memory.
final class TrafficReporter {

    private static final Metric ACK_LATENCY = Metric.createHistogram(
            "gateway_ack_latency_seconds", "Time from the arrival of a command until its ack is sent.");
    private static final Metric REFUSALS =
            Metric.createCounter("gateway_refusals", "Commands that were refused and not sequenced.", "reason");

    /** The metric has one bucket for each doubling. */
    private static final double[] UPPER_BOUNDS_SECONDS = IntStream.rangeClosed(0, BUCKET_COUNT / BUCKETS_PER_DOUBLING)
            .mapToDouble(index -> LatencyBuckets.getUpperBoundNanos(index * BUCKETS_PER_DOUBLING) / 1e9)
            .toArray();

    private final RoundClock clock;
    private final MessageBuffer message = new MessageBuffer();
    private final GatewayTrafficEncoder encoder = new GatewayTrafficEncoder();
    private final ChannelSet activeChannels = new ChannelSet();
    private final long[] totalAckCounts = new long[UPPER_BOUNDS_SECONDS.length];
    private final long[] refusalCounts = new long[RefusalReason.values().length];
    private double totalLatencySeconds;

    TrafficReporter(RoundClock clock) {
        this.clock = clock;
    }

    /** Records a command whose ack or refusal has been passed to the transport, or whose session has ended. */
    void recordResult(Slot command) {
        if (command.state != Slot.State.REFUSED) {
            activeChannels.addChannel(command.getSessionPair().channel);
            command.getSessionPair().channel.traffic.recordAck(clock.getNanos() - command.arrivalNanos);
            return;
        }
        RefusalReason reason = command.refusalReason;
        refusalCounts[reason.ordinal()]++;
        if (command.sessionPair != null
                && (reason == RefusalReason.OVERLOADED || reason == RefusalReason.PAIR_UNAVAILABLE)) {
            activeChannels.addChannel(command.getSessionPair().channel);
            command.getSessionPair().channel.traffic.refusedCount++;
        }
    }

    /** Reports the channels with results since the last call, and those of outstandingChannels that wait for one. */
    MessageBuffer drainTraffic(List<PairChannel> outstandingChannels) {
        for (PairChannel channel : outstandingChannels) {
            if (channel.getWaitingNanos() > 0) {
                activeChannels.addChannel(channel);
            }
        }
        List<PairChannel> channels = activeChannels.getChannels();
        GatewayTrafficEncoder.PairsEncoder rows = message.beginMessage(encoder).pairsCount(channels.size());
        for (PairChannel channel : channels) {
            channel.traffic.waitingNanos = channel.getWaitingNanos();
            addToMetrics(channel.traffic);
            channel.traffic.drainToRow(rows.next().pairId(channel.getPairId()));
        }
        activeChannels.retainChannels(channel -> false);
        return message;
    }

    void collectMetrics(MetricSink sink) {
        sink.addHistogram(ACK_LATENCY, UPPER_BOUNDS_SECONDS, totalAckCounts.clone(), totalLatencySeconds);
        for (RefusalReason reason : RefusalReason.values()) {
            // NOT_SEQUENCED is an answer during a login, which does not pass recordResult.
            if (reason != RefusalReason.NULL_VAL && reason != RefusalReason.NOT_SEQUENCED) {
                sink.addValue(REFUSALS, (double) refusalCounts[reason.ordinal()], reason);
            }
        }
    }

    private void addToMetrics(PairTraffic traffic) {
        for (int index = 0; index < BUCKET_COUNT; index++) {
            totalAckCounts[(index + BUCKETS_PER_DOUBLING - 1) / BUCKETS_PER_DOUBLING] += traffic.ackCounts[index];
        }
        totalLatencySeconds += traffic.latencySumNanos / 1e9;
    }
}
