package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers ReadSessionOutcomes. A chain is linked backward and is sent forward. To bound memory, the walk keeps only one
 * interval of outcomes and the last sequence of each later interval, which it walks again when that interval is due.
 */
final class SessionChainRead extends RecoveryRead {
    private static final Logger LOG = LoggerFactory.getLogger(SessionChainRead.class);
    private static final int INTERVAL_OUTCOME_COUNT = 256;

    private final int sessionId;
    private final long lastSequence;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    /** The last sequence of each interval found so far, descending. Later requests for the same chain share it. */
    private final LongArrayList intervalEnds;
    /** The outcomes of the current interval, and their emitters, in descending order. */
    private final ExpandableArrayBuffer collected = new ExpandableArrayBuffer();

    private final IntArrayList partitionIds = new IntArrayList();
    private final LongArrayList epochs = new LongArrayList();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    private int intervalIndex;
    private long nextSequence;

    SessionChainRead(
            Connection connection,
            MessageBuffer message,
            ReadSessionOutcomesDecoder request,
            LongArrayList intervalEnds) {
        super(connection, message, request.pairId(), request.requestId(), request.cursor());
        sessionId = request.sessionId();
        lastSequence = request.lastSequence();
        this.intervalEnds = intervalEnds;
        if (intervalEnds.isEmpty()) {
            intervalEnds.addLong(lastSequence);
        }
        int index = intervalEnds.size() - 1;
        while (index > 0 && intervalEnds.getLong(index) <= cursor) {
            index--;
        }
        startInterval(index);
    }

    @Override
    long getRequiredSequence() {
        return lastSequence;
    }

    @Override
    Progress runStep(PairStream stream) {
        if (lastSequence <= cursor) {
            sendBatch(0, 0, lastSequence, batch, 0, 0);
            return Progress.FINISHED;
        }
        Block block = null;
        while (nextSequence > cursor && epochs.size() < INTERVAL_OUTCOME_COUNT) {
            if (block == null || nextSequence < block.firstSequence) {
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
            if (intervalIndex + 1 == intervalEnds.size()) {
                intervalEnds.addLong(nextSequence);
            }
            startInterval(intervalIndex + 1);
            return Progress.RUNNING;
        }
        sendInterval();
        if (intervalIndex == 0) {
            return Progress.FINISHED;
        }
        startInterval(intervalIndex - 1);
        return Progress.RUNNING;
    }

    @Override
    boolean isRepeatedBy(RecoveryRead other) {
        return other instanceof SessionChainRead read
                && read.pairId == pairId
                && read.cursor == cursor
                && read.sessionId == sessionId
                && read.lastSequence == lastSequence;
    }

    private void startInterval(int index) {
        intervalIndex = index;
        nextSequence = intervalEnds.getLong(index);
        partitionIds.clear();
        epochs.clear();
    }

    /** Returns false if the outcome belongs to another session; such a request gets no answer. */
    private boolean collectOutcome(Block block) {
        int offset = block.getOffset(nextSequence);
        if (outcome.wrap(block.outcomes, offset).sessionId() != sessionId) {
            LOG.error(
                    "outcome is not in the session's chain: pairId={}, sequence={}, expectedSessionId={}, sessionId={}",
                    pairId,
                    nextSequence,
                    sessionId,
                    outcome.sessionId());
            return false;
        }
        collected.putBytes(epochs.size() * OUTCOME_LENGTH, block.outcomes, offset, OUTCOME_LENGTH);
        partitionIds.addInt(block.partitionId);
        epochs.addLong(block.epoch);
        nextSequence = outcome.previousSessionSequence();
        return true;
    }

    /** Sends the collected outcomes in ascending order, one batch per emitter. */
    private void sendInterval() {
        int length = 0;
        for (int i = epochs.size() - 1; i >= 0; i--) {
            batch.putBytes(length, collected, i * OUTCOME_LENGTH, OUTCOME_LENGTH);
            length += OUTCOME_LENGTH;
            if (i == 0
                    || epochs.getLong(i - 1) != epochs.getLong(i)
                    || partitionIds.getInt(i - 1) != partitionIds.getInt(i)) {
                long sequence = outcome.wrap(collected, i * OUTCOME_LENGTH).sequence();
                sendBatch(partitionIds.getInt(i), epochs.getLong(i), sequence, batch, 0, length);
                length = 0;
            }
        }
    }
}
