package io.beacon.coordinator.election;

import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.detection.CoordinatorReports;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.RunClock;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    /** The store may drop a status. */
    private static final long PUBLISH_INTERVAL_MILLIS = 1_000;

    /** How many nodes of each role a coordinator hears. */
    private record HeardCounts(int gatewayCount, int partitionCount) {
        private static final Pattern STATUS = Pattern.compile("gateways=(\\d{1,9}) partitions=(\\d{1,9})");

        /** A candidate that has not published a status yet may hear every node. */
        static HeardCounts parseStatus(String status) {
            Matcher matcher = STATUS.matcher(status);
            return matcher.lookingAt()
                    ? new HeardCounts(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                    : new HeardCounts(Integer.MAX_VALUE, Integer.MAX_VALUE);
        }

        String formatStatus() {
            return "gateways=" + gatewayCount + " partitions=" + partitionCount;
        }
    }

    private final CoordinatorContext context;
    private final CoordinatorStore store;
    private long termStartNanos;
    private long contactNanos = RunClock.NEVER;
    private int doublingCount = STARTUP_DOUBLING_COUNT;
    private long gatewayContactNanos = RunClock.NEVER;
    private int gatewayResignationCount;
    private @Nullable HeardCounts publishedCounts;
    private long publishedNanos = RunClock.NEVER;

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
        if (leading && context.coordinatorReports.isOwnZoneImpaired()) {
            return "its zone's links delay heartbeats that the other zones receive";
        }
        if (checkPartitionIsolation(leading)) {
            return isOwnZoneSlow() ? "its zone is slow" : "a required partition is not heard";
        }
        return checkGatewayIsolation(leading) ? "a partition and most gateways are not heard" : null;
    }

    /** Call with each heartbeat. A leader on the other side of a cut can learn these counts only from the store. */
    public void publishHeardCounts() {
        HeardCounts counts = countHeardNodes();
        if (!counts.equals(publishedCounts) || context.clock.hasElapsed(publishedNanos, PUBLISH_INTERVAL_MILLIS)) {
            publishedCounts = counts;
            publishedNanos = context.clock.getNanos();
            store.publishCandidateStatus(counts.formatStatus());
        }
    }

    /**
     * The gateways may be down, and each new leader may order takeovers. A resignation therefore needs a coordinator that may
     * hear more, and twice the previous interval.
     */
    private boolean checkGatewayIsolation(boolean leading) {
        if (!missesPartitionAndMostGateways() || streamOtherCoordinators().noneMatch(this::mayHearMoreNodes)) {
            gatewayContactNanos = context.clock.getNanos();
            gatewayResignationCount = 0;
            return false;
        }
        long timeoutMillis = (2 * context.settings.heartbeatTimeoutMillis()) << gatewayResignationCount;
        if (!leading || !context.clock.hasElapsed(Math.max(gatewayContactNanos, termStartNanos), timeoutMillis)) {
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

    /** One that hears every partition stays the leader. Otherwise gateways count first, so that two coordinators never prefer each other. */
    private boolean mayHearMoreNodes(NodeView coordinator) {
        HeardCounts other = new HeardCounts(coordinator.heardGatewayCount, coordinator.heardPartitionCount);
        if (!context.failures.isRunning(coordinator)) {
            // Only the store tells a coordinator on the other side of a cut from one that is down.
            String status = hasLostNode(Role.GATEWAY) && hasLostNode(Role.PARTITION)
                    ? store.findCandidateStatus(coordinator.member.getName())
                    : null;
            if (status == null) {
                return false;
            }
            other = HeardCounts.parseStatus(status);
        }
        HeardCounts own = countHeardNodes();
        return other.partitionCount() >= context.view.partitions.size()
                || (other.gatewayCount() == own.gatewayCount()
                        ? other.partitionCount() > own.partitionCount()
                        : other.gatewayCount() > own.gatewayCount());
    }

    private HeardCounts countHeardNodes() {
        return new HeardCounts(
                context.failures.countRunningNodes(Role.GATEWAY), context.failures.countRunningNodes(Role.PARTITION));
    }

    /** A node that has never connected is probably starting, and does not count. */
    private boolean hasLostNode(Role role) {
        return streamNodes(role).anyMatch(node -> node.connectionNumber > 0 && !context.failures.isRunning(node));
    }

    private Stream<NodeView> streamNodes(Role role) {
        return context.view.nodes.stream().filter(node -> node.member.role() == role);
    }

    private Stream<NodeView> streamOtherCoordinators() {
        return streamNodes(Role.COORDINATOR).filter(node -> node.member.index() != context.member.index());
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
                && context.view.firstPairsByGroup.values().stream()
                        .anyMatch(pair -> !context.failures.hasPossibleOwner(pair)
                                && streamOtherCoordinators().anyMatch(other -> mayHearPossibleOwner(other, pair)));
    }

    private boolean mayHearPossibleOwner(NodeView coordinator, PairView pair) {
        if (context.failures.isRunning(coordinator)) {
            return CoordinatorReports.mayHavePossibleOwner(coordinator, pair.definition.journalGroup());
        }
        // A failed coordinator stays a candidate for the session timeout, and no successor could lead without journal
        // group 0.
        boolean mayBeLastLeader = !context.failures.hasJournalQuorum(CatalogLog.JOURNAL_GROUP)
                && context.view.firstPairsByGroup.values().stream().anyMatch(context.failures::hasPossibleOwner);
        long minSilenceMillis = mayBeLastLeader ? context.settings.zookeeperSessionTimeoutMillis() : 0;
        return coordinator.heartbeats.getSilenceNanos() >= TimeUnit.MILLISECONDS.toNanos(minSilenceMillis)
                && store.findCandidateStatus(coordinator.member.getName()) != null;
    }
}
