package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the latencies of one term's proposals whether ZooKeeper's leader must resign. Any thread may record, and
 * one thread calls findFault.
 */
final class LeaderHealth {
    /** A new session through a follower takes two round trips to the leader, and its client waits for 500 ms by default. */
    static final int SLOW_COMMIT_MILLIS = 250;

    private static final long SLOW_COMMIT_NANOS = MILLISECONDS.toNanos(SLOW_COMMIT_MILLIS);
    private static final long WINDOW_NANOS = SECONDS.toNanos(5);
    /** The restart of one coordinator closes one session. */
    private static final int MIN_CLOSED_SESSION_COUNT = 2;
    /** An upper estimate of one election and of the term that ends with a resignation for slow links. */
    private static final long FAULTY_TERM_NANOS = SECONDS.toNanos(30);

    private final long syncTimeoutNanos;
    private final int memberCount;
    private final Resignation lastResignation;
    private final BooleanSupplier linksImpaired;
    private final LongSupplier nanoClock;
    private final NavigableMap<Long, Long> unsyncedProposalNanosByZxid = new TreeMap<>();
    private final Map<Long, Long> uncommittedProposalNanosByZxid = new HashMap<>();
    /** Equally slow disks do not explain a commit after its deadline. A proposal has none until its local sync. */
    private final NavigableMap<Long, Long> commitDeadlineNanosByZxid = new TreeMap<>();

    private Window window;

    /**
     * A member's last resignation for slow links, which all its terms share. It prevents another until the member has
     * led for a window without a slow commit, or starts a term after every member has had the time to resign in turn.
     * Slow links between all members therefore cause at most memberCount resignations in a series.
     */
    static final class Resignation {
        private volatile @Nullable Long timeNanos;
    }

    private static final class Window {
        private final long startNanos;
        private int commitCount;
        private int slowCommitCount;
        private int overdueCommitCount;
        private int closedSessionCount;

        Window(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    /** linksImpaired measures whether the leader lacks a quorum on links without delay and packet loss. It may block. */
    LeaderHealth(
            long syncTimeoutNanos,
            int memberCount,
            Resignation lastResignation,
            BooleanSupplier linksImpaired,
            LongSupplier nanoClock) {
        this.syncTimeoutNanos = syncTimeoutNanos;
        this.memberCount = memberCount;
        this.lastResignation = lastResignation;
        this.linksImpaired = linksImpaired;
        this.nanoClock = nanoClock;
        window = new Window(nanoClock.getAsLong());
        Long resignationNanos = lastResignation.timeNanos;
        if (resignationNanos != null && window.startNanos - resignationNanos > memberCount * FAULTY_TERM_NANOS) {
            lastResignation.timeNanos = null;
        }
    }

    synchronized void recordProposal(long zxid, boolean closesSession) {
        long nowNanos = nanoClock.getAsLong();
        unsyncedProposalNanosByZxid.put(zxid, nowNanos);
        uncommittedProposalNanosByZxid.put(zxid, nowNanos);
        if (closesSession) {
            window.closedSessionCount++;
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
        long nowNanos = nanoClock.getAsLong();
        Long proposalNanos = uncommittedProposalNanosByZxid.remove(zxid);
        Long deadlineNanos = commitDeadlineNanosByZxid.get(zxid);
        commitDeadlineNanosByZxid.headMap(zxid, true).clear();
        window.commitCount++;
        if (proposalNanos != null && nowNanos - proposalNanos > SLOW_COMMIT_NANOS) {
            window.slowCommitCount++;
        }
        if (deadlineNanos != null && nowNanos - deadlineNanos > 0) {
            window.overdueCommitCount++;
        }
    }

    /**
     * Returns the reason to resign, or null. Slow commits are one only if clients lose their sessions, the followerCount
     * connected followers are a majority without the leader, and the links are the cause. May block, without the lock.
     */
    @Nullable
    String findFault(int followerCount) {
        if (isSyncOverdue()) {
            return "the transaction log is not synced: timeout_millis=" + NANOSECONDS.toMillis(syncTimeoutNanos);
        }
        Window ended = pollEndedWindow();
        if (ended == null) {
            return null;
        }
        if (ended.commitCount > 0 && ended.slowCommitCount == 0) {
            lastResignation.timeNanos = null;
        }
        if (lastResignation.timeNanos != null
                || ended.closedSessionCount < MIN_CLOSED_SESSION_COUNT
                || 2 * followerCount <= memberCount
                || !hasSlowLinks(ended)) {
            return null;
        }
        lastResignation.timeNanos = nanoClock.getAsLong();
        return "commits are slow: commit_count=%d, slow_commit_count=%d, closed_session_count=%d"
                .formatted(ended.commitCount, ended.slowCommitCount, ended.closedSessionCount);
    }

    /**
     * The latencies do not show slow links if the local disk is slow too, or if packet loss delays only some commits. A
     * measurement decides then.
     */
    private boolean hasSlowLinks(Window ended) {
        return 2 * ended.overdueCommitCount > ended.commitCount
                || (ended.slowCommitCount > 0 && linksImpaired.getAsBoolean());
    }

    synchronized boolean isSyncOverdue() {
        Map.Entry<Long, Long> oldest = unsyncedProposalNanosByZxid.firstEntry();
        return oldest != null && nanoClock.getAsLong() - oldest.getValue() > syncTimeoutNanos;
    }

    private synchronized @Nullable Window pollEndedWindow() {
        long nowNanos = nanoClock.getAsLong();
        Window current = window;
        if (nowNanos - current.startNanos < WINDOW_NANOS) {
            return null;
        }
        window = new Window(nowNanos);
        return current;
    }
}
