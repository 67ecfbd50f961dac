package io.beacon.matching;

import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static io.beacon.protocol.RequestSequences.getCounter;
import static io.beacon.protocol.RequestSequences.getGeneration;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;

/**
 * Applies the section "Grace periods" of docs/matching-rules.md, from rules version 5. A deadline starts when a login ends. While it
 * runs, only an accepted login changes it.
 */
final class GracePeriods {
    private final SessionTable sessions;
    private final SessionDeadlines deadlines;
    private final OutcomeWriter outcomes;

    GracePeriods(SessionTable sessions, SessionDeadlines deadlines, OutcomeWriter outcomes) {
        this.sessions = sessions;
        this.deadlines = deadlines;
        this.outcomes = outcomes;
    }

    /** Returns whether entry is the second fence of a login, which reports its acceptance and is no duplicate. */
    static boolean isRepeatedFence(long entry, long storedRequestSequence) {
        return EntryRecord.getEntryType(entry) == EntryType.SESSION_FENCE
                && isAccepted(entry)
                && EntryRecord.getRequestSequence(entry) == storedRequestSequence
                && getCounter(storedRequestSequence) != MAX_COUNTER;
    }

    /** Returns the grace period of a SESSION_FENCE or SESSION_END, or 0. */
    static int getPeriodMillis(long entry) {
        long periodMillis = isEnd(entry) ? EntryRecord.getQuantity(entry) : EntryRecord.getRelatedId(entry);
        boolean valid = EntryRecord.hasCancelOnDisconnect(entry)
                && periodMillis > 0
                && periodMillis <= Records.MAX_CANCEL_GRACE_MILLIS;
        return valid ? (int) periodMillis : 0;
    }

    /**
     * Applies an admitted SESSION_FENCE or SESSION_END. previousGeneration and hadCancelOnDisconnect were stored before its
     * admission. Returns whether the session's orders must be cancelled.
     */
    boolean applyEntry(long entry, int sessionIndex, int previousGeneration, boolean hadCancelOnDisconnect) {
        int generation = getGeneration(EntryRecord.getRequestSequence(entry));
        int periodMillis = getPeriodMillis(entry);
        boolean cancelsOrders =
                hadCancelOnDisconnect && generation > previousGeneration && endLogin(sessionIndex, previousGeneration);
        SessionDeadline deadline = deadlines.findDeadline(sessionIndex);
        if (deadline != null && deadline.running() && isAccepted(entry)) {
            deadlines.storeDeadline(deadline.withRunning(false));
            cancelsOrders |= periodMillis == 0;
        }
        if (periodMillis > 0 && !isDeadlineRunning(sessionIndex)) {
            deadlines.storeDeadline(new SessionDeadline(sessionIndex, generation, periodMillis, 0, false)
                    .withStartNanos(outcomes.getTimestampNanos()));
        }
        if (isEnd(entry) && EntryRecord.hasCancelOnDisconnect(entry)) {
            cancelsOrders |= endLogin(sessionIndex, generation);
        }
        return cancelsOrders;
    }

    /** Ends a login with cancel-on-disconnect. Returns whether the session's orders must be cancelled. */
    boolean endLogin(int sessionIndex, int generation) {
        SessionDeadline deadline = deadlines.findDeadline(sessionIndex);
        if (deadline != null && deadline.running()) {
            return false;
        }
        if (deadline == null || deadline.generation() != generation) {
            return true;
        }
        // Without a chain, the next login need not fence this pair, and the deadline would cancel that login's orders.
        if (SessionTable.getChainEnd(sessions.getAddress(sessionIndex)) != 0) {
            deadlines.storeDeadline(
                    deadline.withStartNanos(outcomes.getTimestampNanos()).withRunning(true));
        }
        return false;
    }

    boolean isDeadlineRunning(int sessionIndex) {
        SessionDeadline deadline = deadlines.findDeadline(sessionIndex);
        return deadline != null && deadline.running();
    }

    private static boolean isAccepted(long entry) {
        return isEnd(entry) ? EntryRecord.getRelatedId(entry) == 0 : EntryRecord.getPrice(entry) == 1;
    }

    private static boolean isEnd(long entry) {
        return EntryRecord.getEntryType(entry) == EntryType.SESSION_END;
    }
}
