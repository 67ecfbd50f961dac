package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers ReadSessionOutcomes. A chain is linked backward and is sent forward. To bound memory, the walk keeps only one
 * interval of outcomes and the last sequence of each later interval, which it walks again when that interval is due.
 *
 * <p>Each missing outcome on that walk costs a replay from a checkpoint, so after MAX_MISS_COUNT of them a {@link
 * SessionScan} answers instead. The walk comes first because it reads only the session's own outcomes.
 */
final class SessionChainRead extends RecoveryRead {
    private static final Logger LOG = LoggerFactory.getLogger(SessionChainRead.class);
    private static final int INTERVAL_OUTCOME_COUNT = 256;
    private static final int MAX_MISS_COUNT = 2;

    private final SessionChain chain;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    /** The outcomes of the current interval, and their emitters, in descending order. */
    private final ExpandableArrayBuffer collected = new ExpandableArrayBuffer();

    private final IntArrayList partitionIds = new IntArrayList();
    private final LongArrayList epochs = new LongArrayList();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    private int remainingCount;
    private int intervalIndex;
    private long nextSequence;
    private long missedSequence;
    private @Nullable SessionScan scan;

    SessionChainRead(
            Connection connection, MessageBuffer message, ReadSessionOutcomesDecoder request, SessionChain chain) {
        super(connection, message, request.pairId(), request.requestId(), request.cursor());
        this.chain = chain;
        remainingCount = Math.max(1, request.maxOutcomeCount());
        startInterval(chain.findIntervalIndex(cursor));
    }

    @Override
    long getRequiredSequence() {
        return chain.lastSequence;
    }

    @Override
    Progress runStep(PairStream stream) {
        if (chain.lastSequence <= cursor) {
            sendBatch(0, 0, chain.lastSequence, batch, 0, 0);
            return Progress.FINISHED;
        }
        if (scan == null && chain.missCount > MAX_MISS_COUNT) {
            scan = new SessionScan(this, chain, nextSequence);
        }
        return scan == null ? walkInterval(stream) : scan.runStep(stream);
    }

    @Override
    boolean mergeRepeat(RecoveryRead other) {
        if (other instanceof SessionChainRead read
                && read.pairId == pairId
                && read.cursor == cursor
                && read.chain.sessionId == chain.sessionId
                && read.chain.lastSequence == chain.lastSequence) {
            remainingCount = read.remainingCount;
            return true;
        }
        return false;
    }

    /** Returns how many more outcomes the gateway can buffer. */
    int getRemainingCount() {
        return remainingCount;
    }

    /** Sends the first outcomeCount outcomes of the buffer, of which the last has lastSequence. */
    void sendOutcomes(int partitionId, long epoch, long lastSequence, DirectBuffer outcomes, int outcomeCount) {
        sendBatch(partitionId, epoch, lastSequence, outcomes, 0, outcomeCount * OUTCOME_LENGTH);
        remainingCount -= outcomeCount;
    }

    private Progress walkInterval(PairStream stream) {
        Block block = null;
        while (nextSequence > cursor && epochs.size() < INTERVAL_OUTCOME_COUNT) {
            if (block == null || nextSequence < block.firstSequence) {
                if (nextSequence != missedSequence && stream.isMissing(nextSequence)) {
                    missedSequence = nextSequence;
                    if (++chain.missCount > MAX_MISS_COUNT) {
                        return Progress.RUNNING;
                    }
                }
                block = stream.requestBlock(nextSequence, ReadPattern.SESSION_CHAIN);
            }
            if (block == null) {
                return Progress.WAITING;
            }
            if (!collectOutcome(block)) {
                return Progress.FINISHED;
            }
        }
        if (nextSequence > cursor) {
            if (intervalIndex + 1 == chain.intervalEnds.size()) {
                chain.intervalEnds.addLong(nextSequence);
            }
            startInterval(intervalIndex + 1);
            return Progress.RUNNING;
        }
        sendInterval();
        if (intervalIndex == 0 || remainingCount == 0) {
            return Progress.FINISHED;
        }
        startInterval(intervalIndex - 1);
        return Progress.RUNNING;
    }

    private void startInterval(int index) {
        intervalIndex = index;
        nextSequence = chain.intervalEnds.getLong(index);
        partitionIds.clear();
        epochs.clear();
    }

    /** Returns false if the outcome belongs to another session; such a request gets no answer. */
    private boolean collectOutcome(Block block) {
        int offset = block.getOffset(nextSequence);
        if (outcome.wrap(block.outcomes, offset).sessionId() != chain.sessionId) {
            LOG.error(
                    "outcome is not in the session's chain: pairId={}, sequence={}, expectedSessionId={}, sessionId={}",
                    pairId,
                    nextSequence,
                    chain.sessionId,
                    outcome.sessionId());
            return false;
        }
        collected.putBytes(epochs.size() * OUTCOME_LENGTH, block.outcomes, offset, OUTCOME_LENGTH);
        partitionIds.addInt(block.partitionId);
        epochs.addLong(block.epoch);
        nextSequence = outcome.previousSessionSequence();
        return true;
    }

    /** Sends the collected outcomes that the gateway can buffer, in ascending order, one batch per emitter. */
    private void sendInterval() {
        int lastIndex = Math.max(0, epochs.size() - remainingCount);
        int count = 0;
        for (int i = epochs.size() - 1; i >= lastIndex; i--) {
            batch.putBytes(count++ * OUTCOME_LENGTH, collected, i * OUTCOME_LENGTH, OUTCOME_LENGTH);
            if (i == lastIndex
                    || epochs.getLong(i - 1) != epochs.getLong(i)
                    || partitionIds.getInt(i - 1) != partitionIds.getInt(i)) {
                long sequence = outcome.wrap(collected, i * OUTCOME_LENGTH).sequence();
                sendOutcomes(partitionIds.getInt(i), epochs.getLong(i), sequence, batch, count);
                count = 0;
            }
        }
    }
}
