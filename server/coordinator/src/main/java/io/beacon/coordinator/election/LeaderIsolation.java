package io.beacon.coordinator.election;

import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.detection.Verdict;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.RunClock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader resigns because it hears no partition that could serve some pair, or misses most partitions while
 * the gateways hear them, or misses a partition and most gateways. It may be cut off while it still reaches ZooKeeper, and
 * would keep the others from leading.
 */
public final class LeaderIsolation {
    /** If the partitions are down, no coordinator hears any, so the leader must change less and less often. */
    private static final int MAX_DOUBLING_COUNT = 5;
    /** Partitions start more slowly than coordinators. */
    private static final int STARTUP_DOUBLING_COUNT = 4;

    private static final long SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final CoordinatorContext context;
    private final CoordinatorStore store;
    private long termStartNanos;
    private long contactNanos = RunClock.NEVER;
    private int doublingCount = STARTUP_DOUBLING_COUNT;
    private long gatewayContactNanos = RunClock.NEVER;
    private int gatewayResignationCount;

    public LeaderIsolation(CoordinatorContext context, CoordinatorStore store) {
        this.store = store;
        this.context = context;
    }

    public void startTerm() {
        termStartNanos = context.clock.getNanos();
    }

    /** Call in each round. Returns why this coordinator should resign, or null. */
    public @Nullable String checkIsolation(boolean leading) {
        if (context.fileCatalog.getMembers(Role.COORDINATOR).size() == 1) {
            return null;
        }
        if (leading
                && 2 * streamNodes(Role.JOURNAL).filter(node -> node.zoneSilent).count()
                        > streamNodes(Role.JOURNAL).count()) {
            // Its heartbeats may still leave its zone, and would keep the others from acting.
            return "the zones of most journal replicas are silent";
        }
        if (checkPartitionIsolation(leading)) {
            return isOwnZoneSlow() ? "its zone is slow" : "a required partition is not heard";
        }
        return checkGatewayIsolation(leading) ? "a partition and most gateways are not heard" : null;
    }

    /**
     * The gateways may be down, and each new leader may order takeovers. A further resignation in one outage therefore needs a
     * coordinator that may hear more, and twice the previous interval.
     */
    private boolean checkGatewayIsolation(boolean leading) {
        boolean hasSuccessor = missesPartitionAndMostGateways()
                && streamNodes(Role.COORDINATOR).anyMatch(this::mayHearMoreNodes);
        if (!hasSuccessor && !isCutOffFromPartitionAndMostGateways()) {
            gatewayContactNanos = context.clock.getNanos();
            gatewayResignationCount = 0;
            return false;
        }
        long timeoutMillis = (2 * context.settings.heartbeatTimeoutMillis()) << gatewayResignationCount;
        if (!leading
                || (gatewayResignationCount > 0 && !hasSuccessor)
                || !context.clock.hasElapsed(Math.max(gatewayContactNanos, termStartNanos), timeoutMillis)) {
            return false;
        }
        gatewayResignationCount++;
        return true;
    }

    /** Includes closed connections, because a cut can reset them as a crash does. */
    private boolean missesPartitionAndMostGateways() {
        return !context.view.partitions.stream().allMatch(context.failures::isRunning)
                && 2L * context.failures.countRunningNodes(Role.GATEWAY)
                        < streamNodes(Role.GATEWAY).count();
    }

    /** Gateways count before partitions, so that two coordinators never prefer each other. */
    private boolean mayHearMoreNodes(NodeView coordinator) {
        if (coordinator.member.index() == context.member.index()) {
            return false;
        }
        if (!context.failures.isRunning(coordinator)) {
            // Only the store tells a coordinator on the other side of a cut from one that is down.
            return hasLostNode(Role.GATEWAY)
                    && hasLostNode(Role.PARTITION)
                    && store.isCandidate(coordinator.member.getName());
        }
        int gatewayCount = context.failures.countRunningNodes(Role.GATEWAY);
        return coordinator.heardGatewayCount == gatewayCount
                ? coordinator.heardPartitionCount > context.failures.countRunningNodes(Role.PARTITION)
                : coordinator.heardGatewayCount > gatewayCount;
    }

    /** A node that has never connected is probably starting, and does not count. */
    private boolean hasLostNode(Role role) {
        return streamNodes(role).anyMatch(node -> node.connectionNumber > 0 && !context.failures.isRunning(node));
    }

    private Stream<NodeView> streamNodes(Role role) {
        return context.view.nodes.stream().filter(node -> node.member.role() == role);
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
        if (!needsSilentPartition() && !isOwnZoneSlow()) {
            contactNanos = context.failures.getContactNanos();
        }
        long timeoutMillis = 2 * context.settings.heartbeatTimeoutMillis();
        if (!context.clock.hasElapsed(contactNanos, timeoutMillis)) {
            doublingCount = 0;
            return false;
        }
        if (!leading
                || !context.clock.hasElapsed(Math.max(contactNanos, termStartNanos), timeoutMillis << doublingCount)) {
            return false;
        }
        doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
        return true;
    }

    /** Inside a slow zone every successor looks slow, although the gateways' results are late only from this zone. */
    private boolean isOwnZoneSlow() {
        NodeView self = context.view.findNode(Role.COORDINATOR.getCode(), context.member.index());
        boolean hasLatePartition = false;
        for (PartitionView partition : context.view.partitions) {
            boolean late = !context.clock.hasElapsed(partition.lateNanos, context.settings.heartbeatTimeoutMillis());
            if (self != null && self.sharesZoneWith(partition)) {
                hasLatePartition |= late;
            } else if (late || partition.pingResponses.getMeanResponseTimeNanos() < SLOW_ROUND_TRIP_NANOS) {
                return false;
            }
        }
        return hasLatePartition;
    }

    private boolean needsSilentPartition() {
        long hiddenCount = context.view.partitions.stream()
                .filter(partition -> partition.verdict == Verdict.CUT_OFF_FROM_COORDINATOR)
                .count();
        if (2 * hiddenCount > context.view.partitions.size()) {
            return true;
        }
        return !context.view.partitions.stream().allMatch(context.failures::isRunning)
                && !context.view.firstPairsByGroup.values().stream().allMatch(context.failures::hasPossibleOwner);
    }
}
