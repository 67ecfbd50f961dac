package io.beacon.gateway;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Continuations;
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
 * have to regenerate them again. The buffer doubles for each further request, as far as the {@link ReplayBudget} permits.
 */
final class MissedOutcomes implements FeedLinks.Reader {
    /**
     * The outcomes in (cursor, lastSequence] of a pair, from the first one that is not older than minTimestampNanos. That one
     * follows all that are older than stopTimestampNanos. With exactCursor, cursor must be the sequence of an outcome in the chain.
     * Unless cursorTimestampNanos is 0, that outcome is read too, and must have this timestamp. Unless minFirstRequestSequence is 0,
     * the chain must start with the ack of that command or of a later one.
     */
    record Range(
            int pairId,
            long cursor,
            long lastSequence,
            long minTimestampNanos,
            long stopTimestampNanos,
            boolean exactCursor,
            long cursorTimestampNanos,
            long minFirstRequestSequence) {
        /** A chain that starts with an earlier ack has outcomes that the client has received, and only its cursor could tell which. */
        static Range createUnnamedRange(PairCursor chainEnd, long firstUnseenRequestSequence) {
            return new Range(
                    chainEnd.pairId(),
                    0,
                    chainEnd.sequence(),
                    0,
                    0,
                    false,
                    Cursors.NO_TIMESTAMP,
                    firstUnseenRequestSequence);
        }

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
                    Cursors.NO_TIMESTAMP,
                    0);
        }
    }

    private final SlotPool slotPool;
    private final int sessionId;
    private final Range range;
    private final ReplayBudget budget;
    private final Runnable progressListener;
    private final FeedLinks.Read read;
    private final SlotQueue outcomes = new SlotQueue();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final OutcomeCodec.Decoder payload;
    private int maxSlotCount;
    private long cursor;
    /** The outcomes that the last request has still to deliver. */
    private int requestedCount;

    private boolean suspended;
    private @Nullable String cursorError;

    MissedOutcomes(
            ShardResources resources, int sessionId, Range range, ReplayBudget budget, Runnable progressListener) {
        slotPool = resources.slotPool();
        this.sessionId = sessionId;
        this.range = range;
        this.budget = budget;
        maxSlotCount = budget.getInitialSlotCount();
        this.progressListener = progressListener;
        cursor = range.cursorTimestampNanos() == Cursors.NO_TIMESTAMP ? range.cursor() : range.cursor() - 1;
        payload = resources.feedLinks().outcomeDecoder;
        read = resources.feedLinks().openRead(range.pairId(), this);
        read.sendRequest();
    }

    boolean isExhausted() {
        return outcomes.isEmpty() && cursor == range.lastSequence();
    }

    /** Returns why the chain contradicts the client's cursor, or null. With an error, the range yields no outcome. */
    @Nullable
    String getCursorError() {
        return cursorError;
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
            maxSlotCount += budget.acquireSlots(maxSlotCount);
            read.sendRequest();
        }
        releaseUnneededSlots();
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
            if (outcome.sequence() > cursor && Continuations.getPreviousChainSequence(outcome) <= cursor) {
                cursorError = findCursorError();
                if (cursorError != null) {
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
            releaseUnneededSlots();
        } else if (suspended) {
            read.suspend();
        } else {
            read.recordProgress();
        }
        progressListener.run();
    }

    private void releaseUnneededSlots() {
        if (cursor == range.lastSequence()) {
            budget.releaseSlots(maxSlotCount - outcomes.getSlotCount());
            maxSlotCount = outcomes.getSlotCount();
        }
    }

    private @Nullable String findCursorError() {
        if (outcome.previousSessionSequence() == 0
                && !Continuations.isContinuationOutcome(outcome)
                && range.minFirstRequestSequence() > 0
                && getAckedRequestSequence() < range.minFirstRequestSequence()) {
            return "cursors omits a pair on which the session has earlier outcomes; send its cursor, or 0 to replay them all: pairId="
                    + range.pairId();
        }
        return contradictsCursor()
                ? "cursor is not an outcome of the session: pairId=" + range.pairId() + ", sequence=" + range.cursor()
                : null;
    }

    /** Returns whether outcome, which is the next of the chain, shows that the range's cursor is from another history. */
    private boolean contradictsCursor() {
        if (cursor < range.cursor()) {
            return outcome.sequence() != range.cursor() || outcome.timestampNanos() != range.cursorTimestampNanos();
        }
        // The client's own cursor is never that of a continuation.
        long previousSequence = cursor == range.cursor()
                ? outcome.previousSessionSequence()
                : Continuations.getPreviousChainSequence(outcome);
        return range.exactCursor() && previousSequence < cursor;
    }

    private void storeOutcome(OutcomeBatchDecoder batch) {
        Slot slot = slotPool.acquireSlot();
        slot.storeOutcome(range.pairId(), batch.partitionId(), batch.epoch(), outcome.buffer(), outcome.offset());
        slot.requestSequence = getAckedRequestSequence();
        outcomes.addLast(slot);
    }

    /** Returns 0 if outcome is not an ack. */
    private long getAckedRequestSequence() {
        return switch (outcome.outcomeType()) {
            case ACCEPTED, REJECTED -> outcome.requestSequence();
            default -> 0;
        };
    }
}
