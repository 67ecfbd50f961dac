package io.beacon.coordinator.admin;

import io.beacon.cluster.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The releases that the members run.
 *
 * @param featureLevel the committed one
 * @param members every member except those of ZooKeeper, in the order in which an upgrade restarts them
 * @param nextStep what the operator should do next
 */
public record UpgradeStatus(int featureLevel, List<MemberRelease> members, String nextStep) {
    /**
     * One member's release.
     *
     * @param release is null unless the member is running
     * @param restartObstacle is null if a restart now would leave every pair and every client a path
     */
    public record MemberRelease(
            String name,
            @Nullable Release release,
            @Nullable String restartObstacle) {}
}
