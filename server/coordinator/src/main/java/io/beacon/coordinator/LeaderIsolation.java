package io.beacon.coordinator;

import io.beacon.cluster.Role;
import io.beacon.runtime.RunClock;
import java.util.List;

/**
 * Decides when a leader resigns because it hears no partition that could serve some pair, or misses most partitions while
 * the gateways hear them, or misses a partition and most gateways. It may be cut off while it still reaches ZooKeeper, and
 * would keep the others from leading.
 */
final class LeaderIsolation {
    /** If the partitions are down, no coordinator hears any, so the leader must change less and less often. */
    private static final int MAX_DOUBLING_COUNT = 5;
    /** Partitions start more slowly than coordinators. */
    private static final int STARTUP_DOUBLING_COUNT = 4;

    private final CoordinatorContext context;
    private long termStartNanos;
    private long contactNanos = RunClock.NEVER;
    private int doublingCount = STARTUP_DOUBLING_COUNT;
    private long gatewayContactNanos = RunClock.NEVER;
    private boolean resignedForGateways;

    LeaderIsolation(CoordinatorContext context) {
        this.context = context;
    }

    void startTerm() {
        termStartNanos = context.clock.getNanos();
    }

    /** Call in each round. Returns true if this coordinator is the leader and should resign. */
    boolean checkIsolation(boolean leading) {
        return checkPartitionIsolation(leading) || checkGatewayIsolation(leading);
    }

    /** Returns true once per outage: the gateways may be down, and each new leader may order takeovers. */
    private boolean checkGatewayIsolation(boolean leading) {
        if (!isCutOffFromPartitionAndMostGateways()) {
            gatewayContactNanos = context.clock.getNanos();
            resignedForGateways = false;
            return false;
        }
        if (!leading
                || resignedForGateways
                || context.fileCatalog.getMembers(Role.COORDINATOR).size() == 1) {
            return false;
        }
        resignedForGateways = context.clock.hasElapsed(
                Math.max(gatewayContactNanos, termStartNanos), 2 * context.settings.heartbeatTimeoutMillis());
        return resignedForGateways;
    }

    /** A gateway that closed its connection while it was running has crashed, and does not count. */
    private boolean isCutOffFromPartitionAndMostGateways() {
        if (context.view.partitions.stream()
                .noneMatch(partition -> partition.verdict == Verdict.CUT_OFF
                        || partition.verdict == Verdict.CUT_OFF_FROM_COORDINATOR)) {
            return false;
        }
        List<NodeView> gateways = context.view.nodes.stream()
                .filter(node ->
                        node.member.role() == Role.GATEWAY && (node.connection != null || node.closedAfterTimeout))
                .toList();
        return 2 * gateways.stream().filter(context.failures::isRunning).count() < gateways.size();
    }

    private boolean checkPartitionIsolation(boolean leading) {
        if (!needsSilentPartition()) {
            contactNanos = context.failures.getContactNanos();
        }
        long timeoutMillis = 2 * context.settings.heartbeatTimeoutMillis();
        if (!context.clock.hasElapsed(contactNanos, timeoutMillis)) {
            doublingCount = 0;
            return false;
        }
        if (!leading
                || !context.clock.hasElapsed(Math.max(contactNanos, termStartNanos), timeoutMillis << doublingCount)
                || context.fileCatalog.getMembers(Role.COORDINATOR).size() == 1) {
            return false;
        }
        doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
        return true;
    }

    private boolean needsSilentPartition() {
        long hiddenCount = context.view.partitions.stream()
                .filter(partition -> partition.verdict == Verdict.CUT_OFF_FROM_COORDINATOR)
                .count();
        if (2 * hiddenCount > context.view.partitions.size()) {
            return true;
        }
        return !context.view.partitions.stream().allMatch(context.failures::isRunning)
                && !context.view.pairs.stream().allMatch(context.failures::hasPossibleOwner);
    }
}
