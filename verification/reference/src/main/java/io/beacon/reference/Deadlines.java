package io.beacon.reference;

import io.beacon.protocol.codec.OutcomeReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The section "Deadlines" of docs/matching-rules.md. */
final class Deadlines {
    private record Expiry(long deadlineNanos, Runnable action) {}

    private final List<Session> sessions;
    private final AccountScans scans;
    private final Map<Integer, Long> cancelDeadlineNanosByAccountId = new HashMap<>();

    /** No running deadline is earlier, so most entries need no visit of the sessions. */
    private long minDeadlineNanos = Long.MAX_VALUE;

    /** sessions is a view of the pair's sessions, in the order in which it first saw them. */
    Deadlines(List<Session> sessions, AccountScans scans) {
        this.sessions = sessions;
        this.scans = scans;
    }

    void startGracePeriod(Session session, long deadlineNanos) {
        session.deadlineRunning = true;
        session.deadlineNanos = deadlineNanos;
        minDeadlineNanos = Math.min(minDeadlineNanos, deadlineNanos);
    }

    void startCancelDeadline(int accountId, long deadlineNanos) {
        cancelDeadlineNanosByAccountId.put(accountId, deadlineNanos);
        minDeadlineNanos = Math.min(minDeadlineNanos, deadlineNanos);
    }

    void stopCancelDeadline(int accountId) {
        cancelDeadlineNanosByAccountId.remove(accountId);
    }

    void shiftDeadlines(long offsetNanos) {
        sessions.forEach(session -> session.deadlineNanos += offsetNanos);
        cancelDeadlineNanosByAccountId.replaceAll((accountId, deadlineNanos) -> deadlineNanos + offsetNanos);
        minDeadlineNanos = Long.MIN_VALUE;
    }

    void expireDeadlines(long maxNanos) {
        if (maxNanos < minDeadlineNanos) {
            return;
        }
        List<Expiry> running = new ArrayList<>();
        for (Session session : sessions) {
            if (session.deadlineRunning) {
                running.add(new Expiry(session.deadlineNanos, () -> {
                    session.deadlineRunning = false;
                    scans.cancelSessionOrders(session, OutcomeReason.DISCONNECTED);
                }));
            }
        }
        Set<Integer> visitedAccountIds = new HashSet<>();
        for (Session session : sessions) {
            Long deadlineNanos = cancelDeadlineNanosByAccountId.get(session.accountId);
            if (deadlineNanos != null && visitedAccountIds.add(session.accountId)) {
                running.add(new Expiry(deadlineNanos, () -> {
                    stopCancelDeadline(session.accountId);
                    scans.cancelOrders(session.accountId, order -> true, OutcomeReason.CANCEL_ALL_AFTER);
                }));
            }
        }
        running.sort(Comparator.comparingLong(Expiry::deadlineNanos));
        minDeadlineNanos = Long.MAX_VALUE;
        for (Expiry expiry : running) {
            if (expiry.deadlineNanos() > maxNanos) {
                minDeadlineNanos = expiry.deadlineNanos();
                return;
            }
            expiry.action().run();
        }
    }
}
