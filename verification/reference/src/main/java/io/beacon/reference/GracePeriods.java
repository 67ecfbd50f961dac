package io.beacon.reference;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;

/** The section "Grace periods" of docs/matching-rules.md, from rules version 5. A result of true means that the session's orders are cancelled. */
final class GracePeriods {
    private final EntryDecoder entry;
    private final Deadlines deadlines;

    GracePeriods(EntryDecoder entry, Deadlines deadlines) {
        this.entry = entry;
        this.deadlines = deadlines;
    }

    boolean isAcceptedFence() {
        return entry.entryType() == EntryType.SESSION_FENCE && entry.price() == 1;
    }

    /** Applies an admitted SESSION_FENCE or SESSION_END. The other arguments were stored before its admission. */
    boolean applyLoginEntry(Session session, int previousGeneration, boolean previousCancelOnDisconnect) {
        boolean isEnd = entry.entryType() == EntryType.SESSION_END;
        boolean cancelOnDisconnect = entry.cancelOnDisconnect() == BooleanType.TRUE;
        long periodMillis = isEnd ? entry.quantity() : entry.relatedId();
        boolean hasPeriod = cancelOnDisconnect && periodMillis >= 1 && periodMillis <= 60_000;
        int generation = RequestSequences.getGeneration(entry.requestSequence());
        boolean cancelsOrders = false;
        if (generation > previousGeneration && previousCancelOnDisconnect) {
            cancelsOrders = endLogin(session, previousGeneration);
        }
        if ((isEnd ? entry.relatedId() == 0 : isAcceptedFence()) && session.deadlineRunning) {
            session.deadlineRunning = false;
            cancelsOrders |= !hasPeriod;
        }
        if (!session.deadlineRunning && hasPeriod) {
            session.graceGeneration = generation;
            session.graceNanos = periodMillis * 1_000_000;
            session.deadlineNanos = entry.timestampNanos() + session.graceNanos;
        }
        if (isEnd && cancelOnDisconnect) {
            session.cancelOnDisconnect = false;
            cancelsOrders |= endLogin(session, generation);
        }
        return cancelsOrders;
    }

    boolean endLogin(Session session, int generation) {
        if (session.deadlineRunning) {
            return false;
        }
        if (session.graceGeneration == null || session.graceGeneration != generation) {
            return true;
        }
        if (session.chainEndSequence != 0) {
            deadlines.startGracePeriod(session, entry.timestampNanos() + session.graceNanos);
        }
        return false;
    }
}
