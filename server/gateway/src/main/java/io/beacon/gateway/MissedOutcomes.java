package io.beacon.gateway;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesEncoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a session's chain on one pair that the client missed, read from a feed through a bounded buffer. Each
 * request asks for as many outcomes as fit, and the next follows when the buffer is empty. A feed that sent more would
 * have to regenerate them again.
 */
final class MissedOutcomes implements FeedLinks.Reader {
    /**
     * The outcomes in (cursor, lastSequence] of a pair, from the first one that is not older than minTimestampNanos. That one
     * follows all that are older than stopTimestampNanos. With exactCursor, cursor must be the sequence of an outcome in the chain.
     * Unless cursorTimestampNanos is 0, that outcome is read too, and must have this timestamp.
     */
    record Range(
            int pairId,
            long cursor,
            long lastSequence,
            long minTimestampNanos,
            long stopTimestampNanos,
            boolean exactCursor,
            long cursorTimestampNanos) {
        /** fence is the outcome of a SESSION_FENCE, which bounds the decreases of the pair's timestamps. */
        static Range createReplayRange(int pairId, OutcomeDecoder fence, long minTimestampNanos) {
            long decreaseNanos = minTimestampNanos > fence.filledQuantity() ? 0 : fence.remainingQuantity();
            return new Range(
                    pairId,
                    0,
                    fence.previousSessionSequence(),
                    minTimestampNanos,
                    minTimestampNanos - decreaseNanos,
                    false,
                    Cursors.NO_TIMESTAMP);
        }
    }

    private final SlotPool slotPool;
    private final int sessionId;
    private final Range range;
    private final int maxSlotCount;
    private final Runnable progressListener;
    private final FeedLinks.Read read;
    private final SlotQueue outcomes = new SlotQueue();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final OutcomeCodec.Decoder payload;
    private long cursor;
    /** The outcomes that the last request has still to deliver. */
    private int requestedCount;

    private boolean suspended;
    private boolean cursorInvalid;

    MissedOutcomes(ShardResources resources, int sessionId, Range range, int maxSlotCount, Runnable progressListener) {
        slotPool = resources.slotPool();
        this.sessionId = sessionId;
        this.range = range;
        this.maxSlotCount = maxSlotCount;
        this.progressListener = progressListener;
        cursor = range.cursorTimestampNanos() == Cursors.NO_TIMESTAMP ? range.cursor() : range.cursor() - 1;
        payload = resources.feedLinks().outcomeDecoder;
        read = resources.feedLinks().openRead(range.pairId(), this);
        read.sendRequest();
    }

    boolean isExhausted() {
        return outcomes.isEmpty() && cursor == range.lastSequence();
    }

    /** Returns the range's exact cursor once the chain is known to lack its outcome, or null. The range then yields no outcome. */
    @Nullable
    PairCursor findInvalidCursor() {
        return cursorInvalid ? new PairCursor(range.pairId(), range.cursor(), range.cursorTimestampNanos()) : null;
    }

    int getSlotCount() {
        return outcomes.getSlotCount();
    }

    /** Returns the next outcome, or null if there is none or it has not arrived. */
    @Nullable
    Slot peekOutcome() {
        return outcomes.peekFirst();
    }

    void removeOutcome() {
        slotPool.releaseSlot(outcomes.removeFirst());
        if (suspended && outcomes.isEmpty()) {
            suspended = false;
            read.sendRequest();
        }
    }

    void close() {
        read.close();
        slotPool.releaseSlots(outcomes);
    }

    @Override
    public void encodeRequest(MessageBuffer message, int requestId) {
        requestedCount = maxSlotCount - outcomes.getSlotCount() + (cursor < range.cursor() ? 1 : 0);
        message.beginMessage(new ReadSessionOutcomesEncoder())
                .pairId(range.pairId())
                .requestId(requestId)
                .sessionId(sessionId)
                .cursor(cursor)
                .lastSequence(range.lastSequence())
                .maxOutcomeCount(requestedCount)
                .minTimestampNanos(cursor == 0 ? range.minTimestampNanos() : 0)
                .stopTimestampNanos(range.stopTimestampNanos());
    }

    @Override
    public void onFeedsUnavailable() {
        read.sendRequestToOwner();
    }

    @Override
    public void onBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        long previousCursor = cursor;
        int endOffset = payload.decodeFrame(buffer, offset, length) * OUTCOME_LENGTH;
        if (endOffset == 0 && cursor == 0 && range.minTimestampNanos() > 0) {
            cursor = batch.cursor();
        }
        int outcomeOffset = 0;
        for (; outcomeOffset < endOffset && outcomes.getSlotCount() < maxSlotCount; outcomeOffset += OUTCOME_LENGTH) {
            outcome.wrap(payload.getOutcomes(), outcomeOffset);
            // A refusal rests on the absence of an ack, so the chain links are checked instead of the batch's cursors.
            if (outcome.sequence() > cursor && outcome.previousSessionSequence() <= cursor) {
                if (contradictsCursor()) {
                    cursorInvalid = true;
                    progressListener.run();
                    return;
                }
                if (outcome.sequence() > range.cursor()) {
                    storeOutcome(batch);
                }
                cursor = outcome.sequence();
                requestedCount--;
            }
        }
        boolean feedIsWalking = endOffset == 0 && batch.previousCursor() == cursor && batch.cursor() == cursor;
        if (cursor == previousCursor && !feedIsWalking) {
            return;
        }
        suspended = cursor < range.lastSequence() && requestedCount <= 0;
        if (cursor == range.lastSequence()) {
            read.close();
        } else if (suspended) {
            read.suspend();
        } else {
            read.recordProgress();
        }
        progressListener.run();
    }

    /** Returns whether outcome, which is the next of the chain, shows that the range's cursor is from another history. */
    private boolean contradictsCursor() {
        if (cursor < range.cursor()) {
            return outcome.sequence() != range.cursor() || outcome.timestampNanos() != range.cursorTimestampNanos();
        }
        return range.exactCursor() && outcome.previousSessionSequence() < cursor;
    }

    private void storeOutcome(OutcomeBatchDecoder batch) {
        Slot slot = slotPool.acquireSlot();
        slot.storeOutcome(range.pairId(), batch.partitionId(), batch.epoch(), outcome.buffer(), outcome.offset());
        slot.requestSequence = switch (outcome.outcomeType()) {
            case ACCEPTED, REJECTED -> outcome.requestSequence();
            default -> 0;
        };
        outcomes.addLast(slot);
    }
}
