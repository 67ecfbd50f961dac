package io.beacon.matching;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.RequestSequences.getCounter;
import static io.beacon.protocol.RequestSequences.getGeneration;

import io.beacon.protocol.PairBitmaps;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.OutcomeReason;

/** Applies the section "Session registry" of docs/matching-rules.md. */
final class SessionRegistry {
    private final SessionTable sessions;
    private final SessionPairSets pairSets;
    private final OutcomeWriter outcomes;
    private int reportedSessionIndex;
    private int nextPairRecord = RecordPool.NO_RECORD;

    SessionRegistry(SessionTable sessions, SessionPairSets pairSets, OutcomeWriter outcomes) {
        this.pairSets = pairSets;
        this.sessions = sessions;
        this.outcomes = outcomes;
    }

    void applyLogin(long entry) {
        int index = sessions.findOrAddSession(EntryRecord.getSessionId(entry), EntryRecord.getAccountId(entry));
        long session = sessions.getAddress(index);
        long nonce = EntryRecord.getClientOrderId(entry);
        // The client selects a numbered login's nonce, so a repetition can be another connection's, which needs a
        // result.
        boolean numbered = isNumbered(entry);
        if (!numbered && SessionTable.hasLoginNonce(session, nonce)) {
            return;
        }
        if (SessionTable.getAccountId(session) != EntryRecord.getAccountId(entry)) {
            outcomes.appendControl(entry, OutcomeReason.ACCOUNT_MISMATCH);
            return;
        }
        if (SessionTable.hasLaterLogin(session, nonce) || (numbered && isStaleNumberedLogin(entry, session))) {
            outcomes.appendControl(entry, OutcomeReason.DISCONNECTED);
            return;
        }
        if (isOvertaken(entry, session, sessions.getLoginSequence(index))) {
            OutcomeWriter.setPreviousSessionSequence(
                    outcomes.appendControl(entry, OutcomeReason.DISCONNECTED), sessions.getLoginSequence(index));
            return;
        }
        int previousGeneration = getGeneration(SessionTable.getRequestSequence(session));
        int previousGatewayId = SessionTable.getGatewayId(session);
        sessions.prepareWrite(session);
        int restoreCount = EntryRecord.getSide(entry) & RequestSequences.MAX_RESTORE_COUNT;
        int skippedCount =
                sessions.raiseRestoreCount(session, restoreCount) * RequestSequences.RESTORE_GENERATION_COUNT;
        long requestSequence = createRequestSequence(previousGeneration + skippedCount + 1, 0);
        sessions.setLoginNonce(session, nonce, EntryRecord.getRelatedId(entry) != 0);
        sessions.setRequestSequence(session, requestSequence);
        sessions.setConnection(session, EntryRecord.getGatewayId(entry), SessionTable.hasCancelOnDisconnect(session));
        long outcome = outcomes.appendControl(entry, OutcomeReason.NONE);
        OutcomeWriter.setRequestSequence(outcome, requestSequence);
        // A gateway that writes no connection position records no pairs either.
        boolean recordsPairs = EntryRecord.getPrice(entry) > 0;
        if (recordsPairs) {
            sessions.setLoginSequence(index, outcomes.getOutcomeSequence());
        }
        if (!recordsPairs || previousGeneration == 0) {
            sessions.setHistoryId(
                    index, recordsPairs ? (int) EntryRecord.getRequestSequence(entry) : PairBitmaps.NO_HISTORY_ID);
        }
        if (previousGeneration > 0) {
            outcomes.appendSuperseded(
                    SessionTable.getSessionId(session), previousGatewayId, requestSequence, OutcomeReason.NONE);
        }
        if (recordsPairs) {
            OutcomeWriter.setHistoryId(outcome, sessions.getHistoryId(index));
            OutcomeWriter.setRemainingQuantity(outcome, pairSets.countRecords(index));
            reportedSessionIndex = index;
            nextPairRecord = pairSets.getFirstRecord(index);
        }
    }

    void applyUse(long entry) {
        int index = sessions.findOrAddSession(EntryRecord.getSessionId(entry), EntryRecord.getAccountId(entry));
        long requestSequence = EntryRecord.getRequestSequence(entry);
        if (getGeneration(requestSequence)
                != getGeneration(SessionTable.getRequestSequence(sessions.getAddress(index)))) {
            outcomes.appendControl(entry, OutcomeReason.DISCONNECTED);
            return;
        }
        outcomes.appendControl(entry, OutcomeReason.NONE);
        if (getCounter(requestSequence) == PairBitmaps.COMPLETION_COUNTER) {
            sessions.setHistoryId(index, (int) EntryRecord.getClientOrderId(entry));
        } else {
            pairSets.addPairs(index, getCounter(requestSequence), entry + PairBitmaps.BITMAP_OFFSET);
        }
    }

    /** Returns whether the last login has USED_PAIRS outcomes left. */
    boolean isActive() {
        return nextPairRecord != RecordPool.NO_RECORD;
    }

    /** Returns the unused part of workBudget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && remainingBudget > 0; remainingBudget--) {
            outcomes.appendUsedPairs(
                    sessions.getAddress(reportedSessionIndex),
                    pairSets.getBlockIndex(nextPairRecord),
                    pairSets.getBitmapAddress(nextPairRecord));
            nextPairRecord = pairSets.getNextRecord(nextPairRecord);
        }
        return remainingBudget;
    }

    /** relatedId is the client's previous generation plus 1. A resume must not end the login that has superseded its client. */
    private static boolean isStaleNumberedLogin(long entry, long session) {
        if (isSameInstance(entry, session)) {
            return EntryRecord.getClientOrderId(entry) <= SessionTable.getLastNonce(session);
        }
        long nextGeneration = EntryRecord.getRelatedId(entry);
        return SessionTable.isInstanceKnown(session)
                && nextGeneration > 1
                && getGeneration(SessionTable.getRequestSequence(session)) >= nextGeneration;
    }

    /** Returns whether the session's last login may be newer than this one's connection, and nothing else orders the two. */
    private static boolean isOvertaken(long entry, long session, long lastLoginSequence) {
        long connectionPosition = EntryRecord.getPrice(entry);
        long previousGeneration = EntryRecord.getQuantity(entry);
        return connectionPosition > 0
                && lastLoginSequence >= connectionPosition
                && previousGeneration != getGeneration(SessionTable.getRequestSequence(session))
                && !(EntryRecord.getClientOrderId(entry) < 0 && SessionTable.getLastNonce(session) < 0)
                && !(isNumbered(entry) && isSameInstance(entry, session));
    }

    private static boolean isNumbered(long entry) {
        return EntryRecord.getRelatedId(entry) > 0;
    }

    /** The upper half of a numbered login's nonce identifies a client instance, and the lower half counts its attempts. */
    private static boolean isSameInstance(long entry, long session) {
        return EntryRecord.getClientOrderId(entry) >>> Integer.SIZE
                == SessionTable.getLastNonce(session) >>> Integer.SIZE;
    }
}
