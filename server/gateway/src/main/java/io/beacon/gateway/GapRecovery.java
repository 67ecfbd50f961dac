package io.beacon.gateway;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.routing.PairSubscription;
import io.beacon.runtime.network.TransportTimeouts;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads this gateway's outcomes from a feed until the subscription's cursor reaches what the owner retains. Trading
 * must not depend on a feed, so the owner regenerates them while none answers.
 */
final class GapRecovery implements FeedLinks.Reader {
    private final PairSubscription subscription;
    private final ShardResources resources;
    private FeedLinks.@Nullable Read read;

    /** The end of the current gap, or 0 if the owner has accepted a subscription since the last one. */
    private long firstRetainedSequence;

    private long gapLength;
    private long startNanos;
    private long endNanos;
    private boolean feedsUnavailable;

    GapRecovery(ShardResources resources, PairSubscription subscription) {
        this.resources = resources;
        this.subscription = subscription;
    }

    /** Returns false if closing the last gap has opened one of over half its length, and sessions have waited as long as for a silent link. */
    boolean tryReadGap(long newFirstRetainedSequence) {
        closeRead();
        long nowNanos = resources.clock().getNanos();
        long newGapLength = newFirstRetainedSequence - subscription.getCursor();
        if (firstRetainedSequence == 0) {
            startNanos = nowNanos;
            feedsUnavailable &= nowNanos - endNanos < TransportTimeouts.SILENCE_TIMEOUT_NANOS;
        } else if (subscription.getCursor() + 1 >= firstRetainedSequence
                && 2 * newGapLength > gapLength
                && nowNanos - startNanos >= TransportTimeouts.SILENCE_TIMEOUT_NANOS) {
            return false;
        }
        firstRetainedSequence = newFirstRetainedSequence;
        gapLength = newGapLength;
        if (feedsUnavailable) {
            subscription.requestRegeneration(); // The gap would grow again during the feeds' timeouts.
        }
        read = resources.feedLinks().openRead(subscription.getPairId(), this);
        read.sendRequest();
        return true;
    }

    void endRecovery() {
        if (firstRetainedSequence != 0) {
            firstRetainedSequence = 0;
            endNanos = resources.clock().getNanos();
            closeRead();
        }
    }

    @Override
    public void encodeRequest(MessageBuffer message, int requestId) {
        message.beginMessage(new ReadGatewayOutcomesEncoder())
                .pairId(subscription.getPairId())
                .requestId(requestId)
                .gatewayId(resources.gatewayId())
                .cursor(subscription.getCursor());
    }

    @Override
    public void onFeedsUnavailable() {
        if (subscription.isRecovering()) {
            feedsUnavailable = true;
            subscription.requestRegeneration();
        } else {
            closeRead();
        }
    }

    @Override
    public void onBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        long previousCursor = subscription.getCursor();
        subscription.applyRecoveredBatch(batch, buffer, offset, length);
        feedsUnavailable &= subscription.getCursor() == previousCursor;
        if (!subscription.isRecovering()) {
            closeRead();
        } else if (read != null && subscription.getCursor() > previousCursor) {
            read.recordProgress();
            read.sendRequest();
        }
    }

    private void closeRead() {
        if (read != null) {
            read.close();
            read = null;
        }
    }
}
