package io.beacon.launcher;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Release;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.UpgradeClient;
import io.beacon.coordinator.admin.UpgradeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the members of a cluster on this machine with this build, one at a time. Each step follows from the cluster's status, so
 * another run continues an interrupted one, and a run of the previous release reverses it.
 */
public final class RollingUpgrade {
    private final ClusterFile file;
    private final LocalCluster cluster;
    private final AdminClient admin;
    private final UpgradeClient upgrades;
    private final Duration stepTimeout;
    private final Consumer<String> progress;

    public RollingUpgrade(LocalCluster cluster, Duration stepTimeout, Consumer<String> progress) {
        this.cluster = cluster;
        this.stepTimeout = stepTimeout;
        this.progress = progress;
        file = cluster.getFile();
        admin = new AdminClient(file);
        upgrades = new UpgradeClient(file, admin);
    }

    /**
     * Throws IllegalStateException or AdminException at the first step that fails, and leaves the other members running.
     *
     * @param restartsAll whether to include the members that already run this release
     */
    public void upgradeMembers(boolean restartsAll) throws IOException {
        if (file.getCatalog().members().stream().noneMatch(cluster::isRunning)) {
            throw new IllegalStateException("no member runs on this machine; use `beacon cluster start`");
        }
        try (UpgradeRecord record = UpgradeRecord.lockRecord(file.getDataDirectory())) {
            requireSupportedLevel(findFeatureLevel());
            cluster.startDetached(file.getCatalog().members())
                    .forEach(member -> progress.accept("Started " + member.getName() + ", which was not running."));
            waitUntilReady();
            String interruptedName = record.readDrainedName();
            if (!interruptedName.isEmpty()
                    && upgrades.getStatus().drainingMembers().contains(interruptedName)) {
                setDraining(interruptedName, false);
            }
            record.writeDrainedName("");
            UpgradeStatus status = upgrades.getStatus();
            requireSupportedLevel(status.featureLevel());
            for (UpgradeStatus.MemberRelease member : status.members()) {
                if (restartsAll || !Release.CURRENT.equals(member.release())) {
                    upgradeMember(file.getMember(member.name()), record);
                }
            }
        }
    }

    private void upgradeMember(Member member, UpgradeRecord record) throws IOException {
        long startNanos = System.nanoTime();
        String name = member.getName();
        // The drain of an operator outlasts the upgrade.
        boolean drains = member.role().isDrainable()
                && file.getCatalog().getMembers(member.role()).size() > 1
                && !admin.getUpgradeStatus().drainingMembers().contains(name);
        int connectionCount = 0;
        if (drains) {
            record.writeDrainedName(name);
            setDraining(name, true);
            connectionCount = upgrades.waitUntilDrained(member, stepTimeout);
        }
        waitUntil(() -> findRestartObstacle(member));
        cluster.restartDetached(member);
        // The status may still describe the killed process, but not for as long as the new one needs to answer.
        waitUntil(() -> Release.CURRENT.equals(upgrades.readRelease(member)) ? null : name + " does not answer");
        waitUntilReady();
        if (drains) {
            setDraining(name, false);
            record.writeDrainedName("");
        }
        progress.accept(String.format(
                Locale.ROOT,
                "Restarted %s in %.1f s.%s",
                name,
                (System.nanoTime() - startNanos) / 1e9,
                connectionCount == 0 ? "" : " That ended " + connectionCount + " connections that had not moved."));
    }

    private @Nullable String findRestartObstacle(Member member) {
        UpgradeStatus status = upgrades.getStatus();
        requireSupportedLevel(status.featureLevel());
        if (status.getMember(member.getName()).release() == null) {
            return member.getName() + " does not report its release";
        }
        return file.getCatalog().getMembers(member.role()).size() == 1
                ? admin.getStatus().findRestartObstacle(member)
                : status.getMember(member.getName()).restartObstacle();
    }

    /** Without a leader, each member checks its own copy of the catalog when it starts. */
    private int findFeatureLevel() {
        try {
            return admin.getUpgradeStatus().featureLevel();
        } catch (AdminException e) {
            return switch (e.getKind()) {
                case UNAVAILABLE, TIMEOUT -> Release.CURRENT.oldestFeatureLevel();
                case NOT_FOUND ->
                    throw new IllegalStateException(
                            "release 0.3.0 and earlier need a full stop; see the runbook \"Upgrade with a full stop\"",
                            e);
                default -> throw e;
            };
        }
    }

    private static void requireSupportedLevel(int featureLevel) {
        if (!Release.CURRENT.supportsLevel(featureLevel)) {
            throw new IllegalStateException("release " + Release.CURRENT.version()
                    + " does not support the cluster's feature level: featureLevel=" + featureLevel
                    + ", supportedLevels="
                    + Release.CURRENT.oldestFeatureLevel() + ".." + Release.CURRENT.newestFeatureLevel()
                    + (featureLevel < Release.CURRENT.oldestFeatureLevel()
                            ? "; run `beacon upgrade finalize` with release 0.5.0 first, or stop every member"
                            : ""));
        }
    }

    private void setDraining(String name, boolean draining) {
        waitUntil(() -> {
            admin.setMemberDraining(name, draining);
            return null;
        });
    }

    private void waitUntilReady() {
        waitUntil(() -> {
            List<String> problems = admin.getStatus().listStartProblems();
            return problems.isEmpty() ? null : String.join("; ", problems);
        });
    }

    /** Nothing restarts a member on this machine, so the wait ends as soon as one has stopped. */
    private void waitUntil(Supplier<@Nullable String> getPendingReason) {
        cluster.awaitReady(
                () -> {
                    try {
                        return getPendingReason.get();
                    } catch (AdminException e) {
                        if (e.getKind() != AdminException.Kind.UNAVAILABLE
                                && e.getKind() != AdminException.Kind.TIMEOUT) {
                            throw e;
                        }
                        return e.getMessage();
                    } finally {
                        requireEveryMemberRunning();
                    }
                },
                stepTimeout);
    }

    private void requireEveryMemberRunning() {
        for (Member member : file.getCatalog().members()) {
            if (!cluster.isRunning(member)) {
                cluster.requireAllRunning(); // Quotes the log of a member that this command has started.
                throw new IllegalStateException(member.getName() + " has stopped: log=" + cluster.getLogFile(member));
            }
        }
    }
}
