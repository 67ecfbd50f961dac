package io.beacon.bench.load;

import io.beacon.bench.report.Report;
import org.jspecify.annotations.Nullable;

/** Totals since the first login, preload included. A load thread updates its own; the generator sums copies. */
public final class LoadCounters {
    public long loggedInCount;
    public long connectionLossCount;

    /** Logins on another gateway than the session's previous one. */
    public long sessionMoveCount;

    /** Commands that were created and have no result yet. */
    public long pendingCount;

    /** Preload orders that have not been created yet. */
    public long remainingPreloadCount;

    public long ackCount;
    public long rejectedCount;
    public long refusalCount;
    /** Orders that cancel-on-disconnect has cancelled. */
    public long disconnectCancelCount;

    /** Acks and order reports. */
    public long reportCount;

    /** The cause of a recent connection loss, or null. */
    public @Nullable String lastConnectionLoss;

    /** The reason of a recent rejection, or null. */
    public @Nullable String lastRejection;

    /** Why a gateway ended a session permanently, or null. */
    public @Nullable String termination;

    public Report.@Nullable Uncross longestUncross;

    void recordUncross(Report.@Nullable Uncross uncross) {
        if (uncross != null && (longestUncross == null || uncross.durationMs() >= longestUncross.durationMs())) {
            longestUncross = uncross;
        }
    }

    public void addCounters(LoadCounters other) {
        recordUncross(other.longestUncross);
        loggedInCount += other.loggedInCount;
        connectionLossCount += other.connectionLossCount;
        sessionMoveCount += other.sessionMoveCount;
        pendingCount += other.pendingCount;
        remainingPreloadCount += other.remainingPreloadCount;
        ackCount += other.ackCount;
        rejectedCount += other.rejectedCount;
        refusalCount += other.refusalCount;
        disconnectCancelCount += other.disconnectCancelCount;
        reportCount += other.reportCount;
        lastConnectionLoss = lastConnectionLoss == null ? other.lastConnectionLoss : lastConnectionLoss;
        lastRejection = lastRejection == null ? other.lastRejection : lastRejection;
        termination = termination == null ? other.termination : termination;
    }
}
