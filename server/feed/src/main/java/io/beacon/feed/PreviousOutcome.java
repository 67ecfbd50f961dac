package io.beacon.feed;

import io.beacon.cluster.OwnerConfirmations;
import io.beacon.cluster.PartitionLinks;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;

/**
 * The outcome before a subscription's next one. After a restore or an accepted loss, a pair reuses sequence numbers, so only
 * this outcome's timestamp shows whether the subscriber has the stream's history.
 */
final class PreviousOutcome {
    private long timestampNanos;
    private boolean needsComparison;

    /** The request for the owner's last sequence, or 0. */
    private long confirmationRequestId;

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
     * Returns whether the owner has confirmed, since the first call, that its outcomes end before sequence. The subscriber's
     * outcome must also be older than that end, because a feed that follows the journal can be ahead of a slow owner.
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
        return response != null && findTimestampNanos(stream, response.lastSequence()) > timestampNanos;
    }

    /** Returns 0 if the outcome is not in memory. */
    private static long findTimestampNanos(PairStream stream, long sequence) {
        Block block = sequence > 0 && sequence <= stream.getLastSequence() ? stream.requestChainBlock(sequence) : null;
        return block == null ? 0 : readTimestampNanos(block, sequence);
    }

    private static long readTimestampNanos(Block block, long sequence) {
        return block.outcomes.getLong(
                block.getOffset(sequence) + OutcomeDecoder.timestampNanosEncodingOffset(), OutcomeDecoder.BYTE_ORDER);
    }
}
