package io.beacon.simulation;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;

/**
 * An outcome, and the bounds of the simulated time at which its owner received the entry.
 *
 * @param maxGainNanos how much too much the pair's owners may have counted at all changes of owner so far
 * @param maxLossNanos how much too little
 */
record TimedOutcome(
        OutcomeDecoder outcome, long earliestNanos, long latestNanos, long maxGainNanos, long maxLossNanos) {

    boolean hasType(OutcomeType outcomeType, EntryType entryType) {
        return outcome.outcomeType() == outcomeType && outcome.entryType() == entryType;
    }

    boolean isBefore(TimedOutcome other) {
        return outcome.sequence() < other.outcome.sequence();
    }

    /** Returns the least time that the owners may count from start to this outcome. */
    long getMinNanosSince(TimedOutcome start) {
        return earliestNanos - start.latestNanos - (maxLossNanos - start.maxLossNanos);
    }

    long getMaxNanosSince(TimedOutcome start) {
        return latestNanos - start.earliestNanos + (maxGainNanos - start.maxGainNanos);
    }

    TimedOutcome withEarliestNanos(long nanos) {
        return new TimedOutcome(outcome, nanos, latestNanos, maxGainNanos, maxLossNanos);
    }

    @Override
    public String toString() {
        return "[" + outcome.outcomeType() + " of " + outcome.entryType() + ", sequence=" + outcome.sequence()
                + ", earliestNanos=" + earliestNanos + ", latestNanos=" + latestNanos + ", maxGainNanos=" + maxGainNanos
                + ", maxLossNanos=" + maxLossNanos + "]";
    }
}
