package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.feed.RecoveryRead.Progress;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import org.agrona.ExpandableArrayBuffer;

/**
 * Selects a session's chain from the stream in ascending order, so that one regeneration serves all of it.
 *
 * <p>The cursor of an idle session can be far older than its first missed outcome, so the scan does not start there. It
 * seeks: it starts at the checkpoint before a known outcome of the chain, and moves to an earlier checkpoint if the first
 * outcome that it finds has a predecessor after the cursor.
 */
final class SessionScan {
    private final SessionChainRead read;
    private final SessionChain chain;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final ExpandableArrayBuffer selected = new ExpandableArrayBuffer();
    private long nextSequence;
    /** Whether nextSequence is in the chain and may have a predecessor after the cursor. */
    private boolean seeking;

    /** chainSequence is an outcome of the chain after the read's cursor. */
    SessionScan(SessionChainRead read, SessionChain chain, long chainSequence) {
        this.read = read;
        this.chain = chain;
        seeking = read.cursor < chain.firstScannedSequence;
        nextSequence = seeking ? chainSequence : read.cursor + 1;
    }

    /** Scans at most one block. */
    Progress runStep(PairStream stream) {
        if (seeking && stream.isMissing(nextSequence)) {
            long startSequence = stream.requestScanStart(read.cursor + 1, nextSequence);
            if (startSequence == Regenerator.NO_SEQUENCE) {
                return Progress.WAITING;
            }
            nextSequence = startSequence;
            seeking = false;
        }
        Block block = stream.requestBlock(nextSequence, ReadPattern.GATEWAY_SCAN);
        return block == null ? Progress.WAITING : scanBlock(block);
    }

    private Progress scanBlock(Block block) {
        long endSequence = Math.min(block.getEndSequence(), chain.lastSequence + 1);
        long selectedSequence = read.cursor;
        int count = 0;
        seeking = false;
        for (; nextSequence < endSequence && count < read.getRemainingCount(); nextSequence++) {
            int offset = block.getOffset(nextSequence);
            if (outcome.wrap(block.outcomes, offset).sessionId() != chain.sessionId || !isChained(outcome)) {
                continue;
            }
            if (outcome.previousSessionSequence() > selectedSequence) {
                nextSequence = outcome.previousSessionSequence();
                seeking = true;
                return Progress.RUNNING;
            }
            selected.putBytes(count++ * OUTCOME_LENGTH, block.outcomes, offset, OUTCOME_LENGTH);
            selectedSequence = nextSequence;
            chain.firstScannedSequence = Math.min(chain.firstScannedSequence, nextSequence);
        }
        if (count > 0) {
            read.sendOutcomes(block.partitionId, block.epoch, selectedSequence, selected, count);
        }
        return nextSequence > chain.lastSequence || read.getRemainingCount() == 0
                ? Progress.FINISHED
                : Progress.RUNNING;
    }

    private static boolean isChained(OutcomeDecoder outcome) {
        OutcomeType type = outcome.outcomeType();
        return type != OutcomeType.CONTROL && type != OutcomeType.SESSION_SUPERSEDED;
    }
}
