package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.UpgradeStatus;
import io.beacon.coordinator.admin.UpgradeStatus.MemberRelease;
import io.beacon.coordinator.view.NodeView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which members can be restarted, and whether a feature level can be committed. */
public final class UpgradePlanner {
    private static final List<Role> RESTART_ORDER =
            List.of(Role.COORDINATOR, Role.JOURNAL, Role.FEED, Role.PARTITION, Role.GATEWAY);

    private final Catalog catalog;
    private final List<Member> members;
    private final Map<String, Release> releasesByName;

    /** releasesByName has the running members. A stopped one may have been given any release since it last reported. */
    public UpgradePlanner(Catalog catalog, Map<String, Release> releasesByName) {
        this.catalog = catalog;
        this.releasesByName = releasesByName;
        members = RESTART_ORDER.stream()
                .flatMap(role -> catalog.getMembers(role).stream())
                .toList();
    }

    public static Map<String, Release> collectReleases(CoordinatorContext context) {
        Map<String, Release> releasesByName = new HashMap<>();
        for (NodeView node : context.view.nodes) {
            if (node.release != null && context.failures.isRunning(node)) {
                releasesByName.put(node.member.getName(), node.release);
            }
        }
        return releasesByName;
    }

    /** Throws {@link AdminException} unless featureLevel is committed, or every member runs and supports it. */
    public void requireSupport(int featureLevel) {
        List<String> causes = new ArrayList<>();
        for (Member member : members) {
            Release release = releasesByName.get(member.getName());
            if (release == null) {
                causes.add(member.getName() + " is not running");
            } else if (!release.supportsLevel(featureLevel)) {
                causes.add(member.getName() + " runs " + release.version());
            }
        }
        if (featureLevel > catalog.featureLevel() && !causes.isEmpty()) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "every member must run a release that supports featureLevel=" + featureLevel + ", or be removed: "
                            + String.join(", ", causes));
        }
    }

    /** Returns the logged-in connections of each running, draining gateway, by its name. */
    public static Map<String, Integer> collectConnectionCounts(CoordinatorContext context) {
        Map<String, Integer> countsByName = new TreeMap<>();
        for (NodeView node : context.view.nodes) {
            if (node.member.role() == Role.GATEWAY
                    && context.failures.isRunning(node)
                    && MemberChanges.isGatewayDraining(context.view.getCatalog(), node.member)) {
                countsByName.put(
                        node.member.getName(),
                        context.traffic.getGatewayLoad(node.member.index()).connectionCount());
            }
        }
        return countsByName;
    }

    public UpgradeStatus buildStatus(ClusterStatus cluster, Map<String, Integer> connectionCounts) {
        List<MemberRelease> rows = members.stream()
                .map(member -> new MemberRelease(
                        member.getName(), releasesByName.get(member.getName()), findRestartObstacle(member, cluster)))
                .toList();
        List<String> drainingNames = members.stream()
                .filter(member -> isDraining(member, cluster))
                .map(Member::getName)
                .toList();
        return UpgradeStatus.createStatus(catalog.featureLevel(), rows, drainingNames, connectionCounts);
    }

    private boolean isDraining(Member member, ClusterStatus cluster) {
        return switch (member.role()) {
            case PARTITION ->
                cluster.partitions().stream()
                        .anyMatch(partition -> partition.partitionId() == member.index() && partition.draining());
            case GATEWAY -> MemberChanges.isGatewayDraining(catalog, member);
            default -> false;
        };
    }

    private @Nullable String findRestartObstacle(Member member, ClusterStatus cluster) {
        if (!releasesByName.containsKey(member.getName())) {
            return null;
        }
        String problem = cluster.findRestartObstacle(member);
        if (problem != null) {
            return problem;
        }
        if (catalog.getMembers(member.role()).size() == 1) {
            return member.role() == Role.COORDINATOR
                    ? null
                    : "it is the only " + member.role().getLabel() + ", so clients wait until it is back";
        }
        boolean drained =
                switch (member.role()) {
                    case PARTITION -> isDraining(member, cluster) && cluster.isDrained(member.index());
                    case GATEWAY -> isDraining(member, cluster);
                    case COORDINATOR -> !cluster.coordinator().equals(member.getName());
                    default -> true;
                };
        return drained
                ? null
                : "first run: beacon "
                        + (member.role() == Role.PARTITION
                                ? "partition drain " + member.index()
                                : "member drain " + member.getName());
    }
}
