package io.beacon.partition.publisher;

import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.runtime.Connection;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a pair's outcomes to its subscribers in one epoch. Each subscriber has its own cursor in the retained outcomes,
 * so a slow one delays nobody; one that falls out of them is told to use the feed.
 */
public final class Publisher {
    private static final int GATEWAY_ID_OFFSET = OutcomeDecoder.gatewayIdEncodingOffset();
    private static final long MAX_QUEUED_BYTES = 2 << 20;
    private static final int MAX_SCAN_COUNT = 8192;
    /** A feed is off the ack path, so its outcomes wait for a full frame or for this time. */
    private static final long FEED_DELAY_NANOS = 2_000_000;
    /** Lengthens that delay on a machine that is short of cores. */
    private static final int FEED_DELAY_ROUND_COUNT = 6;

    private final PartitionContext context;
    private final PublisherResources resources;
    private final RecordQueue outcomes;
    private final int pairId;
    private final int maxFrameOutcomeCount;
    private final long epoch;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final List<Subscription> readyGateways = new ArrayList<>();
    private final Int2ObjectHashMap<Subscription> passGateways = new Int2ObjectHashMap<>();
    private final Runnable feedFlush = this::flushFeeds;
    private final OutcomeBatchEncoder batchEncoder = new OutcomeBatchEncoder();
    private final PairAdmission admission;
    private boolean feedFlushScheduled;
    /** Every gateway subscription has been answered and has scanned this far, or -1. */
    private long publishedSequence = -1;

    /** Creates a publisher of past outcomes, whose credits no gateway uses. */
    Publisher(PartitionContext context, PublisherResources resources, int pairId, RecordQueue outcomes, long epoch) {
        this(context, resources, pairId, outcomes, epoch, new PairAdmission(0, 0, 0));
    }

    public Publisher(
            PartitionContext context,
            PublisherResources resources,
            int pairId,
            RecordQueue outcomes,
            long epoch,
            PairAdmission admission) {
        this.admission = admission;
        this.context = context;
        this.resources = resources;
        this.epoch = epoch;
        maxFrameOutcomeCount = 1 << context.getSettings().queueChunkShift();
        this.outcomes = outcomes;
        this.pairId = pairId;
    }

    /**
     * Keeps only a gateway's newest subscription. A connection that the gateway has replaced may still deliver frames, and
     * a late copy of a login would supersede the session's next login.
     */
    public void addSubscription(Connection connection, int subscriptionId, int gatewayId, long cursor) {
        removeSubscription(connection);
        Subscription other = gatewayId == Records.NO_GATEWAY_ID ? null : findGatewaySubscription(gatewayId);
        if (other != null && other.subscriptionId > subscriptionId) {
            resources
                    .getRoutes()
                    .rejectSubscription(connection, pairId, subscriptionId, SubscriptionRejection.WRONG_EPOCH, 0);
            return;
        }
        if (other != null) {
            rejectSubscription(other, SubscriptionRejection.WRONG_EPOCH);
        }
        long startCursor = cursor == Records.NEWEST_CURSOR ? outcomes.getNextSequence() - 1 : cursor;
        Subscription subscription =
                new Subscription(connection, subscriptionId, gatewayId, startCursor, resources.getFrameEncoder(0));
        subscriptions.add(subscription);
        publishedSequence = -1;
        checkRetained(subscription);
    }

    public @Nullable Subscription findSubscription(Connection connection) {
        for (int index = 0; index < subscriptions.size(); index++) {
            if (subscriptions.get(index).connection == connection) {
                return subscriptions.get(index);
            }
        }
        return null;
    }

    public void removeSubscription(Connection connection) {
        subscriptions.remove(findSubscription(connection));
    }

    public void rejectSubscription(Subscription subscription, SubscriptionRejection reason) {
        subscriptions.remove(subscription);
        resources
                .getRoutes()
                .rejectSubscription(
                        subscription.connection,
                        pairId,
                        subscription.subscriptionId,
                        reason,
                        outcomes.getFirstSequence());
    }

    public void rejectAllSubscriptions() {
        while (!subscriptions.isEmpty()) {
            rejectSubscription(subscriptions.get(0), SubscriptionRejection.WRONG_EPOCH);
        }
    }

    public void rejectGatewaySubscription(int gatewayId) {
        Subscription subscription = findGatewaySubscription(gatewayId);
        if (subscription != null) {
            rejectSubscription(subscription, SubscriptionRejection.WRONG_EPOCH);
        }
    }

