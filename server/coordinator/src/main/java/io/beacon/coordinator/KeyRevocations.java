package io.beacon.coordinator;

import java.util.ArrayList;
import java.util.List;

/**
 * Delays the response to a revocation until every pair that has an owner has applied REVOKE_SESSION. It stores nothing,
 * because each owner also journals the revocations of its catalog.
 */
final class KeyRevocations {
    private record Revocation(EntryBroadcast broadcast, Runnable onApplied) {}

    private final CoordinatorContext context;
    private final List<Revocation> revocations = new ArrayList<>();

    KeyRevocations(CoordinatorContext context) {
        this.context = context;
    }

    /** The stored catalog must revoke sessionId. */
    void startRevocation(int sessionId, Runnable onApplied) {
        EntryBroadcast broadcast = new EntryBroadcast(
                context, 1, (owner, requestId) -> context.instructions.sendRevokeSession(owner, sessionId, requestId));
        revocations.add(new Revocation(broadcast, onApplied));
    }

    void advanceRevocations() {
        revocations.removeIf(this::advanceRevocation);
    }

    private boolean advanceRevocation(Revocation revocation) {
        boolean finished = revocation.broadcast().advancePasses(pair -> context.failures.findOwner(pair) != null);
        if (finished) {
            revocation.broadcast().resetPasses();
            revocation.onApplied().run();
        }
        return finished;
    }
}
