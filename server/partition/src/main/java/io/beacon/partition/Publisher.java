package io.beacon.partition;

import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.runtime.Connection;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a pair's outcomes to its subscribers in one epoch. Each subscriber has its own cursor in the retained outcomes,
 * so a slow one delays nobody; one that falls out of them is told to use the feed.
 */
final class Publisher {
    /** A gateway's or feed's subscription, and for a gateway the position in its command stream. */
    static final class Subscription {
        final Connection connection;
        final int subscriptionId;
        final int gatewayId;
        long nextCommandNumber;
        private long sentCursor;
        private long scannedCursor;
        private boolean answered;

        private Subscription(Connection connection, int subscriptionId, int gatewayId, long cursor) {
            this.connection = connection;
            this.subscriptionId = subscriptionId;
            this.gatewayId = gatewayId;
            sentCursor = cursor;
            scannedCursor = cursor;
        }
    }

    private static final int GATEWAY_ID_OFFSET = OutcomeDecoder.gatewayIdEncodingOffset();
    private static final long MAX_QUEUED_BYTES = 2 << 20;
    private static final int MAX_SCAN_COUNT = 8192;
    /** A feed is off the ack path, so its outcomes wait for a batch of this size or for FEED_DELAY_NANOS. */
    private static final int FEED_BATCH_COUNT = 512;

    private static final long FEED_DELAY_NANOS = 2_000_000;
    /** Lengthens that delay on a machine that is short of cores. */
    private static final int FEED_DELAY_ROUND_COUNT = 6;

    private final PartitionContext context;
    private final RecordQueue outcomes;
    private final int pairId;
    private final long epoch;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final OutcomeBatchEncoder batchEncoder = new OutcomeBatchEncoder();
    private int creditLimit = Records.DEFAULT_CREDIT_LIMIT;
    private int refusalPermille;
    /** Every gateway subscription has been answered and has scanned this far, or -1. */
    private long publishedSequence = -1;

    Publisher(PartitionContext context, PairReplica replica, long epoch) {
        this.context = context;
        this.epoch = epoch;
        outcomes = replica.outcomes;
        pairId = replica.definition.pairId();
    }

    /**
     * Keeps only a gateway's newest subscription. A connection that the gateway has replaced may still deliver frames, and
     * a late copy of a login would supersede the session's next login.
     */
    void addSubscription(Connection connection, int subscriptionId, int gatewayId, long cursor) {
        removeSubscription(connection);
        Subscription other = gatewayId == Records.NO_GATEWAY_ID ? null : findGatewaySubscription(gatewayId);
        if (other != null && other.subscriptionId > subscriptionId) {
            context.routes.rejectSubscription(connection, pairId, subscriptionId, SubscriptionRejection.WRONG_EPOCH, 0);
            return;
        }
        if (other != null) {
            rejectSubscription(other, SubscriptionRejection.WRONG_EPOCH);
        }
        long startCursor = cursor == Records.NEWEST_CURSOR ? outcomes.getNextSequence() - 1 : cursor;
        Subscription subscription = new Subscription(connection, subscriptionId, gatewayId, startCursor);
        subscriptions.add(subscription);
        publishedSequence = -1;
        checkRetained(subscription);
    }

    @Nullable
    Subscription findSubscription(Connection connection) {
        for (int index = 0; index < subscriptions.size(); index++) {
            if (subscriptions.get(index).connection == connection) {
                return subscriptions.get(index);
            }
        }
        return null;
    }

    void removeSubscription(Connection connection) {
        subscriptions.remove(findSubscription(connection));
    }

    void rejectSubscription(Subscription subscription, SubscriptionRejection reason) {
        subscriptions.remove(subscription);
        context.routes.rejectSubscription(
                subscription.connection, pairId, subscription.subscriptionId, reason, outcomes.getFirstSequence());
    }

    void rejectAllSubscriptions() {
        while (!subscriptions.isEmpty()) {
            rejectSubscription(subscriptions.get(0), SubscriptionRejection.WRONG_EPOCH);
        }
    }

    void rejectGatewaySubscription(int gatewayId) {
        Subscription subscription = findGatewaySubscription(gatewayId);
        if (subscription != null) {
            rejectSubscription(subscription, SubscriptionRejection.WRONG_EPOCH);
        }
    }

    /** Lets a feed tell an idle pair from an owner that it no longer hears. */
    void sendFeedHeartbeats() {
        for (int index = 0; index < subscriptions.size(); index++) {
            Subscription subscription = subscriptions.get(index);
            if (subscription.gatewayId == Records.NO_GATEWAY_ID && canSend(subscription)) {
                sendBatch(subscription, context.outcomeScratch, 0, 0);
            }
        }
    }

    boolean isSubscribed(int gatewayId) {
        return findGatewaySubscription(gatewayId) != null;
    }

    /** Returns the number of gateway shards that have sent a command in this epoch. */
    int countSenders() {
        int senderCount = 0;
        for (int index = 0; index < subscriptions.size(); index++) {
            senderCount += subscriptions.get(index).nextCommandNumber > 0 ? 1 : 0;
        }
        return senderCount;
    }

