package io.beacon.reference;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/** The section "Session registry" of docs/matching-rules.md. */
final class SessionRegistry {
    private final EntryDecoder entry;
    private final OutcomePublisher publisher;

    SessionRegistry(EntryDecoder entry, OutcomePublisher publisher) {
        this.entry = entry;
        this.publisher = publisher;
    }

    void applyLogin(Session session) {
        boolean numbered = entry.relatedId() > 0;
        if (!numbered && session.lastLoginNonce != null && session.lastLoginNonce == entry.clientOrderId()) {
            return;
        }
        if (session.accountId != entry.accountId()) {
            publisher.publishControl(OutcomeReason.ACCOUNT_MISMATCH);
            return;
        }
        if (session.lastLoginNonce != null
                && session.lastLoginNonce < 0
                && entry.clientOrderId() < session.lastLoginNonce) {
            publisher.publishControl(OutcomeReason.DISCONNECTED);
            return;
        }
        long lastNonce = session.lastLoginNonce == null ? 0 : session.lastLoginNonce;
        boolean sameInstance = entry.clientOrderId() >>> Integer.SIZE == lastNonce >>> Integer.SIZE;
        boolean late = numbered && sameInstance && entry.clientOrderId() <= lastNonce;
        boolean replaced = entry.relatedId() > 1
                && !sameInstance
                && session.lastLoginHasRelatedId
                && session.getGeneration() >= entry.relatedId();
        if (late || replaced) {
            publisher.publishControl(OutcomeReason.DISCONNECTED);
            return;
        }
        boolean hasPosition = entry.price() > 0;
        boolean ordered = (numbered && sameInstance) || entry.quantity() == session.getGeneration();
        if (hasPosition && !ordered && session.loginSequence >= entry.price()) {
            publisher
                    .beginHead(OutcomeType.CONTROL)
                    .reason(OutcomeReason.DISCONNECTED)
                    .previousSessionSequence(session.loginSequence);
            publisher.publishOutsideChain();
            return;
        }
        int previousGeneration = session.getGeneration();
        int previousGatewayId = session.gatewayId;
        session.lastLoginNonce = entry.clientOrderId();
        session.lastLoginHasRelatedId = entry.relatedId() != 0;
        session.gatewayId = entry.gatewayId();
        session.highestRequestSequence = RequestSequences.createRequestSequence(previousGeneration + 1, 0);
        publisher.beginHead(OutcomeType.CONTROL).requestSequence(session.highestRequestSequence);
        publisher.publishOutsideChain();
        if (hasPosition) {
            session.loginSequence = publisher.getOutcomeSequence();
        }
        if (previousGeneration > 0) {
            publisher.publishSuperseded(session, previousGatewayId);
        }
    }
}
