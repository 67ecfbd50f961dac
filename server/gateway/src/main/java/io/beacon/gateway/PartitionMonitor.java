package io.beacon.gateway;

import static io.beacon.cluster.PeerStatuses.MIN_STALL_NANOS;
import static io.beacon.runtime.PeerLiveness.SLOW_FACTOR;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.DelayReportEncoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.WaitingPairsEncoder;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reports to the coordinators which partitions delay this gateway's commands, and on which pairs. Any frame shows that a
 * partition runs, so it is pinged only periodically and while its results are overdue. A ping needs no journal, which tells a
 * stalled partition from one that waits for its journal group. A reference partition is pinged at the same time, so that a
 * delay in this gateway counts against nobody. A report is only a suspicion; the coordinator finds the cause.
 */
final class PartitionMonitor {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(4);

    /** A command that waits for two short pauses is late. See journal/evacuation.md. */
    private static final long MIN_LATE_NANOS = MILLISECONDS.toNanos(12);

    private static final long UNREACHABLE_NANOS = MILLISECONDS.toNanos(400);

    /** A partition that sends, but neither responds nor returns results for this long, receives nothing. */
    private static final long ONE_WAY_CUT_NANOS = MILLISECONDS.toNanos(600);

    private static final long DELAY_REPORT_INTERVAL_MILLIS = 50;
    private static final double DELAY_DECAY_NANOS = 100e6;

    /** A partition for which no command has waited for this long is omitted from the report. */
    private static final long MAX_DELAY_AGE_MILLIS = 250;

    private final class Peer {
        final int partitionId;
        final PeerLiveness pings = new PeerLiveness(clock);
        final PeerLiveness frames = new PeerLiveness(clock);
        /** The age of the oldest command without a result at the last tick, or 0. */
        long resultDelayNanos;
        /** The recent peak of resultDelayNanos, which drops at each batch of results. */
        long peakDelayNanos;

        /** The longest recent resultDelayNanos, which decays exponentially. */
        long recentDelayNanos;

        long waitedNanos = RunClock.NEVER;

        Peer(int partitionId) {
            this.partitionId = partitionId;
        }

        boolean hasRecentDelay() {
            return !clock.hasElapsed(waitedNanos, MAX_DELAY_AGE_MILLIS);
        }

        void updateRecentDelay() {
            if (resultDelayNanos > 0) {
                double decayFactor = StrictMath.exp((waitedNanos - clock.getNanos()) / DELAY_DECAY_NANOS);
                recentDelayNanos = Math.max(resultDelayNanos, (long) (decayFactor * recentDelayNanos));
                waitedNanos = clock.getNanos();
            }
        }

        /** A ping may wait behind a backlog of outcomes. */
        long getStallNanos() {
            return pings.isWaiting() ? Math.min(pings.getWaitNanos(), frames.getSilenceNanos()) : 0;
        }
    }

    private final Environment environment;
    private final Router router;
    private final SlotPool slots;
    private final Supplier<Catalog> catalogSource;
    private final ShardPipe pipe;
    private final RunClock clock;
    private final MessageBuffer message = new MessageBuffer();
    private final List<PairChannel> waitingChannels = new ArrayList<>();
    private final PeerStatuses statuses = new PeerStatuses();
    private final List<Peer> peers = new ArrayList<>();
    private final Int2ObjectHashMap<Peer> peersByPartitionId = new Int2ObjectHashMap<>();
    private final Runnable tickTask = this::onTick;
    private boolean tickScheduled;
    private int reportedPairCount;
    private long delayReportNanos = RunClock.NEVER;
    private @Nullable Peer referencePeer;
    private long referenceResponseNanos;

    PartitionMonitor(ShardResources resources, Router router, Supplier<Catalog> catalogSource, ShardPipe pipe) {
        environment = resources.environment();
        slots = resources.slotPool();
        this.router = router;
        this.catalogSource = catalogSource;
        this.pipe = pipe;
        clock = new RunClock(environment, 2 * TICK_NANOS);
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
        peer.frames.recordResponse();
        if (pingResponse) {
            long responseNanos = peer.pings.recordResponse();
            referenceResponseNanos = peer == referencePeer ? responseNanos : referenceResponseNanos;
        }
    }

    private void pingAllPartitions() {
        peers.clear();
        for (Member partition : catalogSource.get().getMembers(Role.PARTITION)) {
            peers.add(peersByPartitionId.computeIfAbsent(partition.index(), Peer::new));
        }
        if (!peers.isEmpty()) {
            pingReferencePeer();
        }
        peers.forEach(this::sendPing);
        statuses.broadcastReport(pipe::sendReport);
        reportedPairCount = 0; // The next tick renews the list.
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
        waitingChannels.clear();
        peers.forEach(peer -> peer.resultDelayNanos = 0);
        recordResultDelay(router.getRegistryChannel());
        router.listOutstandingChannels().forEach(this::recordResultDelay);
        peers.forEach(Peer::updateRecentDelay);
        if (!waitingChannels.isEmpty() && clock.hasElapsed(delayReportNanos, DELAY_REPORT_INTERVAL_MILLIS)) {
            reportDelays();
        }
        boolean changed = !peers.isEmpty() && updateStatuses();
        reportWaitingPairs(changed);
        if (changed) {
            statuses.broadcastReport(pipe::sendReport);
        }
    }

