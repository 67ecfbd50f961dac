package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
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

    public UpgradeStatus buildStatus(ClusterStatus cluster) {
        List<MemberRelease> rows = members.stream()
                .map(member -> new MemberRelease(
                        member.getName(), releasesByName.get(member.getName()), findRestartObstacle(member, cluster)))
                .toList();
        return new UpgradeStatus(catalog.featureLevel(), rows, describeNextStep(rows));
    }

    private @Nullable String findRestartObstacle(Member member, ClusterStatus cluster) {
        if (!releasesByName.containsKey(member.getName())) {
            return null;
        }
        for (String problem : cluster.listStartProblems()) {
            if (!problem.startsWith(member.getName() + ":")) {
                return "first resolve: " + problem;
            }
        }
        if (member.role() == Role.PARTITION
                && catalog.getMembers(Role.PARTITION).size() > 1) {
            return cluster.isDrained(member.index()) ? null : "first run: beacon partition drain " + member.index();
        }
        return member.role() != Role.COORDINATOR
                        && catalog.getMembers(member.role()).size() == 1
                ? "it is the only " + member.role().getLabel() + ", so clients wait until it is back"
                : null;
    }

    private String describeNextStep(List<MemberRelease> rows) {
        Release newest = releasesByName.values().stream().max(Release.AGE_ORDER).orElse(Release.CURRENT);
        for (MemberRelease row : rows) {
            if (row.release() == null) {
                return "start " + row.name();
            }
        }
        for (MemberRelease row : rows) {
            if (!newest.equals(row.release())) {
                return "restart " + row.name() + " with " + newest.version()
                        + (row.restartObstacle() == null ? "" : "; " + row.restartObstacle());
            }
        }
        return catalog.featureLevel() < newest.newestFeatureLevel()
                ? "run 'beacon upgrade finalize', which enables the rules and formats of " + newest.version()
                        + " and cannot be undone"
                : "nothing; the upgrade is complete";
    }
}
