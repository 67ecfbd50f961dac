package io.beacon.partition.context;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * Reports to the coordinators whether this partition reaches the gateways and each journal group. A coordinator that hears
 * neither of those then still knows whether the partition could serve a pair.
 */
final class PeerMonitor {
    private static final long PROBE_INTERVAL_NANOS = 4 * PartitionContext.TICK_NANOS;
    private static final long MIN_JOURNAL_TIMEOUT_NANOS = 6 * PartitionContext.TICK_NANOS;
    /** The mean response time also includes a cut that has just ended. */
    private static final long MAX_JOURNAL_TIMEOUT_NANOS = 80 * PartitionContext.TICK_NANOS;
    /** Each gateway pings once per heartbeat interval. */
    private static final long GATEWAY_TIMEOUT_NANOS = CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS * 3 / 2;
    /** The round trips to a slow quorum vary, so each slow one is reported for this long. */
    private static final long SLOW_REPORT_NANOS = 20 * PROBE_INTERVAL_NANOS;
    /** A command can wait for two commits, so longer ones exceed the cutover's bound of 50 ms. */
    private static final long LATE_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final class JournalGroup {
        final JournalClient client;
        final PeerLiveness quorum = new PeerLiveness(clock);
        private boolean probing;
        private long lastSlowProbeNanos = RunClock.NEVER;
        private long lastLateProbeNanos = RunClock.NEVER;

        JournalGroup(JournalClient client) {
            this.client = client;
        }

        void updateProbe(boolean probeDue) {
            // A probe that was answered within one tick is a sample of the response time too.
            // A replica whose disk hangs still answers the probe, which is a read.
            boolean responding =
                    client.isQuorumReachable() && client.getCommitMonitor().hasDurableQuorum();
            if (probing || !responding) {
                quorum.recordRequest();
            }
            if (responding) {
                quorum.recordResponse();
                if (client.isQuorumSlow(slowRoundTripNanos)) {
                    lastSlowProbeNanos = clock.getNanos();
                }
                if (client.isQuorumSlow(LATE_COMMIT_NANOS)) {
                    lastLateProbeNanos = clock.getNanos();
                }
                probing = probeDue;
                if (probeDue) {
                    client.probeWriterLinks();
                }
            }
        }

        PeerStatus getStatus() {
            if (!isReachable()) {
                return PeerStatus.UNREACHABLE;
            }
            if (clock.getNanos() - lastSlowProbeNanos < SLOW_REPORT_NANOS) {
                return PeerStatus.SLOW;
            }
            return clock.getNanos() - lastLateProbeNanos < SLOW_REPORT_NANOS ? PeerStatus.LATE : PeerStatus.RESPONSIVE;
        }

        /** A quorum that answers every probe late is slow, and not unreachable. */
        boolean isReachable() {
            long timeoutNanos = PeerLiveness.SLOW_FACTOR * quorum.getMeanResponseTimeNanos();
            return quorum.getWaitNanos()
                    < Math.max(MIN_JOURNAL_TIMEOUT_NANOS, Math.min(timeoutNanos, MAX_JOURNAL_TIMEOUT_NANOS));
        }
    }

    private final CoordinatorClient coordinators;
    private final RunClock clock;
    private final PeerLiveness gateways;
    private final Long2LongHashMap pingNanosByGatewayIndex = new Long2LongHashMap(RunClock.NEVER);
    private final List<JournalGroup> groups = new ArrayList<>();
    private final PeerStatuses statuses = new PeerStatuses();
    /** A handoff takes two round trips: from the source to this partition, and from it to a quorum. */
    private final long slowRoundTripNanos;

    private long probeNanos;

    PeerMonitor(Environment environment, CoordinatorClient coordinators, int handoffTimeoutMillis) {
        slowRoundTripNanos = TimeUnit.MILLISECONDS.toNanos(handoffTimeoutMillis) / 2;
        this.coordinators = coordinators;
        clock = new RunClock(environment, 2 * PartitionContext.TICK_NANOS);
        gateways = new PeerLiveness(clock);
        gateways.recordResponse(); // The gateways need one timeout to connect.
    }

    RunClock getClock() {
        return clock;
    }

    void addJournalGroup(JournalClient client) {
        groups.add(new JournalGroup(client));
    }

    void recordGatewayPing(int gatewayIndex) {
        pingNanosByGatewayIndex.put(gatewayIndex, clock.getNanos());
        gateways.recordResponse();
    }

    /** Returns how long the group's quorum has not responded to a probe. */
    long getJournalWaitNanos(int group) {
        return groups.get(group).quorum.getWaitNanos();
    }

    boolean isJournalReachable(int group) {
        return groups.get(group).isReachable();
    }

    void onTick() {
        boolean probeDue = clock.getNanos() - probeNanos >= PROBE_INTERVAL_NANOS;
        probeNanos = probeDue ? clock.getNanos() : probeNanos;
        boolean changed = setReachable(
                Role.GATEWAY, PeerStatuses.ANY_GATEWAY_INDEX, gateways.getSilenceNanos() < GATEWAY_TIMEOUT_NANOS);
        for (int index = 0; index < groups.size(); index++) {
            JournalGroup group = groups.get(index);
            group.updateProbe(probeDue);
            group.client.getCommitMonitor().sendProbes();
            changed |= statuses.setStatus(Role.JOURNAL, index, group.getStatus());
        }
        if (changed || probeDue) {
            for (Member gateway : coordinators.getCatalog().getMembers(Role.GATEWAY)) {
                statuses.setStatus(Role.GATEWAY, gateway.index(), classifyGateway(gateway.index()));
            }
            statuses.broadcastReport(coordinators::broadcast);
        }
    }

    /** The margin keeps a stopped gateway from being UNREACHABLE for one partition while it is RESPONSIVE for another. */
    private PeerStatus classifyGateway(int gatewayIndex) {
        long silenceNanos = clock.getNanos() - pingNanosByGatewayIndex.get(gatewayIndex);
        if (silenceNanos < GATEWAY_TIMEOUT_NANOS) {
            return PeerStatus.RESPONSIVE;
        }
        return silenceNanos < 2 * GATEWAY_TIMEOUT_NANOS ? PeerStatus.UNRESPONSIVE : PeerStatus.UNREACHABLE;
    }

    private boolean setReachable(Role role, int index, boolean reachable) {
        return statuses.setStatus(role, index, reachable ? PeerStatus.RESPONSIVE : PeerStatus.UNREACHABLE);
    }
}
