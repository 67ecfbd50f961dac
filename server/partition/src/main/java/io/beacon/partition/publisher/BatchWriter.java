package io.beacon.partition.publisher;

import io.beacon.cluster.Feature;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.routing.rows.OutcomeRowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the outcomes and the state of one pair in one epoch to its subscribers' links. After its first answer, a gateway gets rows in
 * the frame that all pairs share. Feeds and reads get an OutcomeBatch for each pair.
 */
final class BatchWriter {

    private final PartitionContext context;
    private final PublisherResources resources;
    private final int pairId;
    private final RecordQueue outcomes;
    private final long epoch;
    private final PairAdmission admission;
    private final int maxFrameOutcomeCount;
    private final OutcomeBatchEncoder batchEncoder = new OutcomeBatchEncoder();
    private @Nullable PairReplica replica;
    private boolean rowsDisabled;
    private boolean sendsRows;

    /** Increases when one of the fields after it changes. */
    private int stateVersion;

    private long firstAmbiguousSequence;
    private int orderCreditLimit;
    private int cancelCreditLimit;
    private int expectedDelayMicros;
    private RefusedGrowth refusedGrowth = RefusedGrowth.NONE;

    BatchWriter(
            PartitionContext context,
            PublisherResources resources,
            int pairId,
            RecordQueue outcomes,
            long epoch,
            PairAdmission admission) {
        this.context = context;
        this.resources = resources;
        this.pairId = pairId;
        this.outcomes = outcomes;
        this.epoch = epoch;
        this.admission = admission;
        maxFrameOutcomeCount = 1 << context.getSettings().queueChunkShift();
    }

    void setReplica(PairReplica source) {
        replica = source;
    }

    /** Call it if the subscriptions are reads, which have no state that a row could refer to. */
    void disableRows() {
        rowsDisabled = true;
    }

    /** Call it before each pass over the outcomes. */
    void updateState() {
        sendsRows = !rowsDisabled && context.getCatalog().isEnabled(Feature.LINK_ROWS);
        long ambiguousSequence = replica == null ? Cursors.UNKNOWN_SEQUENCE : replica.getFirstAmbiguousSequence();
        if (firstAmbiguousSequence != ambiguousSequence
                || orderCreditLimit != admission.getOrderCreditLimit()
                || cancelCreditLimit != admission.getCancelCreditLimit()
                || expectedDelayMicros != admission.getExpectedDelayMicros()
                || refusedGrowth != admission.getRefusedGrowth()) {
            stateVersion++;
            firstAmbiguousSequence = ambiguousSequence;
            orderCreditLimit = admission.getOrderCreditLimit();
            cancelCreditLimit = admission.getCancelCreditLimit();
            expectedDelayMicros = admission.getExpectedDelayMicros();
            refusedGrowth = admission.getRefusedGrowth();
        }
    }

    boolean canSend(Subscription subscription) {
        return resources.canSend(subscription.connection);
    }

    boolean hasUnsentProgress(Subscription subscription) {
        return replica != null && subscription.sentAppliedSequence != replica.getAppliedSequence();
    }

    /** Adds outcomes that are adjacent in one chunk to the link's rows, or to the subscription's batch. */
    void appendOutcomes(Subscription subscription, long firstSequence, long lastSequence) {
        if (usesRows(subscription)) {
            appendToRows(subscription, firstSequence, lastSequence);
        } else {
            appendToBatch(subscription, firstSequence, lastSequence);
        }
    }

    private boolean usesRows(Subscription subscription) {
        return sendsRows && subscription.epochSent && subscription.frameOutcomeCount == 0 && !subscription.isFeed();
    }

    /** The state precedes the outcomes, because a login that they complete compares its cursors with firstAmbiguousSequence. */
    private void appendToRows(Subscription subscription, long firstSequence, long lastSequence) {
        if (subscription.sentStateVersion != stateVersion) {
            subscription.scannedCursor = firstSequence - 1;
            addStatusRow(subscription);
        }
        for (long sequence = firstSequence; sequence <= lastSequence; ) {
            sequence += subscription.connection.addOutcomes(
                    pairId,
                    subscription.subscriptionId,
                    subscription.sentCursor,
                    outcomes.getBuffer(sequence),
                    outcomes.getOffset(sequence),
                    (int) (lastSequence - sequence + 1));
            subscription.sentCursor = sequence - 1;
        }
        subscription.scannedCursor = lastSequence;
    }

