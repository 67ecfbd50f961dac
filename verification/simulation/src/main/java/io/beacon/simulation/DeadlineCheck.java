package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one pair's outcomes in order. No grace period or cancel_all_after may end before the time that its client requested, and no
 * order may trade over 25 ms after it. Only what is wrong for every time within the outcomes' bounds is a violation.
 */
final class DeadlineCheck {
    private static final long MAX_LATENESS_NANOS = 25 * MILLISECOND;

    /** What a client requested, and the time at which a gateway sent LoginAccepted. */
    record Login(boolean cancelOnDisconnect, int graceMillis, long acceptedNanos) {}

    interface Requests {
        /** Returns null if the login of head was never accepted. */
        @Nullable
        Login findAcceptedLogin(OutcomeDecoder head);

        int getTimeoutMillis(OutcomeDecoder ack);
    }

    /** stop is the accepted login or the next cancel_all_after, which ends the period unless it has expired. */
    private record Period(
            TimedOutcome start, long nanos, @Nullable TimedOutcome stop) {
        boolean mayCancel(TimedOutcome order, TimedOutcome now) {
            return (stop == null ? now : stop).getMaxNanosSince(start) >= nanos
                    && (stop == null || order.isBefore(stop))
                    && (order.isBefore(start) || order.getMinNanosSince(start) <= nanos + MAX_LATENESS_NANOS);
        }

        boolean mustCancel(TimedOutcome order, TimedOutcome now) {
            return (stop == null ? now : stop).getMinNanosSince(start) > nanos + MAX_LATENESS_NANOS
                    && (order.isBefore(start) || order.getMaxNanosSince(start) < nanos)
                    && (stop == null || order.isBefore(stop));
        }
    }

    private static final class Session {
        final Deque<Period> periods = new ArrayDeque<>();
        int acceptedGeneration;

        /** The login of acceptedGeneration, until it ends. */
        @Nullable
        Login login;
    }

    private final int pairId;
    private final Requests requests;
    private final Coverage coverage;
    private final Map<Integer, Session> sessionsById = new HashMap<>();
    private final Map<Integer, Deque<Period>> periodsByAccountId = new HashMap<>();
    private final Map<Long, TimedOutcome> acksByOrderId = new HashMap<>();

    DeadlineCheck(int pairId, Requests requests, Coverage coverage) {
        this.pairId = pairId;
        this.requests = requests;
        this.coverage = coverage;
    }

    void checkOutcome(TimedOutcome timed) {
        OutcomeDecoder outcome = timed.outcome();
        if (outcome.outcomeType() == OutcomeType.ACCEPTED
                || outcome.outcomeType() == OutcomeType.REJECTED
                || timed.hasType(OutcomeType.CONTROL, EntryType.SESSION_FENCE)
                || timed.hasType(OutcomeType.CONTROL, EntryType.SESSION_END)) {
            updateLogin(timed);
        }
        if (timed.hasType(OutcomeType.CONTROL, EntryType.SESSION_END)
                || timed.hasType(OutcomeType.SESSION_SUPERSEDED, EntryType.GATEWAY_LOST)) {
            endLogin(getSession(outcome), timed);
        } else if (timed.hasType(OutcomeType.ACCEPTED, EntryType.NEW_ORDER)) {
            acksByOrderId.put(outcome.orderId(), timed);
        } else if (timed.hasType(OutcomeType.ACCEPTED, EntryType.CANCEL_ALL_AFTER)) {
            stopPeriod(getAccountPeriods(outcome), timed);
            int timeoutMillis = requests.getTimeoutMillis(outcome);
            if (timeoutMillis > 0) {
                getAccountPeriods(outcome).add(new Period(timed, timeoutMillis * MILLISECOND, null));
            }
        } else if (outcome.outcomeType() == OutcomeType.FILL) {
            checkFill("cancel_all_after", getAccountPeriods(outcome), timed);
            checkFill("grace period", getSession(outcome).periods, timed);
        } else if (outcome.outcomeType() == OutcomeType.CANCELLED) {
            if (outcome.reason() == OutcomeReason.CANCEL_ALL_AFTER) {
                checkCancellation("cancel_all_after", getAccountPeriods(outcome), timed);
            } else if (outcome.reason() == OutcomeReason.DISCONNECTED) {
                checkCancellation("grace period", getSession(outcome).periods, timed);
            }
        }
    }

    /** An entry of a later generation ends a login. The pair knows that a login was accepted from its first entry after that. */
    private void updateLogin(TimedOutcome head) {
        Session session = getSession(head.outcome());
        int generation = RequestSequences.getGeneration(head.outcome().requestSequence());
        if (generation <= session.acceptedGeneration) {
            return;
        }
        endLogin(session, head);
        Login login = requests.findAcceptedLogin(head.outcome());
        if (login == null) {
            coverage.countEvent("deadlines: entries of abandoned logins");
        } else if (head.earliestNanos() >= login.acceptedNanos()) {
            session.acceptedGeneration = generation;
            session.login = login;
            if (stopPeriod(session.periods, head.withEarliestNanos(login.acceptedNanos()))
                    && login.graceMillis() == 0) {
                session.periods.add(new Period(head, 0, head));
            }
        }
    }

    private static void endLogin(Session session, TimedOutcome end) {
        if (session.login != null && session.login.cancelOnDisconnect()) {
            session.periods.add(new Period(end, session.login.graceMillis() * MILLISECOND, null));
        }
        session.login = null;
    }

    /** Returns whether the last of periods had no stop yet. */
    private static boolean stopPeriod(Deque<Period> periods, TimedOutcome stop) {
        if (periods.isEmpty() || periods.getLast().stop() != null) {
            return false;
        }
        Period period = periods.removeLast();
        periods.add(new Period(period.start(), period.nanos(), stop));
        return true;
    }

    private void checkFill(String name, Deque<Period> periods, TimedOutcome fill) {
        TimedOutcome order = getOrder(fill);
        for (Period period : periods) {
            if (period.mustCancel(order, fill)) {
                throw new Violation("an order traded after its " + name + ": pairId=" + pairId + ", sessionId="
                        + fill.outcome().sessionId() + ", order=" + order + ", fill=" + fill + ", " + period);
            }
        }
    }

    private void checkCancellation(String name, Deque<Period> periods, TimedOutcome cancellation) {
        TimedOutcome order = getOrder(cancellation);
        coverage.countEvent("deadlines: orders cancelled by " + name);
        if (periods.stream().noneMatch(period -> period.mayCancel(order, cancellation))) {
            throw new Violation("an order was cancelled before the end of its " + name + ": pairId=" + pairId
                    + ", sessionId=" + cancellation.outcome().sessionId() + ", order=" + order + ", cancellation="
                    + cancellation + ", lastPeriod=" + periods.peekLast());
        }
    }

    private TimedOutcome getOrder(TimedOutcome report) {
        return Objects.requireNonNull(acksByOrderId.get(report.outcome().orderId()));
    }

    private Session getSession(OutcomeDecoder outcome) {
        return sessionsById.computeIfAbsent(outcome.sessionId(), key -> new Session());
    }

    private Deque<Period> getAccountPeriods(OutcomeDecoder outcome) {
        return periodsByAccountId.computeIfAbsent(outcome.accountId(), key -> new ArrayDeque<>());
    }
}
