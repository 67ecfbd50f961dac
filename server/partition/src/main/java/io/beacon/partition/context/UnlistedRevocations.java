package io.beacon.partition.context;

import io.beacon.protocol.codec.UnlistedRevocationsEncoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The sessions that a pair has revoked although the catalog permits them, because the pair has followed a discarded history of
 * the catalog's log. No entry lifts a revocation, so the coordinators are told until the catalog has it too.
 */
public final class UnlistedRevocations {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_SESSIONS_PER_REPORT = 4096;

    private final PartitionContext context;
    /** The least recently reported session is first. */
    private final Set<Integer> sessionIds = new LinkedHashSet<>();

    private long reportNanos;

    UnlistedRevocations(PartitionContext context) {
        this.context = context;
        reportNanos = context.getNanos();
    }

    public void addSessions(List<Integer> addedIds) {
        sessionIds.addAll(addedIds);
    }

    /** Call it with each load report. */
    public void broadcastIfDue() {
        if (sessionIds.isEmpty() || context.getNanos() - reportNanos < REPORT_INTERVAL_NANOS) {
            return;
        }
        reportNanos = context.getNanos();
        List<Integer> reportedIds =
                sessionIds.stream().limit(MAX_SESSIONS_PER_REPORT).toList();
        UnlistedRevocationsEncoder.SessionsEncoder rows =
                context.beginMessage(new UnlistedRevocationsEncoder()).sessionsCount(reportedIds.size());
        for (int sessionId : reportedIds) {
            rows.next().sessionId(sessionId);
            sessionIds.remove(sessionId);
            if (!context.getAccessRules().isSessionRevoked().test(sessionId)) {
                sessionIds.add(sessionId);
            }
        }
        context.broadcastToCoordinators();
    }
}
