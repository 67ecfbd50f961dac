package io.beacon.gateway;

import io.beacon.cluster.PairSubscription;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import org.agrona.DirectBuffer;

/**
 * Reads this gateway's outcomes from a feed until the subscription's cursor reaches what the owner retains. Trading
 * must not depend on a feed, so the owner regenerates them while none answers.
 */
final class GapRecovery implements FeedLinks.Reader {
    private final PairSubscription subscription;
    private final int gatewayId;
    private final FeedLinks.Read read;

    GapRecovery(FeedLinks feedLinks, PairSubscription subscription, int gatewayId) {
        this.subscription = subscription;
        this.gatewayId = gatewayId;
        read = feedLinks.openRead(subscription.getPairId(), this);
        read.sendRequest();
    }

    void close() {
        read.close();
    }

    @Override
    public void encodeRequest(MessageBuffer message, int requestId) {
        message.beginMessage(new ReadGatewayOutcomesEncoder())
                .pairId(subscription.getPairId())
                .requestId(requestId)
                .gatewayId(gatewayId)
                .cursor(subscription.getCursor());
    }

    @Override
    public void onFeedsUnavailable() {
        if (subscription.isRecovering()) {
            subscription.requestRegeneration();
        } else {
            close();
        }
    }

    @Override
    public void onBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        long previousCursor = subscription.getCursor();
        subscription.applyRecoveredBatch(batch, buffer, offset, length);
        if (!subscription.isRecovering()) {
            close();
        } else if (subscription.getCursor() > previousCursor) {
            read.recordProgress();
            read.sendRequest();
        }
    }
}
