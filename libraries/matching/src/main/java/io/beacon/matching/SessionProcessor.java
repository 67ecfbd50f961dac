package io.beacon.matching;

import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.RequestSequences.getCounter;
import static io.beacon.protocol.RequestSequences.getGeneration;

import io.beacon.protocol.codec.OutcomeReason;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies the section "Sessions" of docs/matching-rules.md. */
final class SessionProcessor {
    private final PairControls controls;
    private final SessionTable sessions;
    private final SessionDeadlines deadlines;
    private final AccountScans scans;
    private final OutcomeWriter outcomes;
    private final GracePeriods gracePeriods;
    /** The sessions that the last GATEWAY_LOST entry disconnects. */
    private int[] lostSessionIndexes = new int[0];

    private int disconnectedSessionCount;
    private boolean skipsGracePeriods;

    SessionProcessor(
            PairControls controls,
            SessionTable sessions,
            SessionDeadlines deadlines,
            AccountScans scans,
            OutcomeWriter outcomes) {
        this.deadlines = deadlines;
        this.controls = controls;
        this.sessions = sessions;
        this.scans = scans;
        this.outcomes = outcomes;
        gracePeriods = new GracePeriods(sessions, deadlines, outcomes);
    }

    void applyFence(long entry) {
        int index = findOrAddSession(entry);
        long session = sessions.getAddress(index);
        boolean hadCancelOnDisconnect = SessionTable.hasCancelOnDisconnect(session);
        int previousGeneration = getGeneration(SessionTable.getRequestSequence(session));
        SessionDeadline previousPeriod = findGracePeriod(index);
        if (admitEntry(entry, index, session)) {
            long outcome = outcomes.appendControl(entry, OutcomeReason.NONE);
            OutcomeWriter.setPreviousSessionSequence(outcome, SessionTable.getChainEnd(session));
            if (controls.getRulesVersion() >= 3) {
                outcomes.setFenceTimestamps(outcome, session);
                OutcomeWriter.setAccountHasOrders(outcome, sessions.hasAccountOrders(session));
            }
            boolean cancelsOrders;
            if (controls.getRulesVersion() >= 5) {
                cancelsOrders = gracePeriods.applyEntry(entry, index, previousGeneration, hadCancelOnDisconnect);
                OutcomeWriter.setDeadlineRunning(outcome, gracePeriods.isDeadlineRunning(index));
            } else {
                int graceMillis = controls.getRulesVersion() == 4 ? GracePeriods.getPeriodMillis(entry) : 0;
                cancelsOrders = stopDeadline(entry, index, graceMillis)
                        || (hadCancelOnDisconnect && (previousPeriod == null || graceMillis == 0));
            }
            if (cancelsOrders) {
                scans.cancelSessionOrders(index, OutcomeReason.DISCONNECTED);
            }
        }
    }

    void applyEnd(long entry) {
        int index = findOrAddSession(entry);
        long session = sessions.getAddress(index);
        boolean hadCancelOnDisconnect = SessionTable.hasCancelOnDisconnect(session);
        int previousGeneration = getGeneration(SessionTable.getRequestSequence(session));
        if (admitEntry(entry, index, session)) {
            outcomes.appendControl(entry, OutcomeReason.NONE);
            if (controls.getRulesVersion() >= 5) {
                clearCancelOnDisconnect(index);
                if (gracePeriods.applyEntry(entry, index, previousGeneration, hadCancelOnDisconnect)) {
                    scans.cancelSessionOrders(index, OutcomeReason.DISCONNECTED);
                }
            } else if (EntryRecord.hasCancelOnDisconnect(entry)) {
                endProtectedLogin(index, EntryRecord.getRelatedId(entry) == 0);
            }
        }
    }

    void startRevocation(long entry) {
        int index = findOrAddSession(entry);
        sessions.setRevoked(sessions.getWritableAddress(index));
        clearCancelOnDisconnect(index);
        scans.cancelSessionOrders(index, OutcomeReason.KEY_REVOKED);
    }

    void setSessionDisabled(long entry, boolean disabled) {
        sessions.setDisabled(sessions.getWritableAddress(findOrAddSession(entry)), disabled);
    }

    void applyGatewayLost(long entry) {
        outcomes.appendControl(entry, OutcomeReason.NONE);
        lostSessionIndexes = sessions.listCancelOnDisconnectSessions(EntryRecord.getGatewayId(entry));
        disconnectedSessionCount = 0;
        skipsGracePeriods = EntryRecord.getQuantity(entry) == 1;
    }

    /** Returns whether a GATEWAY_LOST entry has sessions left to visit. */
    boolean isActive() {
        return disconnectedSessionCount < lostSessionIndexes.length;
    }