    private void reportDelays() {
        delayReportNanos = clock.getNanos();
        List<Peer> measuredPeers = peers.stream().filter(Peer::hasRecentDelay).toList();
        DelayReportEncoder.PeersEncoder rows = message.beginMessage(new DelayReportEncoder())
                .peerRole(Role.PARTITION.getCode())
                .peersCount(measuredPeers.size());
        measuredPeers.forEach(peer -> rows.next().peerIndex(peer.partitionId).delayNanos(peer.recentDelayNanos));
        pipe.sendReport(message.getBuffer(), message.getLength());
    }

    /** The list precedes each new status, and is sent again when it has grown by a quarter. */
    private void reportWaitingPairs(boolean statusChanged) {
        waitingChannels.removeIf(
                channel -> statuses.getStatus(Role.PARTITION, channel.getOwnerPartitionId()) == PeerStatus.RESPONSIVE);
        if (statusChanged || 4 * waitingChannels.size() > 5 * reportedPairCount) {
            reportedPairCount = waitingChannels.size();
            WaitingPairsEncoder.PairsEncoder rows =
                    message.beginMessage(new WaitingPairsEncoder()).pairsCount(reportedPairCount);
            waitingChannels.forEach(channel -> rows.next().pairId(channel.getPairId()));
            pipe.sendReport(message.getBuffer(), message.getLength());
        }
    }

    private void recordResultDelay(PairChannel channel) {
        long delayNanos = channel.getWaitingNanos();
        Peer peer = delayNanos == 0 ? null : peersByPartitionId.get(channel.getOwnerPartitionId());
        if (peer != null) {
            peer.resultDelayNanos = Math.max(peer.resultDelayNanos, delayNanos);
            waitingChannels.add(channel);
        }
    }

    /** Returns whether a status has changed. */
    private boolean updateStatuses() {
        long totalDelayNanos = 0;
        int delayedCount = 0;
        long roundTripNanos = Long.MAX_VALUE;
        for (Peer peer : peers) {
            roundTripNanos = Math.min(roundTripNanos, peer.pings.getMeanResponseTimeNanos());
            peer.peakDelayNanos =
                    Math.max(peer.resultDelayNanos, Math.min(peer.peakDelayNanos, UNREACHABLE_NANOS) - TICK_NANOS);
            totalDelayNanos += peer.peakDelayNanos;
            delayedCount += peer.peakDelayNanos > 0 ? 1 : 0;
        }
        boolean changed = false;
        boolean probing = false;
        for (Peer peer : peers) {
            long otherDelayNanos = (totalDelayNanos - peer.peakDelayNanos) / Math.max(1, delayedCount - 1);
            boolean late = peer.peakDelayNanos >= Math.max(MIN_LATE_NANOS, SLOW_FACTOR * otherDelayNanos);
            changed |= statuses.setStatus(Role.PARTITION, peer.partitionId, classifyPeer(peer, late, roundTripNanos));
            boolean overdue =
                    late || (peer.resultDelayNanos >= TICK_NANOS && peer.frames.getSilenceNanos() >= TICK_NANOS);
            if (overdue || peer.pings.isWaiting()) {
                sendPing(peer);
            }
            probing |= overdue || (peer == referencePeer && peer.pings.isWaiting());
        }
        if (probing) {
            pingReferencePeer();
        }
        return changed;
    }

    /** roundTripNanos is that of the fastest partition. An idle partition sends nothing during a round trip. */
    private PeerStatus classifyPeer(Peer peer, boolean late, long roundTripNanos) {
        long stallNanos = peer.getStallNanos();
        if (stallNanos >= Math.max(UNREACHABLE_NANOS, SLOW_FACTOR * roundTripNanos)
                || Math.min(peer.pings.getWaitNanos(), peer.resultDelayNanos)
                        >= Math.max(ONE_WAY_CUT_NANOS, SLOW_FACTOR * roundTripNanos)) {
            return PeerStatus.UNREACHABLE;
        }
        if (stallNanos >= MIN_STALL_NANOS && isUnresponsive(peer, stallNanos)) {
            return PeerStatus.UNRESPONSIVE;
        }
        return late ? PeerStatus.LATE : PeerStatus.RESPONSIVE;
    }

    /** A stall counts once it delays a command, and then until it ends. */
    private boolean isUnresponsive(Peer peer, long stallNanos) {
        return statuses.getStatus(Role.PARTITION, peer.partitionId) == PeerStatus.UNRESPONSIVE
                || (peer.resultDelayNanos > 0 && stallNanos >= SLOW_FACTOR * getReferenceNanos());
    }

    /** The reference is the partition that has responded fastest. It changes only between two pings, or if it stalls too. */
    private void pingReferencePeer() {
        if (referencePeer != null && referencePeer.pings.isWaiting()) {
            if (referencePeer.pings.getWaitNanos() < MIN_STALL_NANOS) {
                return;
            }
            referenceResponseNanos = getReferenceNanos();
        }
        referencePeer = Collections.min(
                peers,
                Comparator.comparing((Peer peer) -> peer.pings.isWaiting())
                        .thenComparingLong(peer -> peer.pings.getResponseTimeNanos()));
        sendPing(referencePeer);
    }

    private long getReferenceNanos() {
        return Math.max(referenceResponseNanos, referencePeer == null ? 0 : referencePeer.pings.getWaitNanos());
    }
}
