package io.beacon.matching;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.RequestSequences.getGeneration;

import io.beacon.protocol.codec.OutcomeReason;

/** Applies the section "Session registry" of docs/matching-rules.md. */
final class SessionRegistry {
    private final SessionTable sessions;
    private final OutcomeWriter outcomes;

    SessionRegistry(SessionTable sessions, OutcomeWriter outcomes) {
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
        long requestSequence = createRequestSequence(previousGeneration + 1, 0);
        sessions.prepareWrite(session);
        sessions.setLoginNonce(session, nonce, EntryRecord.getRelatedId(entry) != 0);
        sessions.setRequestSequence(session, requestSequence);
        sessions.setConnection(session, EntryRecord.getGatewayId(entry), SessionTable.hasCancelOnDisconnect(session));
        OutcomeWriter.setRequestSequence(outcomes.appendControl(entry, OutcomeReason.NONE), requestSequence);
        if (EntryRecord.getPrice(entry) > 0) {
            sessions.setLoginSequence(index, outcomes.getOutcomeSequence());
        }
        if (previousGeneration > 0) {
            outcomes.appendSuperseded(
                    SessionTable.getSessionId(session), previousGatewayId, requestSequence, OutcomeReason.NONE);
        }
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