    /** A shard learns the limit with its next batch. A first reduction is sent at once: a scan yields no outcomes. */
    void setCreditLimit(int limit) {
        if (limit < Records.DEFAULT_CREDIT_LIMIT && creditLimit >= Records.DEFAULT_CREDIT_LIMIT) {
            requestBatches();
        }
        creditLimit = limit;
    }

    /** A gateway that refuses most orders gets few batches, so a change is sent even without an outcome. */
    void setRefusalPermille(int permille) {
        if (permille != refusalPermille) {
            refusalPermille = permille;
            requestBatches();
        }
    }

    private void requestBatches() {
        publishedSequence = -1;
        for (int index = 0; index < subscriptions.size(); index++) {
            subscriptions.get(index).answered = false;
        }
    }

    /** Returns the first outcome that some subscriber has not been sent. */
    long getRequiredSequence() {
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
    boolean publishOutcomes(boolean flush) {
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
                publishToGateway(subscription, lastSequence, flush);
            }
        }
        if (hasMore) {
            publishedSequence = -1;
        }
        return hasMore;
    }

    /** Sends the incomplete batches of feeds. */
    void flushFeeds() {
        for (int index = 0; index < subscriptions.size(); index++) {
            Subscription subscription = subscriptions.get(index);
            long lastSequence = outcomes.getNextSequence() - 1;
            if (subscription.gatewayId == Records.NO_GATEWAY_ID
                    && subscription.answered
                    && subscription.sentCursor + 1 >= outcomes.getFirstSequence()
                    && lastSequence - subscription.sentCursor < FEED_BATCH_COUNT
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
        long shareBytes = context.budget.sendQueueBytes() / Math.max(1, context.routes.getConsumerCount());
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
            sendBatch(subscription, context.outcomeScratch, 0, 0);
        }
        if (!flush && lastSequence - subscription.sentCursor < FEED_BATCH_COUNT) {
            context.feedFlush.scheduleOnce(
                    Math.max(FEED_DELAY_NANOS, FEED_DELAY_ROUND_COUNT * context.environment.getBatchNanos()));
            return;
        }
        while (subscription.scannedCursor < lastSequence) {
            long sequence = subscription.scannedCursor + 1;
            int count = outcomes.getContiguousCount(sequence, lastSequence);
            subscription.scannedCursor += count;
            sendBatch(
                    subscription,
                    outcomes.getBuffer(sequence),
                    outcomes.getOffset(sequence),
                    count * Records.OUTCOME_LENGTH);
        }
    }

    private void publishToGateway(Subscription subscription, long lastSequence, boolean flush) {
        UnsafeBuffer selected = context.outcomeScratch;
        int length = 0;
        while (subscription.scannedCursor < lastSequence) {
            long sequence = subscription.scannedCursor + 1;
            int count = outcomes.getContiguousCount(sequence, lastSequence);
            if (length + count * Records.OUTCOME_LENGTH > selected.capacity()) {
                sendBatch(subscription, selected, 0, length);
                length = 0;
            }
            UnsafeBuffer chunk = outcomes.getBuffer(sequence);
            int offset = outcomes.getOffset(sequence);
            for (int end = offset + count * Records.OUTCOME_LENGTH; offset < end; offset += Records.OUTCOME_LENGTH) {
                if (chunk.getInt(offset + GATEWAY_ID_OFFSET, ByteOrder.LITTLE_ENDIAN) == subscription.gatewayId) {
                    selected.putBytes(length, chunk, offset, Records.OUTCOME_LENGTH);
                    length += Records.OUTCOME_LENGTH;
                }
            }
            subscription.scannedCursor += count;
        }
        if (length > 0 || !subscription.answered || (flush && subscription.sentCursor < subscription.scannedCursor)) {
            sendBatch(subscription, selected, 0, length);
        }
    }

    private void sendBatch(Subscription subscription, UnsafeBuffer payload, int offset, int length) {
        // The entry of any outcome from the cursor on identifies the cursor's history.
        long sequence = Math.max(subscription.scannedCursor, outcomes.getFirstSequence());
        EntryMark entry = sequence < outcomes.getNextSequence()
                ? EntryMark.readOutcomeMark(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))
                : EntryMark.NONE;
        context.message
                .beginMessage(batchEncoder)
                .pairId(pairId)
                .subscriptionId(subscription.subscriptionId)
                .partitionId(context.partitionId)
                .epoch(epoch)
                .previousCursor(subscription.sentCursor)
                .cursor(subscription.scannedCursor)
                .entrySequence(entry.sequence())
                .entryTimestampNanos(entry.timestampNanos())
                .creditLimit(creditLimit)
                .refusalPermille(refusalPermille);
        context.sendMessage(subscription.connection, payload, offset, length);
        subscription.sentCursor = subscription.scannedCursor;
        subscription.answered = true;
    }
}