    /** Lets a feed tell an idle pair from an owner that it no longer hears. */
    public void sendFeedHeartbeats() {
        for (int index = 0; index < subscriptions.size(); index++) {
            Subscription subscription = subscriptions.get(index);
            if (subscription.gatewayId == Records.NO_GATEWAY_ID && canSend(subscription)) {
                sendBatch(subscription);
            }
        }
    }

    public boolean isSubscribed(int gatewayId) {
        return findGatewaySubscription(gatewayId) != null;
    }

    /** Sends every subscriber the current credits, also if it has no outcome. */
    public void requestBatches() {
        publishedSequence = -1;
        for (int index = 0; index < subscriptions.size(); index++) {
            subscriptions.get(index).answered = false;
        }
    }

    /** Returns the first outcome that some subscriber has not been sent. */
    public long getRequiredSequence() {
        long cursor = outcomes.getNextSequence() - 1;
        for (int index = 0; index < subscriptions.size(); index++) {
            cursor = Math.min(cursor, subscriptions.get(index).sentCursor);
        }
        return cursor + 1;
    }

    /**
     * Sends new outcomes. Returns true if more could be sent at once.
     *
     * @param flush also send a feed's incomplete batch, and the cursor of a gateway that had no outcome
     */
    public boolean publishOutcomes(boolean flush) {
        long newestSequence = outcomes.getNextSequence() - 1;
        if (publishedSequence == newestSequence && !flush) {
            return false;
        }
        publishedSequence = newestSequence;
        boolean hasMore = false;
        for (int index = subscriptions.size() - 1; index >= 0; index--) {
            Subscription subscription = subscriptions.get(index);
            if (!checkRetained(subscription)) {
                continue;
            }
            if (!canSend(subscription)) {
                publishedSequence = -1;
                continue;
            }
            long lastSequence = Math.min(newestSequence, subscription.scannedCursor + MAX_SCAN_COUNT);
            hasMore |= lastSequence < newestSequence;
            if (subscription.gatewayId == Records.NO_GATEWAY_ID) {
                publishToFeed(subscription, lastSequence, flush);
            } else {
                readyGateways.add(subscription);
            }
        }
        while (!readyGateways.isEmpty()) {
            publishToGateways(newestSequence, flush);
        }
        if (hasMore) {
            publishedSequence = -1;
        }
        return hasMore;
    }

    /** Sends the incomplete batches of feeds. */
    private void flushFeeds() {
        feedFlushScheduled = false;
        for (int index = 0; index < subscriptions.size(); index++) {
            Subscription subscription = subscriptions.get(index);
            long lastSequence = outcomes.getNextSequence() - 1;
            if (subscription.gatewayId == Records.NO_GATEWAY_ID
                    && subscription.answered
                    && subscription.sentCursor + 1 >= outcomes.getFirstSequence()
                    && lastSequence - subscription.sentCursor < maxFrameOutcomeCount
                    && canSend(subscription)) {
                publishToFeed(subscription, lastSequence, true);
            }
        }
    }

    private @Nullable Subscription findGatewaySubscription(int gatewayId) {
        for (int index = 0; index < subscriptions.size(); index++) {
            if (subscriptions.get(index).gatewayId == gatewayId) {
                return subscriptions.get(index);
            }
        }
        return null;
    }

    private boolean canSend(Subscription subscription) {
        long shareBytes = context.getBudget().sendQueueBytes()
                / Math.max(1, resources.getRoutes().getConsumerCount());
        return subscription.connection.getQueuedBytes() <= Math.min(MAX_QUEUED_BYTES, shareBytes);
    }

    private boolean checkRetained(Subscription subscription) {
        boolean retained = subscription.scannedCursor + 1 >= outcomes.getFirstSequence();
        if (!retained) {
            rejectSubscription(subscription, SubscriptionRejection.CURSOR_NOT_RETAINED);
        }
        return retained;
    }

    private void publishToFeed(Subscription subscription, long lastSequence, boolean flush) {
        if (!subscription.answered) {
            sendBatch(subscription);
        }
        if (!flush && lastSequence - subscription.sentCursor < maxFrameOutcomeCount) {
            if (!feedFlushScheduled) {
                feedFlushScheduled = true;
                resources.scheduleFeedFlush(
                        feedFlush,
                        Math.max(
                                FEED_DELAY_NANOS,
                                FEED_DELAY_ROUND_COUNT
                                        * context.getEnvironment().getBatchNanos()));
            }
            return;
        }
        // A flush, or a full scan's backlog, does not wait for the worker.
        boolean mayWait = !flush && lastSequence - subscription.sentCursor < MAX_SCAN_COUNT;
        if (mayWait && (subscription.encoding || tryEncodeOnWorker(subscription, lastSequence))) {
            return;
        }
        while (subscription.scannedCursor < lastSequence) {
            long sequence = subscription.scannedCursor + 1;
            int count = outcomes.getContiguousCount(sequence, lastSequence);
            subscription.scannedCursor += count;
            subscription.frame.appendOutcomes(outcomes.getBuffer(sequence), outcomes.getOffset(sequence), count);
            sendBatch(subscription);
        }
    }

