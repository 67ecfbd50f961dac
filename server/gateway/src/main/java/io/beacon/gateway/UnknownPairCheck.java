package io.beacon.gateway;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;

/** Ends a login whose cursor names a pair that the gateway's catalog lacks. Either that catalog is outdated, or a restore has lost the pair. */
final class UnknownPairCheck {
    private UnknownPairCheck() {}

    static void refuseLogin(SessionManager manager, Session session, LoginRequest request, PairCursor cursor) {
        int restoreCount = manager.getRegistryHistory().countRestores(session.getSessionId());
        boolean predatesRestore = request.previousGeneration() > 0
                && request.previousGeneration() / RequestSequences.RESTORE_GENERATION_COUNT < restoreCount;
        // With the sequence 0, the pair may be so new that only another gateway's catalog has it.
        boolean hasExisted = cursor.sequence() > 0 || predatesRestore;
        String pairName = session.getTransport().describeUnknownPair(cursor.pairId());
        Runnable refuseRetryably =
                () -> session.disconnect(DisconnectReason.UNKNOWN_PAIR, "cursor names an unknown pair: " + pairName);
        if (!hasExisted || session.getTransport().hasCompleteCursors()) {
            refuseRetryably.run();
            return;
        }
        session.confirmPairs(confirmed -> {
            if (confirmed) {
                session.disconnect(
                        DisconnectReason.PROTOCOL_ERROR,
                        "cursor names a pair that the cluster does not have, as after a restore: " + pairName);
            } else {
                refuseRetryably.run();
            }
        });
    }
}
