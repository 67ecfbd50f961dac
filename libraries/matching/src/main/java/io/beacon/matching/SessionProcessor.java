package io.beacon.matching;

import static io.beacon.protocol.RequestSequences.MAX_COUNTER;
import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.RequestSequences.getCounter;
import static io.beacon.protocol.RequestSequences.getGeneration;

import io.beacon.protocol.codec.OutcomeReason;

/** Applies the section "Sessions" of docs/matching-rules.md. */
final class SessionProcessor {
    private final PairControls controls;
    private final SessionTable sessions;
    private final AccountScans scans;
    private final OutcomeWriter outcomes;
    /** The sessions that the last GATEWAY_LOST entry disconnects. */
    private int[] lostSessionIndexes = new int[0];

    private int disconnectedSessionCount;

    SessionProcessor(PairControls controls, SessionTable sessions, AccountScans scans, OutcomeWriter outcomes) {
        this.controls = controls;
        this.sessions = sessions;
        this.scans = scans;
        this.outcomes = outcomes;
    }

    void applyFence(long entry) {
        int index = findOrAddSession(entry);
        long session = sessions.getAddress(index);
        boolean hadCancelOnDisconnect = SessionTable.hasCancelOnDisconnect(session);
        if (admitEntry(entry, index, session)) {
            long outcome = outcomes.appendControl(entry, OutcomeReason.NONE);
            OutcomeWriter.setPreviousSessionSequence(outcome, SessionTable.getChainEnd(session));
            if (controls.getRulesVersion() >= 3) {
                outcomes.setFenceTimestamps(outcome, session);
                OutcomeWriter.setAccountHasOrders(outcome, sessions.hasAccountOrders(session));
            }
            if (hadCancelOnDisconnect) {
                scans.cancelSessionOrders(index, OutcomeReason.DISCONNECTED);
            }
        }
    }

    void applyEnd(long entry) {
        int index = findOrAddSession(entry);
        if (admitEntry(entry, index, sessions.getAddress(index))) {
            outcomes.appendControl(entry, OutcomeReason.NONE);
            if (EntryRecord.hasCancelOnDisconnect(entry)) {
                disconnectSession(index, OutcomeReason.DISCONNECTED);
            }
        }
    }

    void startRevocation(long entry) {
        int index = findOrAddSession(entry);
        sessions.setRevoked(sessions.getWritableAddress(index));
        disconnectSession(index, OutcomeReason.KEY_REVOKED);
    }

    void setSessionDisabled(long entry, boolean disabled) {
        sessions.setDisabled(sessions.getWritableAddress(findOrAddSession(entry)), disabled);
    }

    void applyGatewayLost(long entry) {
        outcomes.appendControl(entry, OutcomeReason.NONE);
        lostSessionIndexes = sessions.listCancelOnDisconnectSessions(EntryRecord.getGatewayId(entry));
        disconnectedSessionCount = 0;
    }

    /** Returns whether a GATEWAY_LOST entry has sessions left to visit. */
    boolean isActive() {
        return disconnectedSessionCount < lostSessionIndexes.length;
    }

    /** Visits sessions until one has orders to scan or workBudget is used, and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && !scans.isActive() && remainingBudget > 0; remainingBudget--) {
            int index = lostSessionIndexes[disconnectedSessionCount++];
            endLostLogin(sessions.getAddress(index));
            disconnectSession(index, OutcomeReason.DISCONNECTED);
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
        if (requestSequence > storedSequence) {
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

    /** A session whose chain is empty has no order here, so its login continues. */
    private void endLostLogin(long session) {
        if (controls.getRulesVersion() >= 2 && SessionTable.getChainEnd(session) != 0) {
            long endSequence = SessionTable.getRequestSequence(session) | MAX_COUNTER;
            sessions.setRequestSequence(sessions.prepareWrite(session), endSequence);
            outcomes.appendSuperseded(
                    SessionTable.getSessionId(session),
                    SessionTable.getGatewayId(session),
                    endSequence,
                    OutcomeReason.DISCONNECTED);
        }
    }

    private void disconnectSession(int index, OutcomeReason reason) {
        long session = sessions.getAddress(index);
        sessions.prepareWrite(session);
        sessions.setConnection(session, SessionTable.getGatewayId(session), false);
        scans.cancelSessionOrders(index, reason);
    }
}