    private boolean tryEncodeOnWorker(Subscription subscription, long lastSequence) {
        if (!resources.getFeedEncoder().isIdle()) {
            return false;
        }
        long cursor = subscription.scannedCursor;
        subscription.encoding = true;
        resources.getFeedEncoder().encodeOutcomes(outcomes, cursor + 1, lastSequence, frames -> {
            subscription.encoding = false;
            publishedSequence = -1;
            if (subscriptions.contains(subscription)
                    && subscription.scannedCursor == cursor
                    && checkRetained(subscription)) {
                OutcomeCodec.Encoder ownFrame = subscription.frame;
                for (FeedEncoder.Frame frame : frames) {
                    subscription.frame = frame.payload();
                    subscription.scannedCursor += frame.outcomeCount();
                    sendBatch(subscription);
                }
                subscription.frame = ownFrame;
            }
        });
        return true;
    }

    /** Serves the last ready gateway and all others with its cursor, which normally are all, in one pass. */
    private void publishToGateways(long newestSequence, boolean flush) {
        long cursor = readyGateways.get(readyGateways.size() - 1).scannedCursor;
        for (int index = readyGateways.size() - 1; index >= 0; index--) {
            if (readyGateways.get(index).scannedCursor == cursor) {
                Subscription subscription = readyGateways.remove(index);
                subscription.frame = resources.getFrameEncoder(passGateways.size());
                passGateways.put(subscription.gatewayId, subscription);
            }
        }
        long lastSequence = Math.max(cursor, Math.min(newestSequence, cursor + MAX_SCAN_COUNT));
        for (long sequence = cursor + 1; sequence <= lastSequence; ) {
            int count = outcomes.getContiguousCount(sequence, lastSequence);
            appendToFrames(sequence, count);
            sequence += count;
        }
        for (Subscription subscription : passGateways.values()) {
            subscription.scannedCursor = lastSequence;
            if (subscription.frameOutcomeCount > 0
                    || !subscription.answered
                    || (flush && subscription.sentCursor < lastSequence)) {
                sendBatch(subscription);
            }
        }
        passGateways.clear();
    }

    private void appendToFrames(long firstSequence, int outcomeCount) {
        UnsafeBuffer chunk = outcomes.getBuffer(firstSequence);
        int offset = outcomes.getOffset(firstSequence);
        for (int index = 0; index < outcomeCount; index++, offset += Records.OUTCOME_LENGTH) {
            Subscription subscription =
                    passGateways.get(chunk.getInt(offset + GATEWAY_ID_OFFSET, ByteOrder.LITTLE_ENDIAN));
            if (subscription == null) {
                continue;
            }
            subscription.frame.appendOutcome(chunk, offset);
            if (++subscription.frameOutcomeCount == maxFrameOutcomeCount) {
                subscription.scannedCursor = firstSequence + index;
                sendBatch(subscription);
            }
        }
    }

    /** Sends the subscription's frame, and empties it. */
    private void sendBatch(Subscription subscription) {
        // The entry of any outcome from the cursor on identifies the cursor's history.
        long sequence = Math.max(subscription.scannedCursor, outcomes.getFirstSequence());
        EntryMark entry = sequence < outcomes.getNextSequence()
                ? EntryMark.readOutcomeMark(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))
                : EntryMark.NONE;
        context.beginMessage(batchEncoder)
                .pairId(pairId)
                .subscriptionId(subscription.subscriptionId)
                .partitionId(context.getPartitionId())
                .epoch(epoch)
                .previousCursor(subscription.sentCursor)
                .cursor(subscription.scannedCursor)
                .entrySequence(entry.sequence())
                .entryTimestampNanos(entry.timestampNanos())
                .creditLimit(admission.getOrderCreditLimit())
                .cancelCreditLimit(admission.getCancelCreditLimit())
                .expectedDelayMicros(admission.getExpectedDelayMicros());
        context.sendMessage(subscription.connection, subscription.frame.getBuffer(), 0, subscription.frame.getLength());
        subscription.frame.reset();
        subscription.frameOutcomeCount = 0;
        subscription.sentCursor = subscription.scannedCursor;
        subscription.answered = true;
    }
}
