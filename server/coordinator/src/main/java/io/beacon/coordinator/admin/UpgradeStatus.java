package io.beacon.coordinator.admin;

import io.beacon.cluster.Release;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases that the members run.
 *
 * @param featureLevel the committed one
 * @param members in the order in which an upgrade restarts them; only {@link UpgradeClient} adds those of ZooKeeper
 * @param drainingMembers the names of the draining partitions and gateways
 * @param connectionCounts the logged-in connections of each running, draining gateway, by its name
 * @param nextStep what the operator should do next
 */
public record UpgradeStatus(
        int featureLevel,
        List<MemberRelease> members,
        List<String> drainingMembers,
        Map<String, Integer> connectionCounts,
        String nextStep) {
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

    /** The next step leads to the newest of this build's release and the members' releases. */
    public static UpgradeStatus createStatus(
            int featureLevel,
            List<MemberRelease> members,
            List<String> drainingMembers,
            Map<String, Integer> connectionCounts) {
        return new UpgradeStatus(
                featureLevel,
                members,
                drainingMembers,
                connectionCounts,
                describeNextStep(featureLevel, members, drainingMembers));
    }

    public MemberRelease getMember(String name) {
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findAny()
                .orElseThrow(
                        () -> new AdminException(AdminException.Kind.NOT_FOUND, "the catalog has no member " + name));
    }

    private static String describeNextStep(
            int featureLevel, List<MemberRelease> members, List<String> drainingMembers) {
        Release newest = members.stream()
                .flatMap(member -> Stream.ofNullable(member.release()))
                .reduce(Release.CURRENT, BinaryOperator.maxBy(Release.AGE_ORDER));
        for (MemberRelease member : members) {
            if (member.release() == null) {
                return "start " + member.name();
            }
        }
        List<MemberRelease> outdated = members.stream()
                .filter(member -> !newest.equals(member.release()))
                .toList();
        for (MemberRelease member : outdated) {
            if (drainingMembers.contains(member.name())) {
                return describeRestart(member, newest);
            }
        }
        if (!drainingMembers.isEmpty()) {
            return "undrain " + String.join(", ", drainingMembers)
                    + " with 'beacon member undrain' or 'beacon zone undrain'";
        }
        if (!outdated.isEmpty()) {
            return describeRestart(outdated.get(0), newest);
        }
        return featureLevel < newest.newestFeatureLevel()
                ? "run 'beacon upgrade finalize', which enables the rules and formats of " + newest.version()
                        + " and cannot be undone"
                : "nothing; the upgrade is complete";
    }

    private static String describeRestart(MemberRelease member, Release release) {
        return "restart " + member.name() + " with " + release.version()
                + (member.restartObstacle() == null ? "" : "; " + member.restartObstacle());
    }
}
