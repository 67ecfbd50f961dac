package io.beacon.coordinator.admin;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.UpgradeStatus.MemberRelease;
import io.beacon.monitoring.ReadAccess;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every member's release, and waits for drains. Every method blocks, and throws {@link AdminException} on failure. */
public final class UpgradeClient {
    /** The labels are in alphabetical order. */
    private static final Pattern RELEASE_METRIC = Pattern.compile(
            "beacon_release_info\\{newest_feature_level=\"(\\d{1,9})\",oldest_feature_level=\"(\\d{1,9})\",version=\"([^\"]+)\"");

    private final ClusterFile file;
    private final AdminClient admin;
    private final String monitoringToken;

    public UpgradeClient(ClusterFile file, AdminClient admin) {
        this.file = file;
        this.admin = admin;
        monitoringToken = ReadAccess.createToken(file.readSecret());
    }

    /** Adds the members of ZooKeeper to the leader's status. They send it no heartbeats, so their metrics name their release. */
    public UpgradeStatus getStatus() {
        UpgradeStatus status = admin.getUpgradeStatus();
        ClusterStatus cluster = admin.getStatus();
        Stream<MemberRelease> storeMembers = file.getCatalog().getMembers(Role.ZOOKEEPER).parallelStream()
                .map(member -> {
                    Release release = readRelease(member);
                    return new MemberRelease(
                            member.getName(), release, release == null ? null : cluster.findRestartObstacle(member));
                });
        return UpgradeStatus.createStatus(
                status.featureLevel(),
                Stream.concat(storeMembers, status.members().stream()).toList(),
                status.drainingMembers(),
                status.connectionCounts());
    }

    /**
     * Waits until a partition has no pair, another coordinator leads, or a gateway's sessions have left or had the time to. Returns
     * the number of connections that remain.
     */
    public int waitUntilDrained(Member member, Duration timeout) {
        String name = member.getName();
        if (member.role() == Role.GATEWAY) {
            long deadlineNanos = System.nanoTime() + AdminClient.SESSION_MOVE_DURATION.toNanos();
            return AdminClient.pollUntil(
                    timeout,
                    () -> admin.getUpgradeStatus().connectionCounts().getOrDefault(name, 0),
                    count -> count == 0 || System.nanoTime() - deadlineNanos > 0
                            ? null
                            : name + " is not drained: connectionCount=" + count);
        }
        if (member.role() == Role.PARTITION) {
            admin.waitUntilDrained(member.index(), timeout);
        } else if (member.role() == Role.COORDINATOR) {
            var unused = AdminClient.pollUntil(
                    timeout,
                    admin::getStatus,
                    status -> status.leader() && !status.coordinator().equals(name)
                            ? null
                            : "no other coordinator leads");
        }
        return 0;
    }

    /** Asks the member itself. Returns null if it does not answer. */
    public @Nullable Release readRelease(Member member) {
        Matcher metric = RELEASE_METRIC.matcher(
                Objects.requireNonNullElse(admin.readMetrics(member, monitoringToken, file.getTls()), ""));
        return metric.find()
                ? new Release(metric.group(3), Integer.parseInt(metric.group(2)), Integer.parseInt(metric.group(1)))
                : null;
    }
}
