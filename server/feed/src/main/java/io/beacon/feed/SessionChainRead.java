package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import java.util.ArrayDeque;
import org.agrona.MutableDirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Responds to ReadSessionOutcomes. A chain is linked backward and is sent forward. To bound memory, the walk keeps only one
 * interval of outcomes, and the {@link SessionChain} the end of each later interval, which is walked again when it is due.
 */
final class SessionChainRead extends RecoveryRead {
    private static final Logger LOG = LoggerFactory.getLogger(SessionChainRead.class);
    private static final int INTERVAL_OUTCOME_COUNT = 256;

    private final SessionChain chain;
    private final long minTimestampNanos;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    /** The outcomes of the current interval, one per block, in ascending order. */
    private final ArrayDeque<Block> collected = new ArrayDeque<>();

    private int remainingCount;
    private long nextSequence;

    SessionChainRead(RecoveryConnection gateway, ReadSessionOutcomesDecoder request, SessionChain chain) {
        super(gateway, request.pairId(), request.requestId(), request.cursor());
        this.chain = chain;
        minTimestampNanos = request.minTimestampNanos();
        remainingCount = Math.max(1, request.maxOutcomeCount());
    }

    @Override
    long getRequiredSequence() {
        return chain.lastSequence;
    }

    @Override
    Progress runStep(PairStream stream) {
        if (chain.lastSequence <= cursor) {
            sendBatch(stream, 0, 0, chain.lastSequence, gateway.getBatchBuffer(), 0);
            return Progress.FINISHED;
        }
        if (collected.isEmpty()) {
            nextSequence = chain.findSequenceAfter(cursor);
        }
        while (nextSequence > cursor && collected.size() < INTERVAL_OUTCOME_COUNT) {
            Block block = stream.requestChainBlock(nextSequence);
            if (block == null && stream.isMissing(nextSequence)) {
                chain.addSequence(nextSequence);
                return Progress.MISSING;
            } else if (block == null) {
                return Progress.WAITING;
            } else if (!collectOutcome(stream, block)) {
                return Progress.FINISHED;
            }
        }
        if (nextSequence > cursor) {
            chain.addSequence(nextSequence);
        } else {
            sendInterval(stream);
        }
        releaseOutcomes();
        return cursor == chain.lastSequence || remainingCount == 0 ? Progress.FINISHED : Progress.RUNNING;
    }

    /** Returns what to regenerate after a step that returned MISSING. */
    ChainRegenerator.Range getMissingRange() {
        long lastSequence = chain.isWalkedPast(nextSequence) ? chain.lastSequence : nextSequence;
        return new ChainRegenerator.Range(chain.sessionId, cursor, nextSequence, lastSequence);
    }

    @Override
    void releaseOutcomes() {
        collected.clear();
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

    /** Returns false if the outcome belongs to another session; such a request gets no response. */
    private boolean collectOutcome(PairStream stream, Block block) {
        Block copy = Block.copyOutcome(
                block.partitionId, block.epoch, nextSequence, block.outcomes, block.getOffset(nextSequence));
        if (outcome.wrap(copy.outcomes, 0).sessionId() != chain.sessionId) {
            LOG.error(
                    "outcome is not in the session's chain: pairId={}, sequence={}, expectedSessionId={}, sessionId={}",
                    pairId,
                    nextSequence,
                    chain.sessionId,
                    outcome.sessionId());
            return false;
        }
        if (outcome.timestampNanos() < minTimestampNanos) {
            sendBatch(stream, 0, 0, nextSequence, gateway.getBatchBuffer(), 0);
        } else {
            collected.addFirst(copy);
            nextSequence = outcome.previousSessionSequence();
        }
        return true;
    }

    /** Sends the collected outcomes that the gateway can buffer, one batch per emitter. */
    private void sendInterval(PairStream stream) {
        MutableDirectBuffer batch = gateway.getBatchBuffer();
        int count = 0;
        while (!collected.isEmpty() && remainingCount > 0) {
            Block block = collected.removeFirst();
            batch.putBytes(count++ * OUTCOME_LENGTH, block.outcomes, 0, OUTCOME_LENGTH);
            if (--remainingCount == 0
                    || collected.isEmpty()
                    || !collected.getFirst().hasEmitter(block.partitionId, block.epoch)) {
                sendBatch(stream, block.partitionId, block.epoch, block.firstSequence, batch, count);
                count = 0;
            }
        }
    }
}
