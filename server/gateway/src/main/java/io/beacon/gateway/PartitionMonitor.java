package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.AdaptiveTimeout;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Reports to the coordinators whether this gateway gets results from each partition. Any frame shows that a partition
 * runs, so it is pinged only periodically and while its results are overdue. A ping needs no journal, which tells a
 * stopped or slow partition from one that waits for its journal group.
 */
final class PartitionMonitor {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(4);
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);
    private static final long UNREACHABLE_NANOS = MILLISECONDS.toNanos(400);

    private final class Peer {
        final int partitionId;
        final PeerLiveness pings = new PeerLiveness(clock);
        final PeerLiveness frames = new PeerLiveness(clock);
        /** The age of the oldest command without a result at the last tick, or 0. */
        long resultDelayNanos;

        Peer(int partitionId) {
            this.partitionId = partitionId;
        }

        /** A ping may wait behind a backlog of outcomes. */
        long getStallNanos() {
            return pings.isWaiting() ? Math.min(pings.getWaitNanos(), frames.getSilenceNanos()) : 0;
        }
    }

    private final Environment environment;
    private final Router router;
    private final SlotPool slots;
    private final CoordinatorClient coordinators;
    private final RunClock clock;
    private final AdaptiveTimeout timeout;
    private final PeerStatuses statuses = new PeerStatuses();
    private final List<Peer> peers = new ArrayList<>();
    private final Int2ObjectHashMap<Peer> peersByPartitionId = new Int2ObjectHashMap<>();
    private final Runnable tickTask = this::onTick;
    private boolean tickScheduled;

    PartitionMonitor(ShardResources resources, Router router, CoordinatorClient coordinators) {
        environment = resources.environment();
        slots = resources.slotPool();
        this.router = router;
        this.coordinators = coordinators;
        clock = new RunClock(environment, 2 * TICK_NANOS);
        timeout = new AdaptiveTimeout(clock, MIN_TIMEOUT_NANOS, UNREACHABLE_NANOS);
    }

    void start() {
        router.getPartitionLinks().addFrameListener(this::onFrame);
        environment.scheduleRepeating(CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS, this::pingAllPartitions);
        environment.addPoller(() -> {
            if (slots.getUsedCount() > 0) {
                scheduleTick();
            }
            return false;
        });
    }

    private void onFrame(int partitionId, boolean pingResponse) {
        Peer peer = peersByPartitionId.get(partitionId);
        if (peer == null) {
            return;
        }
        long stallNanos = peer.getStallNanos();
        if (stallNanos < UNREACHABLE_NANOS) {
            timeout.recordDelay(stallNanos);
        }
        peer.frames.recordResponse();
        if (pingResponse) {
            peer.pings.recordResponse();
        }
    }

    private void pingAllPartitions() {
        peers.clear();
        for (Member partition : coordinators.getCatalog().getMembers(Role.PARTITION)) {
            peers.add(peersByPartitionId.computeIfAbsent(partition.index(), Peer::new));
        }
        peers.forEach(this::sendPing);
        statuses.broadcastReport(coordinators);
    }

    private void sendPing(Peer peer) {
        peer.pings.recordRequest();
        router.getPartitionLinks().pingPartition(peer.partitionId);
        scheduleTick();
    }

    /** Ticks run only while a command or a ping is outstanding. */
    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            environment.schedule(TICK_NANOS, tickTask);
        }
    }

    private void onTick() {
        tickScheduled = false;
        peers.forEach(peer -> peer.resultDelayNanos = 0);
        recordResultDelay(router.getRegistryChannel());
        router.getTradingChannels().forEach(this::recordResultDelay);
        if (!peers.isEmpty() && updateStatuses()) {
            statuses.broadcastReport(coordinators);
        }
    }

    private void recordResultDelay(PairChannel channel) {
        long delayNanos = channel.getWaitingNanos();
        Peer peer = delayNanos == 0 ? null : peersByPartitionId.get(channel.getOwnerPartitionId());
        if (peer != null) {
            peer.resultDelayNanos = Math.max(peer.resultDelayNanos, delayNanos);
        }
    }

    /** Returns whether a status has changed. */
    private boolean updateStatuses() {
        Peer fastest = peers.get(0);
        long totalDelayNanos = 0;
        int delayedCount = 0;
        for (Peer peer : peers) {
            fastest = peer.pings.getResponseTimeNanos() < fastest.pings.getResponseTimeNanos() ? peer : fastest;
            totalDelayNanos += peer.resultDelayNanos;
            delayedCount += peer.resultDelayNanos > 0 ? 1 : 0;
        }
        boolean changed = false;
        for (Peer peer : peers) {
            long otherDelayNanos = (totalDelayNanos - peer.resultDelayNanos) / Math.max(1, delayedCount - 1);
            boolean late =
                    peer.resultDelayNanos >= Math.max(MIN_TIMEOUT_NANOS, PeerLiveness.SLOW_FACTOR * otherDelayNanos);
            changed |= statuses.setStatus(Role.PARTITION, peer.partitionId, classifyPeer(peer, late, fastest));
            if (late
                    || peer.pings.isWaiting()
                    || (peer.resultDelayNanos >= TICK_NANOS && peer.frames.getSilenceNanos() >= TICK_NANOS)) {
                sendPing(peer);
            }
        }
        return changed;
    }

    private PeerStatus classifyPeer(Peer peer, boolean late, Peer fastest) {
        long stallNanos = peer.getStallNanos();
        if (stallNanos >= MIN_TIMEOUT_NANOS && stallNanos >= timeout.getNanos()) {
            return stallNanos >= UNREACHABLE_NANOS ? PeerStatus.UNREACHABLE : PeerStatus.UNRESPONSIVE;
        }
        if (!late) {
            return PeerStatus.RESPONSIVE;
        }
        return peer.pings.isSlowerThan(fastest.pings, peer.resultDelayNanos / PeerLiveness.SLOW_FACTOR)
                ? PeerStatus.SLOW
                : PeerStatus.LATE;
    }
}
