package io.beacon.partition;

import io.beacon.protocol.Records;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Journals REVOKE_SESSION for each session of an owned pair whose key the catalog has revoked. It checks every session
 * once per epoch and catalog, so it needs no stored progress, and repeats an entry that an epoch's end has dropped.
 */
final class RevocationReconciler {
    private static final int SESSIONS_PER_TICK = 4096;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Sequencer sequencer;
    private final IntConsumer sessionCheck = this::checkSession;
    private IntPredicate revocations;
    private int sessionCursor;

    RevocationReconciler(PartitionContext context, PairReplica replica, Sequencer sequencer) {
        this.context = context;
        this.replica = replica;
        this.sequencer = sequencer;
        revocations = context.revocations;
    }

    /** A pair with rules version 1 has applied no revocation, so all its sessions are checked before its first command. */
    @SuppressWarnings("ReferenceEquality") // Each catalog has its own predicate.
    void checkSessions() {
        if (revocations != context.revocations) {
            revocations = context.revocations;
            sessionCursor = 0;
        }
        if (replica.definition.isTradingPair() && sequencer.hasCapacity()) {
            boolean upgrading = replica.state.getRulesVersion() < Records.RULES_VERSION;
            sessionCursor = replica.state.visitUnrevokedSessions(
                    sessionCursor, upgrading ? Integer.MAX_VALUE : SESSIONS_PER_TICK, sessionCheck);
        }
    }

    private void checkSession(int sessionId) {
        if (revocations.test(sessionId)) {
            sequencer.enqueueEntries(context.controlEntries.encodeRevocation(sessionId), 0, 1);
        }
    }
}