    /** Sends the batch whenever it is full. */
    private void appendToBatch(Subscription subscription, long firstSequence, long lastSequence) {
        for (long sequence = firstSequence; sequence <= lastSequence; sequence = subscription.scannedCursor + 1) {
            if (subscription.frame == null) {
                subscription.frame = resources.getEncoders().acquireEncoder(subscription.gatewayId);
            }
            int count =
                    (int) Math.min(lastSequence - sequence + 1, maxFrameOutcomeCount - subscription.frameOutcomeCount);
            subscription.frame.appendOutcomes(outcomes.getBuffer(sequence), outcomes.getOffset(sequence), count);
            subscription.frameOutcomeCount += count;
            subscription.frameHasResult = subscription.frameHasResult
                    || OutcomeRowWriter.containsResult(
                            outcomes.getBuffer(sequence), outcomes.getOffset(sequence), count);
            subscription.scannedCursor = sequence + count - 1;
            if (subscription.frameOutcomeCount == maxFrameOutcomeCount) {
                sendBatch(subscription);
            }
        }
    }

    /** Sends the subscription's cursor, the state and the outcomes of its batch, if any. */
    void sendBatch(Subscription subscription) {
        if (usesRows(subscription)) {
            addStatusRow(subscription);
            subscription.answered = true;
            return;
        }
        sendPayload(subscription, subscription.frame, subscription.frameHasResult);
        if (subscription.frame != null) {
            resources.getEncoders().releaseEncoder(subscription.gatewayId, subscription.frame);
        }
        subscription.frame = null;
        subscription.frameHasResult = false;
        subscription.frameOutcomeCount = 0;
    }

    /** Sends a frame of the stage, after the subscription's own. A batch of that size nearly always has results. */
    void sendStageFrame(Subscription subscription, PublisherStage.Frame frame) {
        if (subscription.frameOutcomeCount > 0) {
            sendBatch(subscription);
        }
        subscription.scannedCursor = frame.lastSequence;
        sendPayload(subscription, frame.payload, true);
    }

    private void sendPayload(Subscription subscription, OutcomeCodec.@Nullable Encoder payload, boolean hasResult) {
        updateState(); // A feed's flush timer runs outside a pass.
        EntryMark entry = findCursorEntry(subscription);
        context.beginMessage(batchEncoder)
                .pairId(pairId)
                .subscriptionId(subscription.subscriptionId)
                .partitionId(context.getPartitionId())
                .epoch(epoch)
                .previousCursor(subscription.sentCursor)
                .cursor(subscription.scannedCursor)
                .firstAmbiguousSequence(firstAmbiguousSequence)
                .entrySequence(entry.sequence())
                .entryTimestampNanos(entry.timestampNanos())
                .creditLimit(orderCreditLimit)
                .cancelCreditLimit(cancelCreditLimit)
                .refusedGrowth(refusedGrowth)
                .expectedDelayMicros(expectedDelayMicros)
                .entryIncomplete((byte)
                        (subscription.gatewayId == Records.NO_GATEWAY_ID
                                        && isEntryIncomplete(entry, subscription.scannedCursor)
                                ? 1
                                : 0));
        subscription.connection.setUnsolicited(!hasResult);
        if (payload == null) {
            context.sendMessage(subscription.connection);
        } else {
            context.sendMessage(subscription.connection, payload.getBuffer(), 0, payload.getLength());
        }
        subscription.connection.setUnsolicited(false);
        subscription.epochSent = true;
        subscription.answered = true;
        recordSentState(subscription);
    }

    private void addStatusRow(Subscription subscription) {
        EntryMark entry = findCursorEntry(subscription);
        subscription
                .connection
                .addStatus(pairId, subscription.subscriptionId, subscription.sentCursor)
                .cursor(subscription.scannedCursor)
                .entrySequence(entry.sequence())
                .entryTimestampNanos(entry.timestampNanos())
                .firstAmbiguousSequence(firstAmbiguousSequence)
                .creditLimit(orderCreditLimit)
                .cancelCreditLimit(cancelCreditLimit)
                .expectedDelayMicros(expectedDelayMicros)
                .refusedGrowth(refusedGrowth);
        recordSentState(subscription);
    }

    /** The entry of any outcome from the cursor on identifies the cursor's history. */
    private EntryMark findCursorEntry(Subscription subscription) {
        long sequence = Math.max(subscription.scannedCursor, outcomes.getFirstSequence());
        return sequence < outcomes.getNextSequence()
                ? EntryMark.readOutcomeMark(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))
                : EntryMark.NONE;
    }

    private void recordSentState(Subscription subscription) {
        subscription.sentCursor = subscription.scannedCursor;
        subscription.sentStateVersion = stateVersion;
        subscription.sentAppliedSequence = replica == null ? 0 : replica.getAppliedSequence();
    }

    private boolean isEntryIncomplete(EntryMark entry, long cursor) {
        long sequence = Math.max(cursor + 1, outcomes.getFirstSequence());
        return sequence < outcomes.getNextSequence()
                ? EntryMark.readOutcomeMark(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))
                        .equals(entry)
                : entry.sequence() > (replica == null ? 0 : replica.getAppliedSequence());
    }
}
