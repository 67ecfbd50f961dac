package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Responds to ReadSessionOutcomes. A chain is linked backward and is sent forward. To bound memory, the walk keeps only one
 * interval of outcomes, and the {@link SessionChain} the end of each later interval, which is walked again when it is due.
 */
final class SessionChainRead extends RecoveryRead {
    private static final Logger LOG = LoggerFactory.getLogger(SessionChainRead.class);
    private static final int INTERVAL_OUTCOME_COUNT = 256;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SessionChain chain;
    private final long stopTimestampNanos;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    /** The outcomes of the current interval, one per block, in ascending order. */
    private final ArrayDeque<Block> collected = new ArrayDeque<>();

    /** Not null until the read knows the outcome after which it starts. */
    private SessionChain.@Nullable TimeSearch search;

    private int remainingCount;
    private long nextSequence;
    private long lastProgressNanos;

    SessionChainRead(RecoveryConnection gateway, ReadSessionOutcomesDecoder request, SessionChain chain) {
        super(gateway, request.pairId(), request.requestId(), request.cursor());
        this.chain = chain;
        lastProgressNanos = gateway.getMonotonicNanos();
        stopTimestampNanos = request.stopTimestampNanos();
        search = request.minTimestampNanos() == 0 ? null : chain.findOrStartSearch(request.minTimestampNanos());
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
        if (search != null) {
            return advanceSearch(stream, search);
        }
        if (collected.isEmpty()) {
            nextSequence = chain.findSequenceAfter(cursor);
        }
        while (nextSequence > cursor && collected.size() < INTERVAL_OUTCOME_COUNT) {
            Progress progress = readOutcome(stream);
            if (progress != Progress.RUNNING) {
                return progress;
            }
        }
        if (nextSequence > cursor) {
            recordWalkProgress(stream);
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

    /** Timestamps can decrease along a chain, so the search does not end at the first outcome that is too old. */
    private Progress advanceSearch(PairStream stream, SessionChain.TimeSearch current) {
        while (current.nextSequence > cursor) {
            nextSequence = current.nextSequence;
            if (collected.size() == INTERVAL_OUTCOME_COUNT) {
                recordWalkProgress(stream);
                releaseOutcomes();
                return Progress.RUNNING;
            }
            Progress progress = readOutcome(stream);
            if (progress != Progress.RUNNING) {
                return progress;
            }
            if (outcome.timestampNanos() >= current.minTimestampNanos) {
                current.cursor = nextSequence;
            }
            current.nextSequence = outcome.timestampNanos() < stopTimestampNanos ? 0 : nextSequence;
        }
        search = null;
        releaseOutcomes();
        if (current.cursor > cursor) {
            sendBatch(stream, 0, 0, current.cursor, gateway.getBatchBuffer(), 0);
        }
        return cursor == chain.lastSequence ? Progress.FINISHED : Progress.RUNNING;
    }

    /** The empty batch keeps the gateway's login from timing out while the walk advances. */
    private void recordWalkProgress(PairStream stream) {
        chain.addSequence(nextSequence);
        long nowNanos = gateway.getMonotonicNanos();
        if (!collected.isEmpty() && nowNanos - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = nowNanos;
            sendBatch(stream, 0, 0, cursor, gateway.getBatchBuffer(), 0);
        }
    }

    /** Returns RUNNING if it has collected the outcome nextSequence. */
    private Progress readOutcome(PairStream stream) {
        Block block = stream.requestChainBlock(nextSequence);
        if (block == null && stream.isMissing(nextSequence) && !stream.requestCopy(nextSequence)) {
            recordWalkProgress(stream);
            return Progress.MISSING;
        } else if (block == null) {
            return Progress.WAITING;
        }
        return collectOutcome(block) ? Progress.RUNNING : Progress.FINISHED;
    }

    /** Returns false if the outcome belongs to another session; such a request gets no response. */
    private boolean collectOutcome(Block block) {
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
        collected.addFirst(copy);
        nextSequence = Continuations.getPreviousChainSequence(outcome);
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
