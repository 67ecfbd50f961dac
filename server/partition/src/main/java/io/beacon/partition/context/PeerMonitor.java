package io.beacon.partition.context;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.journal.JournalClient;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;

/**
 * Reports to the coordinators whether this partition reaches the gateways and each journal group. A coordinator that hears
 * neither of those then still knows whether the partition could serve a pair.
 */
final class PeerMonitor {
    private static final long PROBE_INTERVAL_NANOS = 4 * PartitionContext.TICK_NANOS;
    private static final long JOURNAL_TIMEOUT_NANOS = 6 * PartitionContext.TICK_NANOS;
    /** Each gateway pings once per heartbeat interval. */
    private static final long GATEWAY_TIMEOUT_NANOS = CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS * 3 / 2;

    private record JournalGroup(JournalClient client, PeerLiveness quorum) {}

    private final CoordinatorClient coordinators;
    private final RunClock clock;
    private final PeerLiveness gateways;
    private final List<JournalGroup> groups = new ArrayList<>();
    private final PeerStatuses statuses = new PeerStatuses();
    private long probeNanos;

    PeerMonitor(Environment environment, CoordinatorClient coordinators) {
        this.coordinators = coordinators;
        clock = new RunClock(environment, 2 * PartitionContext.TICK_NANOS);
        gateways = new PeerLiveness(clock);
        gateways.recordResponse(); // The gateways need one timeout to connect.
    }

    RunClock getClock() {
        return clock;
    }

    void addJournalGroup(JournalClient client) {
        groups.add(new JournalGroup(client, new PeerLiveness(clock)));
    }

    void recordGatewayPing() {
        gateways.recordResponse();
    }

    /** Returns how long the group's quorum has not responded to a probe. */
    long getJournalWaitNanos(int group) {
        return groups.get(group).quorum().getWaitNanos();
    }

    void onTick() {
        boolean probeDue = clock.getNanos() - probeNanos >= PROBE_INTERVAL_NANOS;
        probeNanos = probeDue ? clock.getNanos() : probeNanos;
        boolean changed = setReachable(Role.GATEWAY, 0, gateways.getSilenceNanos() < GATEWAY_TIMEOUT_NANOS);
        for (int index = 0; index < groups.size(); index++) {
            JournalGroup group = groups.get(index);
            if (group.client().isQuorumReachable()) {
                group.quorum().recordResponse();
                if (probeDue) {
                    group.client().probeWriterLinks();
                }
            } else {
                group.quorum().recordRequest();
            }
            changed |= setReachable(Role.JOURNAL, index, getJournalWaitNanos(index) < JOURNAL_TIMEOUT_NANOS);
        }
        if (changed || probeDue) {
            statuses.broadcastReport(coordinators::broadcast);
        }
    }

    private boolean setReachable(Role role, int index, boolean reachable) {
        return statuses.setStatus(role, index, reachable ? PeerStatus.RESPONSIVE : PeerStatus.UNREACHABLE);
    }
}
