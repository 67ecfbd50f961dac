package io.beacon.sink;

import io.beacon.client.PairEvent;
import io.beacon.client.Report;
import io.beacon.protocol.codec.OutcomeReason;

/** A pair's last processed outcome, with the fee rates that apply after it. */
record Cursor(long sequence, long timestampNanos, boolean fundsCheck, int makerFeePpm, int takerFeePpm) {
    Cursor advanceTo(Report outcome) {
        if (outcome.pairEvent() instanceof PairEvent.FundsRules rules && outcome.reason() == OutcomeReason.NONE) {
            return new Cursor(
                    outcome.sequence(),
                    outcome.timestampNanos(),
                    fundsCheck || rules.fundsCheck(),
                    rules.makerFeePpm(),
                    rules.takerFeePpm());
        }
        return new Cursor(outcome.sequence(), outcome.timestampNanos(), fundsCheck, makerFeePpm, takerFeePpm);
    }
}
