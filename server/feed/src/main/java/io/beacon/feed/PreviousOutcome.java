package io.beacon.feed;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.routing.PartitionLinks;

/**
 * The outcome before a subscription's next one. After a restore or an accepted loss, a pair reuses sequence numbers, so only
 * this outcome's timestamp shows whether the subscriber has the stream's history.
 */
final class PreviousOutcome {
    private long timestampNanos;
    private boolean needsComparison;

    /** The request for the owner's last sequence, or 0. */
    private long confirmationRequestId;
    /** The committed end of the log in the owner's first response. */
    private long requiredEntrySequence = Long.MAX_VALUE;

    /** subscriberTimestampNanos is 0 if the subscriber sent none. */
    PreviousOutcome(long subscriberTimestampNanos) {
        timestampNanos = subscriberTimestampNanos;
        needsComparison = subscriberTimestampNanos != 0;
    }

    /** Returns 0 if the timestamp is unknown. */
    long getTimestampNanos() {
        return timestampNanos;
    }

    boolean needsComparison() {
        return needsComparison;
    }

    void recordOutcome(Block block, long sequence) {
        timestampNanos = readTimestampNanos(block, sequence);
    }

    /** Starts a regeneration only if the position is useless without the timestamp, which otherwise can remain unknown. */
    void loadIfUnknown(PairStream stream, long sequence) {
        if (timestampNanos != 0 || sequence <= 0 || sequence > stream.getLastSequence()) {
            return;
        }
        Block block = Cursors.isUnambiguous(sequence, stream.getFirstAmbiguousSequence())
                ? stream.requestChainBlock(sequence)
                : stream.requestBlock(sequence, ReadPattern.SUBSCRIPTION);
        if (block != null) {
            recordOutcome(block, sequence);
        }
    }

    /** Returns whether the stream's outcome is the subscriber's. */
    boolean tryMatchOutcome(Block block, long sequence) {
        needsComparison = readTimestampNanos(block, sequence) != timestampNanos;
        return !needsComparison;
    }

    /**
     * Returns whether the owner has confirmed, since the first call, that its outcomes end before sequence. It must have applied
     * every entry that had committed at its first response, because a feed that follows the journal can be ahead of a slow owner.
     */
    boolean pollAbsence(PairStream stream, PartitionLinks links, long sequence) {
        if (!needsComparison || sequence <= stream.getLastSequence()) {
            return false;
        }
        OwnerConfirmations confirmations =
                links.getConfirmations(stream.getPair().pairId());
        if (confirmationRequestId == 0) {
            confirmationRequestId = confirmations.requestConfirmation();
        }
        OwnerConfirmations.Response response = confirmations.findResponse(confirmationRequestId);
        if (response == null || response.committedSequence() < 0) {
            return false;
        }
        requiredEntrySequence = Math.min(requiredEntrySequence, response.committedSequence());
        if (response.appliedSequence() < requiredEntrySequence) {
            confirmationRequestId = confirmations.requestConfirmation();
            return false;
        }
        return response.lastSequence() < sequence;
    }

    private static long readTimestampNanos(Block block, long sequence) {
        return block.outcomes.getLong(
                block.getOffset(sequence) + OutcomeDecoder.timestampNanosEncodingOffset(), OutcomeDecoder.BYTE_ORDER);
    }
}
