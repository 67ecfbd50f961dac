package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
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
    private final AtomicBoolean resignedForSlowLinks;
    private final LongSupplier nanoClock;
    private final NavigableMap<Long, Long> unsyncedProposalNanosByZxid = new TreeMap<>();
    /** A commit after its deadline is slow. A proposal has none until its local sync. */
    private final NavigableMap<Long, Long> commitDeadlineNanosByZxid = new TreeMap<>();

    private long windowStartNanos;
    private int commitCount;
    private int slowCommitCount;
    private int closedSessionCount;

    /**
     * All terms of one member share resignedForSlowLinks. It is true from such a resignation until the member has led
     * for a window without a slow commit, so slow links between all members cause at most memberCount resignations.
     */
    LeaderHealth(long syncTimeoutNanos, int memberCount, AtomicBoolean resignedForSlowLinks, LongSupplier nanoClock) {
        this.syncTimeoutNanos = syncTimeoutNanos;
        this.memberCount = memberCount;
        this.resignedForSlowLinks = resignedForSlowLinks;
        this.nanoClock = nanoClock;
        windowStartNanos = nanoClock.getAsLong();
    }

    synchronized void recordProposal(long zxid, boolean closesSession) {
        unsyncedProposalNanosByZxid.put(zxid, nanoClock.getAsLong());
        if (closesSession) {
            closedSessionCount++;
        }
    }

    /** The deadline allows two syncs, because a follower with an equally slow disk may first finish an earlier one. */
    synchronized void recordLocalSync(long zxid) {
        Long proposalNanos = unsyncedProposalNanosByZxid.get(zxid);
        if (proposalNanos != null) {
            long syncNanos = nanoClock.getAsLong() - proposalNanos;
            commitDeadlineNanosByZxid.put(zxid, proposalNanos + 2 * syncNanos + SLOW_COMMIT_NANOS);
        }
        unsyncedProposalNanosByZxid.headMap(zxid, true).clear();
    }

    synchronized void recordCommit(long zxid) {
        Long deadlineNanos = commitDeadlineNanosByZxid.get(zxid);
        commitDeadlineNanosByZxid.headMap(zxid, true).clear();
        commitCount++;
        if (deadlineNanos != null && nanoClock.getAsLong() - deadlineNanos > 0) {
            slowCommitCount++;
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
        if (commitCount > 0 && slowCommitCount == 0) {
            resignedForSlowLinks.set(false);
        }
        String fault = 2 * slowCommitCount > commitCount
                        && closedSessionCount >= MIN_CLOSED_SESSION_COUNT
                        && 2 * followerCount > memberCount
                        && resignedForSlowLinks.compareAndSet(false, true)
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
