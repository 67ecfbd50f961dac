package io.beacon.gateway;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;

/** Names the general fields that the session registry's entries and outcomes use. See docs/matching-rules.md. */
final class RegistryEntries {
    /** The relatedId of a login without an instanceId. Releases that ignored instanceId wrote 0. */
    private static final long NO_INSTANCE = -1;

    private RegistryEntries() {}

    static void setLoginNonce(CommandFields login, long nonce, LoginRequest request) {
        login.clientOrderId = nonce;
        login.relatedId = request.instanceId() > 0 ? request.previousGeneration() + 1L : NO_INSTANCE;
    }

    /** connectionPosition is the registry's first outcome sequence that may be newer than the login's connection. */
    static void setConnectionPosition(CommandFields login, long connectionPosition, LoginRequest request) {
        login.price = connectionPosition;
        login.quantity = request.previousGeneration();
    }

    static boolean isOvertakenLogin(OutcomeDecoder login) {
        return login.reason() == OutcomeReason.DISCONNECTED && login.previousSessionSequence() > 0;
    }
}