    /** Visits sessions until one has orders to scan or workBudget is used, and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && !scans.isActive() && remainingBudget > 0; remainingBudget--) {
            disconnectLostSession(lostSessionIndexes[disconnectedSessionCount++]);
        }
        return remainingBudget;
    }

    int findOrAddSession(long entry) {
        return sessions.findOrAddSession(EntryRecord.getSessionId(entry), EntryRecord.getAccountId(entry));
    }

    /** Returns false if the entry is superseded or a duplicate. Otherwise session becomes writable. */
    boolean admitEntry(long entry, int sessionIndex, long session) {
        long requestSequence = EntryRecord.getRequestSequence(entry);
        long storedSequence = SessionTable.getRequestSequence(session);
        if (requestSequence > storedSequence
                || (controls.getRulesVersion() >= 5 && GracePeriods.isRepeatedFence(entry, storedSequence))) {
            sessions.prepareLineWrite(sessionIndex);
            sessions.setRequestSequence(session, requestSequence);
            sessions.setConnection(session, EntryRecord.getGatewayId(entry), EntryRecord.hasCancelOnDisconnect(entry));
            return true;
        }
        if (getGeneration(requestSequence) < getGeneration(storedSequence)) {
            outcomes.appendSuperseded(
                    EntryRecord.getSessionId(entry),
                    EntryRecord.getGatewayId(entry),
                    createRequestSequence(getGeneration(storedSequence), 0),
                    OutcomeReason.NONE);
        } else if (controls.getRulesVersion() >= 2 && getCounter(storedSequence) == MAX_COUNTER) {
            outcomes.appendSuperseded(
                    EntryRecord.getSessionId(entry),
                    EntryRecord.getGatewayId(entry),
                    storedSequence,
                    OutcomeReason.DISCONNECTED);
        }
        return false;
    }

    /** A session whose chain is empty has no order here, so its login continues, and no deadline may cancel its later orders. */
    private void disconnectLostSession(int index) {
        long session = sessions.getAddress(index);
        if (controls.getRulesVersion() >= 2 && SessionTable.getChainEnd(session) != 0) {
            long endSequence = SessionTable.getRequestSequence(session) | MAX_COUNTER;
            sessions.setRequestSequence(sessions.prepareWrite(session), endSequence);
            outcomes.appendSuperseded(
                    SessionTable.getSessionId(session),
                    SessionTable.getGatewayId(session),
                    endSequence,
                    OutcomeReason.DISCONNECTED);
        } else if (findGracePeriod(index) != null) {
            clearCancelOnDisconnect(index);
            return;
        }
        if (controls.getRulesVersion() < 5) {
            endProtectedLogin(index, true);
            return;
        }
        clearCancelOnDisconnect(index);
        if (skipsGracePeriods
                || gracePeriods.endLogin(index, getGeneration(SessionTable.getRequestSequence(session)))) {
            scans.cancelSessionOrders(index, OutcomeReason.DISCONNECTED);
        }
    }

    /** Applies cancel-on-disconnect up to rules version 4. Without newPeriod, the deadline that the login's fence has stopped runs again. */
    private void endProtectedLogin(int index, boolean newPeriod) {
        SessionDeadline deadline = findGracePeriod(index);
        clearCancelOnDisconnect(index);
        if (deadline == null) {
            scans.cancelSessionOrders(index, OutcomeReason.DISCONNECTED);
        } else {
            deadlines.storeDeadline(
                    (newPeriod ? deadline.withStartNanos(outcomes.getTimestampNanos()) : deadline).withRunning(true));
        }
    }

    /** Returns null unless the session's current login has a grace period. */
    private @Nullable SessionDeadline findGracePeriod(int index) {
        SessionDeadline deadline = deadlines.findDeadline(index);
        int generation = getGeneration(SessionTable.getRequestSequence(sessions.getAddress(index)));
        return deadline != null && deadline.generation() == generation ? deadline : null;
    }

    /** Stores the fence's grace period, up to rules version 4. Returns whether the fence ends a running one with the cancellation. */
    private boolean stopDeadline(long fence, int index, int graceMillis) {
        SessionDeadline stored = deadlines.findDeadline(index);
        SessionDeadline running = stored != null && stored.running() ? stored : null;
        long nowNanos = EntryRecord.getTimestampNanos(fence);
        if (graceMillis > 0) {
            long deadlineNanos =
                    running != null ? running.deadlineNanos() : nowNanos + TimeUnit.MILLISECONDS.toNanos(graceMillis);
            deadlines.storeDeadline(new SessionDeadline(
                    index, getGeneration(EntryRecord.getRequestSequence(fence)), graceMillis, deadlineNanos, false));
        } else if (running != null) {
            deadlines.storeDeadline(running.withRunning(false));
        }
        return running != null && (graceMillis == 0 || running.deadlineNanos() <= nowNanos);
    }

    private void clearCancelOnDisconnect(int index) {
        long session = sessions.getWritableAddress(index);
        sessions.setConnection(session, SessionTable.getGatewayId(session), false);
    }
}
