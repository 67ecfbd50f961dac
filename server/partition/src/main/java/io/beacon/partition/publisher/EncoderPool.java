package io.beacon.partition.publisher;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import java.util.ArrayDeque;

/** Empty encoders for one thread: with short acks for gateways, and with whole acks for NO_GATEWAY_ID, which is a feed. */
final class EncoderPool {
    private static final int MAX_POOLED_ENCODER_COUNT = 256;

    private final ArrayDeque<OutcomeCodec.Encoder> gatewayEncoders = new ArrayDeque<>();
    private final ArrayDeque<OutcomeCodec.Encoder> feedEncoders = new ArrayDeque<>();

    OutcomeCodec.Encoder acquireEncoder(int gatewayId) {
        if (gatewayId == Records.NO_GATEWAY_ID) {
            return feedEncoders.isEmpty() ? new OutcomeCodec.Encoder() : feedEncoders.pop();
        }
        return gatewayEncoders.isEmpty() ? OutcomeCodec.Encoder.createWithShortAcks() : gatewayEncoders.pop();
    }

    void releaseEncoder(int gatewayId, OutcomeCodec.Encoder encoder) {
        ArrayDeque<OutcomeCodec.Encoder> pool = gatewayId == Records.NO_GATEWAY_ID ? feedEncoders : gatewayEncoders;
        if (pool.size() < MAX_POOLED_ENCODER_COUNT) {
            encoder.reset();
            pool.push(encoder);
        }
    }
}
