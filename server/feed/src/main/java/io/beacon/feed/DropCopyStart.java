package io.beacon.feed;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Environment;

/**
 * Finds the first outcome of a drop copy from "now". The pair's owner names its last outcome and its clock, and the search goes back
 * from there by the age of the request. It subtracts only readings of one clock. Time that no clock measures, that is the owner's
 * response and the interval between two epochs, makes the start earlier and never later.
 */
final class DropCopyStart {
    private static final int MAX_STEP_OUTCOME_COUNT = 2048;

    private final Environment environment;
    private final PartitionLinks links;
    private final long requestNanos;
    private long requestId;

    /** An outcome that the feed already had at requestNanos, or 0. */
    private long minSequence;

    /** The next outcome to examine, or -1 before the owner's response. */
    private long sequence = -1;

    /** The timestamp that follows outcome sequence, and how long after the request that was. */
    private long laterTimestampNanos;

    private long remainingNanos;
    private boolean laterStartsEpoch;
    private boolean hasWork;
    private boolean responseDue;

    DropCopyStart(Environment environment, PartitionLinks links, long requestNanos) {
        this.environment = environment;
        this.links = links;
        this.requestNanos = requestNanos;
    }

    void beginSearch(PairStream stream) {
        minSequence = stream.findSequenceReceivedBy(requestNanos);
        OwnerConfirmations confirmations =
                links.getConfirmations(stream.getPair().pairId());
        requestId = confirmations.requestConfirmation();
        confirmations.awaitResponse(() -> responseDue = true);
    }

    /** Returns whether the last step ended at its limit. */
    boolean hasWork() {
        return hasWork;
    }

    /** Returns the next outcome to examine, which changes whenever the search makes progress. */
    long getSearchSequence() {
        return sequence;
    }

    /** Returns the first sequence of the drop copy, or 0 if it is not known yet. */
    long continueSearch(PairStream stream) {
        hasWork = false;
        if (sequence < 0 && !applyResponse(stream) && !applyLastArrival(stream)) {
            return 0;
        }
        if (sequence > stream.getLastSequence()) {
            return 0;
        }
        OutcomeDecoder outcome = new OutcomeDecoder();
        for (int count = 0; sequence > minSequence; sequence--) {
            Block block = stream.requestBlock(sequence, ReadPattern.BACKWARD_SEARCH);
            if (block == null || ++count > MAX_STEP_OUTCOME_COUNT) {
                hasWork = block != null;
                return 0;
            }
            outcome.wrap(block.outcomes, block.getOffset(sequence));
            remainingNanos -= laterStartsEpoch ? 0 : Math.max(0, laterTimestampNanos - outcome.timestampNanos());
            if (remainingNanos < 0) {
                break;
            }
            laterTimestampNanos = outcome.timestampNanos() - getForwardStepNanos(outcome);
            laterStartsEpoch = outcome.entryType() == EntryType.EPOCH_START;
        }
        return sequence + 1;
    }

    /** From matching rules 5 on, a SESSION_TIMEOUT records each step of the owner's clock, which is not elapsed time. */
    private static long getForwardStepNanos(OutcomeDecoder outcome) {
        boolean isTimeout =
                outcome.entryType() == EntryType.SESSION_TIMEOUT && outcome.outcomeType() == OutcomeType.CONTROL;
        return isTimeout ? Math.max(0, outcome.quantity()) : 0;
    }

    private boolean applyResponse(PairStream stream) {
        OwnerConfirmations.Response response =
                links.getConfirmations(stream.getPair().pairId()).findResponse(requestId);
        if (response != null) {
            sequence = response.lastSequence();
            laterTimestampNanos = response.timestampNanos();
            remainingNanos = response.arrivalNanos() - requestNanos;
        }
        return response != null;
    }

    /** Without a response, searches from the last outcome, once the journal or a relay has completed the stream after the request. */
    private boolean applyLastArrival(PairStream stream) {
        long lagNanos = stream.getIndirectLagNanos();
        if (!responseDue
                || !stream.isCurrent()
                || lagNanos < 0
                || lagNanos + LiveSource.TICK_NANOS >= environment.getMonotonicNanos() - requestNanos) {
            return false;
        }
        sequence = stream.getLastSequence();
        remainingNanos = stream.getLastArrivalNanos() - requestNanos;
        laterStartsEpoch = true; // The time from that outcome's timestamp to its arrival is not measured.
        return true;
    }
}
