package io.beacon.partition.ingress;

import io.beacon.matching.PairState;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.Records;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;

/**
 * Journals REVOKE_SESSION for each session of an owned pair whose key the catalog has revoked. It checks every session
 * once per epoch and catalog, so it needs no stored progress, and repeats an entry that an epoch's end has dropped.
 */
final class RevocationReconciler {
    private record Scan(IntArrayList sessionIds, int nextCursor) {}

    private static final int SESSIONS_PER_TICK = 4096;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Sequencer sequencer;

    private IntPredicate revocations;
    private int sessionCursor;
    private boolean scanning;
    private boolean closed;

    RevocationReconciler(PartitionContext context, PairReplica replica, Sequencer sequencer) {
        this.context = context;
        this.replica = replica;
        this.sequencer = sequencer;
        revocations = context.getRevocations();
    }

    /** A pair with rules version 1 has applied no revocation, so all its sessions are checked before its first command. */
    boolean needsFullCheck() {
        return replica.getDefinition().isTradingPair() && replica.getRulesVersion() < Records.RULES_VERSION;
    }

    /** onChecked runs once the entries are queued. It does not run if no check starts, or after {@link #close}. */
    @SuppressWarnings("ReferenceEquality") // Each catalog has its own predicate.
    void checkSessions(Runnable onChecked) {
        if (scanning || !replica.getDefinition().isTradingPair() || !(needsFullCheck() || sequencer.hasCapacity())) {
            return;
        }
        if (revocations != context.getRevocations()) {
            revocations = context.getRevocations();
            sessionCursor = 0;
        }
        scanning = true;
        int cursor = sessionCursor;
        int maxCount = needsFullCheck() ? Integer.MAX_VALUE : SESSIONS_PER_TICK;
        replica.queryState(state -> scanSessions(state, cursor, maxCount), scan -> {
            scanning = false;
            sessionCursor = scan.nextCursor();
            if (!closed) {
                scan.sessionIds().forEachInt(this::checkSession);
                onChecked.run();
            }
        });
    }

    void close() {
        closed = true;
    }

    private static Scan scanSessions(PairState state, int cursor, int maxCount) {
        IntArrayList sessionIds = new IntArrayList();
        return new Scan(sessionIds, state.visitUnrevokedSessions(cursor, maxCount, sessionIds::addInt));
    }

    private void checkSession(int sessionId) {
        if (revocations.test(sessionId)) {
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeRevocation(sessionId), 0, 1);
        }
    }
}
