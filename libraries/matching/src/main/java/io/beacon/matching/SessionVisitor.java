package io.beacon.matching;

/** Receives the sessions of {@link PairState#visitSessions}. It must not apply entries. */
@FunctionalInterface
public interface SessionVisitor {
    void visitSession(int sessionId, int accountId, boolean disabled, boolean revoked);
}
