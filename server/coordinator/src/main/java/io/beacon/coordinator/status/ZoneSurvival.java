package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Estimates whether the members that now work outside one zone could do that zone's work too. See docs/zones.md. */
public final class ZoneSurvival {
    private final CoordinatorContext context;
    private final Set<Integer> drainingPartitionIds;
    private final Catalog catalog;
    private final String zone;
    private final List<String> shortages = new ArrayList<>();

    private ZoneSurvival(CoordinatorContext context, Catalog catalog, Set<Integer> drainingPartitionIds, String zone) {
        this.context = context;
        this.drainingPartitionIds = drainingPartitionIds;
        this.zone = zone;
        this.catalog = catalog;
    }

    /** catalog may have changes that the view lacks. A member counts only if both have it. */
    public static ZoneStatus assessZone(
            CoordinatorContext context, Catalog catalog, Set<Integer> drainingPartitionIds, String zone) {
        return new ZoneSurvival(context, catalog, drainingPartitionIds, zone).buildStatus();
    }

    private ZoneStatus buildStatus() {
        checkQuorums();
        checkFeeds();
        checkPartitions();
        checkGateways();
        List<NodeView> nodes =
                context.view.nodes.stream().filter(this::isInside).toList();
        return new ZoneStatus(
                zone,
                nodes.stream().map(node -> node.member.getName()).toList(),
                (int) nodes.stream()
                        .filter(node -> context.failures.isFullyReady(node.member))
                        .count(),
                catalog.zones().drainingNames().contains(zone),
                streamOwnPartitions()
                        .mapToInt(partition -> partition.index.ownersBySize.size())
                        .sum(),
                sumGatewayLoads(this::isInside).connectionCount(),
                shortages.isEmpty(),
                shortages);
    }

    private void checkQuorums() {
        List<Integer> stoppedGroups = IntStream.range(0, catalog.getJournalGroupCount())
                .filter(group ->
                        !hasMajority(catalog.getJournalGroup(group), this::isReadyOutside) && catalog.hasLogs(group))
                .boxed()
                .toList();
        if (!stoppedGroups.isEmpty()) {
            shortages.add("journal groups " + stoppedGroups + " would have no quorum");
        }
        if (catalog.getMembers(Role.COORDINATOR).stream().noneMatch(this::isReadyOutside)) {
            shortages.add("no coordinator would remain");
        }
        List<String> storeProblems = context.storeProblemSource.get();
        if (!hasMajority(
                catalog.getMembers(Role.ZOOKEEPER),
                member -> isRemainingZone(catalog.zones().getZone(member))
                        && storeProblems.stream().noneMatch(problem -> problem.startsWith(member.getName() + ":")))) {
            shortages.add("ZooKeeper would have no quorum");
        }
    }

    private void checkFeeds() {
        for (List<Integer> feedIndexes : context.feedSets.listFeedSets(catalog)) {
            if (streamRunningNodes(Role.FEED)
                    .noneMatch(feed -> isRemainingZone(feed.zone) && feedIndexes.contains(feed.member.index()))) {
                shortages.add("the pairs of feeds " + feedIndexes + " would have no feed");
                return;
            }
        }
    }

    /** Standbys yield their memory to owners, so it counts as available. */
    private void checkPartitions() {
        List<PartitionView> successors = context.view.partitions.stream()
                .filter(partition -> catalog.findMember(Role.PARTITION, partition.getId()) != null
                        && isReadyOutside(partition.member)
                        && !drainingPartitionIds.contains(partition.getId()))
                .toList();
        if (successors.isEmpty()) {
            shortages.add("no partition would remain");
            return;
        }
        long requiredBytes = streamOwnPartitions()
                .mapToLong(partition -> partition.index.getOwnedBytes())
                .sum();
        long availableBytes = successors.stream()
                .mapToLong(partition -> partition.ownerAvailableBytes)
                .sum();
        if (requiredBytes > availableBytes) {
            shortages.add("its books need " + (requiredBytes >> 20) + " MiB, and the other partitions have "
                    + (availableBytes >> 20) + " MiB free");
        }
        streamOwnPartitions()
                .flatMap(partition ->
                        partition.index.ownersBySize.descendingSet().stream().limit(1))
                .filter(owner ->
                        successors.stream().allMatch(successor -> owner.pair.describeMissingMemory(successor) != null))
                .forEach(owner ->
                        shortages.add("no other partition has the memory for " + owner.pair.definition.symbol()));
        double busyThreadCount = context.view.partitions.stream()
                .filter(context.failures::isRunning)
                .mapToDouble(partition -> partition.overload.getBusyFraction())
                .sum();
        checkThreads(Role.PARTITION, busyThreadCount, successors.size());
    }

    /** This overestimates the need, because a thread's batches grow with its load. */
    private void checkThreads(Role role, double busyThreadCount, int remainingThreadCount) {
        if (busyThreadCount > remainingThreadCount) {
            shortages.add(String.format(
                    Locale.ROOT,
                    "the load keeps %.1f %s threads busy, and the other zones have %d",
                    busyThreadCount,
                    role.getLabel(),
                    remainingThreadCount));
        }
    }

    private void checkGateways() {
        if (streamRunningNodes(Role.GATEWAY).noneMatch(this::isRemainingGateway)) {
            shortages.add("no gateway would remain");
            return;
        }
        GatewayLoad total = sumGatewayLoads(gateway -> true);
        GatewayLoad outside = sumGatewayLoads(this::isRemainingGateway);
        if (total.connectionCount() > outside.maxConnectionCount()) {
            shortages.add("the gateways have " + total.connectionCount() + " connections, and the other zones' accept "
                    + outside.maxConnectionCount());
        }
        checkThreads(Role.GATEWAY, total.busyThreadCount(), outside.threadCount());
    }

    private GatewayLoad sumGatewayLoads(Predicate<NodeView> filter) {
        return streamRunningNodes(Role.GATEWAY)
                .filter(filter)
                .map(gateway -> context.traffic.getGatewayLoad(gateway.member.index()))
                .reduce(GatewayLoad.NONE, GatewayLoad::addLoad);
    }

    /** An empty list stands for an external ensemble, whose zones are unknown. */
    private static boolean hasMajority(List<Member> members, Predicate<Member> remains) {
        return members.isEmpty() || 2 * members.stream().filter(remains).count() > members.size();
    }

    private Stream<NodeView> streamRunningNodes(Role role) {
        return catalog.getMembers(role).stream()
                .flatMap(member -> Stream.ofNullable(context.failures.findRunningNode(member)));
    }

    private Stream<PartitionView> streamOwnPartitions() {
        return context.view.partitions.stream()
                .filter(partition -> isInside(partition) && context.failures.isRunning(partition));
    }

    private boolean isReadyOutside(Member member) {
        NodeView node = context.failures.findRunningNode(member);
        return node != null
                && isRemainingZone(node.zone)
                && (member.role() == Role.JOURNAL
                        ? context.failures.isFullyReady(member)
                        : context.failures.isReady(node));
    }

    private boolean isRemainingGateway(NodeView gateway) {
        return isRemainingZone(gateway.zone) && !MemberChanges.isGatewayDraining(catalog, gateway.member);
    }

    /** A draining zone is about to be stopped. */
    private boolean isRemainingZone(String otherZone) {
        return !otherZone.equals(zone) && !catalog.zones().drainingNames().contains(otherZone);
    }

    private boolean isInside(NodeView node) {
        return node.zone.equals(zone);
    }
}
