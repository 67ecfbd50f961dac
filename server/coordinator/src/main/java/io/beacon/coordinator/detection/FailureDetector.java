package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.AdaptiveTimeout;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.network.TransportTimeouts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are running, and whether this coordinator's view is good enough to act on a node's absence. It is
 * not while no partition is heard, nor for a grace period after such an interval, a pause or the start.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    /** The timeout is this multiple of the longest recent gap between two heartbeats. */
    private static final double GAP_FACTOR = 2.5;

    private final ClusterView view;
    private final RunClock clock;

    private final long minTimeoutNanos;
    private final long maxGraceNanos;
    private final AdaptiveTimeout timeout;
    private long timeoutNanos;
    private long contactNanos = RunClock.NEVER;
    private long firstContactNanos = RunClock.NEVER;
    private long lastTickElapsedNanos;
    private long isolationEndNanos = RunClock.NEVER;
    /** The end of the first in a series of isolations, which are too close together for a grace period to end between them. */
    private long firstIsolationEndNanos = RunClock.NEVER;

    private long graceStartNanos;
    private long graceEndNanos = RunClock.NEVER;

    public FailureDetector(ClusterView view, RunClock clock, CoordinatorSettings settings) {
        this.view = view;
        this.clock = clock;

        minTimeoutNanos = MILLISECONDS.toNanos(settings.heartbeatTimeoutMillis());
        maxGraceNanos = MILLISECONDS.toNanos(settings.reconnectGraceMillis());
        timeoutNanos = minTimeoutNanos;
        timeout = new AdaptiveTimeout(
                clock, GAP_FACTOR, minTimeoutNanos, MILLISECONDS.toNanos(settings.maxHeartbeatTimeoutMillis()));
    }

    public void recordHeartbeat(NodeView node, @Nullable String notReadyReason) {
        long nowNanos = clock.getNanos();
        if (node instanceof PartitionView partition) {
            if (!isReady(partition) || partition.verdict != Verdict.HEALTHY || partition.health.isSlow()) {
                partition.readyNanos = nowNanos;
            }
            long gapNanos = node.heartbeats.getSilenceNanos();
            if (gapNanos <= clock.getNanos() - node.connectedNanos) {
                recordGap(gapNanos);
            }
            if (isIsolated(nowNanos)) {
                endIsolation(nowNanos);
            }
            if (firstContactNanos == RunClock.NEVER) {
                firstContactNanos = nowNanos;
            }
            contactNanos = nowNanos;
        }
        node.heartbeats.recordResponse();
        node.notReadyReason = notReadyReason;
    }

    public void recordDisconnect(NodeView node) {
        node.closedAfterTimeout = !isRunning(node)
                || (node instanceof PartitionView && node.heartbeats.getSilenceNanos() >= timeoutNanos);
        node.connection = null;
        if (view.partitions.stream().noneMatch(partition -> partition.connection != null)) {
            contactNanos = Math.min(contactNanos, clock.getNanos() - minTimeoutNanos);
        }
    }

    /** The nodes close their connections to a coordinator that sends no keepalive during a long tick, as during a pause. */
    public void recordTick(long elapsedNanos) {
        long durationNanos = elapsedNanos - lastTickElapsedNanos;
        lastTickElapsedNanos = elapsedNanos;
        if (durationNanos >= TransportTimeouts.SILENCE_TIMEOUT_NANOS - 2 * TransportTimeouts.KEEPALIVE_INTERVAL_NANOS) {
            startGrace(durationNanos, clock.getNanos());
        }
    }

    /** Call before each round of decisions. */
    public void updateTimeouts() {
        long nowNanos = clock.getNanos();
        long pauseNanos = clock.takeSkippedNanos();
        if (pauseNanos > minTimeoutNanos) {
            // The other nodes may have closed their connections to this one in the meantime.
            LOG.warn("the coordinator was paused: pauseMillis={}", pauseNanos / 1_000_000);
            startGrace(pauseNanos, nowNanos);
        } else if (pauseNanos > 0) {
            recordGap(pauseNanos);
        }
        if (nowNanos < graceEndNanos && haveAllPartitionsReconnected()) {
            graceEndNanos = nowNanos;
        }
        timeoutNanos = timeout.getNanos();
    }

    /** Returns whether a node that is not running may be treated as failed. */
    public boolean isViewReliable() {
        long nowNanos = clock.getNanos();
        return !isIsolated(nowNanos) && nowNanos >= graceEndNanos;
    }

    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    /** Returns when a partition was first heard, or {@link RunClock#NEVER}. */
    public long getFirstContactNanos() {
        return firstContactNanos;
    }

    /** Returns when a partition was last heard, or {@link RunClock#NEVER}. */
    public long getContactNanos() {
        return contactNanos;
    }

    /** A partition whose event loop is busy runs while its process answers probes, until the transport closes its connection. */
    public boolean isRunning(NodeView node) {
        if (node.connection == null || node.zoneSilent) {
            return false;
        }
        long silenceNanos = node.heartbeats.getSilenceNanos();
        return node instanceof PartitionView partition
                ? partition.reportConnectionNumber == node.connectionNumber
                        && Math.min(silenceNanos, partition.process.getSilenceNanos()) < timeoutNanos
                : silenceNanos < timeoutNanos + CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS;
    }

    public int countRunningNodes(Role role) {
        return (int) view.nodes.stream()
                .filter(node -> node.member.role() == role && isRunning(node))
                .count();
    }

    public boolean isReady(NodeView node) {
        return getNotReadyReason(node) == null && isRunning(node);
    }

    /** Returns the node of member if it runs. Until a replacement has committed, the view has the replaced process under its index. */
    public @Nullable NodeView findRunningNode(Member member) {
        NodeView node = view.findNode(member.role().getCode(), member.index());
        return node != null && node.member.equals(member) && isRunning(node) ? node : null;
    }

    /** Returns whether member could stand in for a peer. A replica with reduced redundancy, such as a hung disk, could not. */
    public boolean isFullyReady(Member member) {
        NodeView node = findRunningNode(member);
        return node != null && isReady(node) && node.degradedReason == null;
    }

    public @Nullable String getUnavailableReason(NodeView node) {
        if (node.connection == null) {
            return node.connectionNumber == 0 ? "has not connected" : "connection lost";
        }
        return isRunning(node)
                ? getNotReadyReason(node)
                : "no heartbeat for " + node.heartbeats.getSilenceNanos() / 1_000_000 + " ms";
    }

    /** Returns the running partition's copy that owns the pair in its highest epoch. */
    public @Nullable PairCopy findOwner(PairView pair) {
        for (int index = 0; index < pair.copies.size(); index++) {
            PairCopy copy = pair.copies.get(index);
            if (copy.role == PairRole.OWNER && copy.epoch == pair.highestEpoch && isRunning(copy.partition)) {
                return copy;
            }
        }
        return null;
    }

    public @Nullable PairCopy findRunningCopy(PairView pair, PairRole role) {
        for (PairCopy copy : pair.copies) {
            if (copy.role == role && isRunning(copy.partition)) {
                return copy;
            }
        }
        return null;
    }

    public boolean hasPossibleOwner(PairView pair) {
        return view.partitions.stream().anyMatch(partition -> isReady(partition) && partition.canServePair(pair));
    }

    /** Returns whether the partition would be ready, except that only a minority of the gateways reach it. */
    public boolean isLastResort(PartitionView partition) {
        return partition.verdict == Verdict.CUT_OFF_FROM_GATEWAYS
                && partition.hearsGateway()
                && partition.notReadyReason == null
                && isRunning(partition);
    }

    public boolean hasLastResortOwner(PairView pair) {
        return view.partitions.stream().anyMatch(partition -> isLastResort(partition) && partition.canServePair(pair));
    }

    public boolean hasJournalQuorum(int group) {
        int readyCount = 0;
        for (int replica = 0; replica < Catalog.JOURNAL_GROUP_SIZE; replica++) {
            NodeView node = view.findNode(Role.JOURNAL.getCode(), group * Catalog.JOURNAL_GROUP_SIZE + replica);
            if (node != null && isReady(node)) {
                readyCount++;
            }
        }
        return readyCount > Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    private static @Nullable String getNotReadyReason(NodeView node) {
        return node instanceof PartitionView partition && partition.verdict == Verdict.CUT_OFF_FROM_GATEWAYS
                ? "most gateways cannot reach it"
                : node.notReadyReason;
    }

    private boolean isIsolated(long nowNanos) {
        return nowNanos - contactNanos > minTimeoutNanos / 2;
    }

    /** A slow partition's heartbeat intervals count as isolations, so those below the timeout renew the grace only for maxGraceNanos. */
    private void endIsolation(long nowNanos) {
        long outageNanos = nowNanos - contactNanos;
        if (outageNanos >= timeoutNanos || contactNanos - isolationEndNanos >= timeoutNanos) {
            firstIsolationEndNanos = nowNanos;
        }
        isolationEndNanos = nowNanos;
        if (nowNanos - firstIsolationEndNanos < maxGraceNanos) {
            startGrace(outageNanos, nowNanos);
        }
    }

    /** TCP retransmission and reconnection back off, so the other nodes may need as long again as the outage. */
    private void startGrace(long outageNanos, long nowNanos) {
        graceStartNanos = nowNanos - Math.min(outageNanos, minTimeoutNanos / 2);
        graceEndNanos =
                Math.max(graceEndNanos, nowNanos + Math.min(Math.max(outageNanos, minTimeoutNanos), maxGraceNanos));
    }

    private boolean haveAllPartitionsReconnected() {
        return view.partitions.stream()
                .allMatch(partition -> partition.connectedNanos >= graceStartNanos && isRunning(partition));
    }

    /** A gap of several timeouts was an outage, and says nothing about scheduling delays. */
    private void recordGap(long gapNanos) {
        if (gapNanos < 2 * timeoutNanos) {
            timeout.recordDelay(gapNanos);
        }
    }
}
