package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides from the latencies of one term's proposals whether ZooKeeper's leader must resign. Thread safe. */
final class LeaderHealth {
    /** A new session through a follower takes two round trips to the leader, and its client waits for 500 ms by default. */
    private static final long SLOW_COMMIT_NANOS = MILLISECONDS.toNanos(250);

    private static final long WINDOW_NANOS = SECONDS.toNanos(5);
    /** The restart of one coordinator closes one session. */
    private static final int MIN_CLOSED_SESSION_COUNT = 2;

    private final long syncTimeoutNanos;
    private final int memberCount;
    private final LongSupplier nanoClock;
    private final NavigableMap<Long, Long> unsyncedProposalNanosByZxid = new TreeMap<>();
    private final NavigableMap<Long, Long> uncommittedProposalNanosByZxid = new TreeMap<>();

    private long windowStartNanos;
    private int commitCount;
    private int slowCommitCount;
    private int closedSessionCount;

    LeaderHealth(long syncTimeoutNanos, int memberCount, LongSupplier nanoClock) {
        this.syncTimeoutNanos = syncTimeoutNanos;
        this.memberCount = memberCount;
        this.nanoClock = nanoClock;
        windowStartNanos = nanoClock.getAsLong();
    }

    synchronized void recordProposal(long zxid, boolean closesSession) {
        long nowNanos = nanoClock.getAsLong();
        unsyncedProposalNanosByZxid.put(zxid, nowNanos);
        uncommittedProposalNanosByZxid.put(zxid, nowNanos);
        if (closesSession) {
            closedSessionCount++;
        }
    }

    synchronized void recordLocalSync(long zxid) {
        unsyncedProposalNanosByZxid.headMap(zxid, true).clear();
    }

    synchronized void recordCommit(long zxid) {
        Long proposalNanos = uncommittedProposalNanosByZxid.remove(zxid);
        if (proposalNanos != null) {
            commitCount++;
            if (nanoClock.getAsLong() - proposalNanos > SLOW_COMMIT_NANOS) {
                slowCommitCount++;
            }
        }
    }

    /**
     * Returns the reason to resign, or null. Slow commits are one only if clients lose their sessions, and the
     * followerCount connected followers are a majority without the leader.
     */
    synchronized @Nullable String findFault(int followerCount) {
        long nowNanos = nanoClock.getAsLong();
        Map.Entry<Long, Long> oldest = unsyncedProposalNanosByZxid.firstEntry();
        if (oldest != null && nowNanos - oldest.getValue() > syncTimeoutNanos) {
            return "the transaction log is not synced: timeout_millis=" + NANOSECONDS.toMillis(syncTimeoutNanos);
        }
        if (nowNanos - windowStartNanos < WINDOW_NANOS) {
            return null;
        }
        String fault = 2 * slowCommitCount > commitCount
                        && closedSessionCount >= MIN_CLOSED_SESSION_COUNT
                        && 2 * followerCount > memberCount
                ? "commits are slow: commit_count=%d, slow_commit_count=%d, closed_session_count=%d"
                        .formatted(commitCount, slowCommitCount, closedSessionCount)
                : null;
        windowStartNanos = nowNanos;
        commitCount = 0;
        slowCommitCount = 0;
        closedSessionCount = 0;
        return fault;
    }
}
