package io.beacon.reference;

import org.agrona.DirectBuffer;

/** Receives the outcomes of an entry, in sequence order. */
@FunctionalInterface
public interface OutcomeListener {
    /** The outcome at offset is valid only during the call. */
    void onOutcome(DirectBuffer buffer, int offset);
}
