package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.catalog.AppliedFiles;
import io.beacon.launcher.LocalCluster;
import io.beacon.launcher.RollingUpgrade;
import io.beacon.node.LiveCatalog;
import io.beacon.node.MemberLookup;
import io.beacon.node.NodeRole;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs all members of a cluster file on this machine. */
@Command(name = "cluster", description = "Start, inspect, upgrade or stop a cluster on this machine.")
final class ClusterCommand {
    private static final String MEMBERS_HELP = "Members such as journal-0. Default: all.";

    /** processId is -1 for a stopped member. */
    record MemberProcess(String name, String address, long processId) {}

    /** notReadyReason is null if the cluster is ready. */
    record ProcessStatus(
            List<MemberProcess> members,
            long runningCount,
            @Nullable String notReadyReason) {}

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    @Command(
            name = "apply",
            description = "Apply the changes of this cluster file that are not additions. The leader must run with it.")
    int applyFile(@Mixin AdminOptions options) {
        long fileDigest = AppliedFiles.computeDigest(options.cluster.readFile().getDeclaredCatalog());
        return options.runRequest(client -> client.applyClusterFile(fileDigest));
    }

    @Command(name = "start", description = "Start the members that are not running, and wait until they are ready.")
    void startCluster(
            @Mixin ClusterFileOption option,
            @Parameters(paramLabel = "MEMBER", description = MEMBERS_HELP) @Nullable List<String> memberNames,
            @Option(
                            names = "--timeout-seconds",
                            paramLabel = "N",
                            defaultValue = "180",
                            description = "Fail after this long. A failed start of the whole cluster stops it again."
                                    + " Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds) {
        ClusterFile file = readFile(option, memberNames);
        NodeRole.validateSettings(file);
        long startNanos = System.nanoTime();
        // After a restore, only the journal records the members that commands have added, moved or removed.
        boolean catalogUnknown = memberNames == null && !hasStoredCatalog(file);
        Set<Member> assumedMembers = Set.copyOf(file.getCatalog().members());
        BooleanSupplier haveMembersChanged = () -> catalogUnknown
                && !assumedMembers.equals(
                        Set.copyOf(readFile(option, null).getCatalog().members()));
        AtomicBoolean comparisonPending = new AtomicBoolean(catalogUnknown);
        try {
            startMembers(
                    file,
                    memberNames,
                    timeoutSeconds,
                    startedFile -> comparisonPending.get()
                            && hasStoredCatalog(startedFile)
                            && comparisonPending.getAndSet(false)
                            && haveMembersChanged.getAsBoolean());
        } catch (IllegalStateException e) {
            if (!haveMembersChanged.getAsBoolean()) {
                throw e;
            }
            getOutput()
                    .println("The journal's catalog has other members than the cluster file. Restarting with those.");
            new LocalCluster(file).stop();
            file = readFile(option, null);
            startMembers(file, null, timeoutSeconds, startedFile -> false);
        }
        getOutput().printf("Ready after %.1f s.%n", (System.nanoTime() - startNanos) / 1e9);
        if (memberNames != null) {
            return;
        }
        getOutput().println("Gateways: " + formatClientAddresses(file, Role.GATEWAY));
        getOutput().println("Feeds:    " + formatClientAddresses(file, Role.FEED));
        getOutput().println("Console:  " + file.formatConsoleUrl());
        if (String.valueOf(new AdminClient(file).getNotReadyReason())
                .contains(ClusterStatus.SUSPENDED_LOGINS_PROBLEM)) {
            getOutput().println("Next:     " + ClusterStatus.SUSPENDED_LOGINS_PROBLEM);
        }
    }

    /** Waits until the members are ready. Throws IllegalStateException as soon as isObsolete is true. */
    private void startMembers(
            ClusterFile file,
            @Nullable List<String> memberNames,
            int timeoutSeconds,
            Predicate<ClusterFile> isObsolete) {
        try (LocalCluster cluster = new LocalCluster(file)) {
            List<Member> members = memberNames == null ? file.getCatalog().members() : findMembers(file, memberNames);
            List<Member> started = cluster.startMembers(members);
            getOutput()
                    .printf(
                            "Started %d of %d processes. Logs: %s%n",
                            started.size(), members.size(), cluster.getLogDirectory());
            AdminClient admin = new AdminClient(file);
            try {
                cluster.awaitReady(
                        () -> {
                            if (isObsolete.test(file)) {
                                throw new IllegalStateException("the catalog's members differ from the cluster file's");
                            }
                            return memberNames == null
                                    ? findStartProblem(admin, cluster)
                                    : admin.getNotReadyReason(members);
                        },
                        Duration.ofSeconds(timeoutSeconds));
                cluster.detach();
            } finally {
                // A member that joins a running cluster keeps running, because it may still be catching up.
                // So does a cluster that serves while it restores its redundancy, which can take hours.
                if (started.size() < file.getCatalog().members().size() || admin.isServing()) {
                    cluster.detach();
                }
            }
        }
    }

    private static boolean hasStoredCatalog(ClusterFile file) {
        try {
            return LiveCatalog.findStoredCatalog(file) != null;
        } catch (IOException e) {
            return true; // A damaged copy, which its member reports when it starts.
        }
    }

    /** Lost entries and two lost disks need an operator's decision, and the command for it needs the running cluster. */
    private static @Nullable String findStartProblem(AdminClient admin, LocalCluster cluster) {
        ClusterStatus status;
        try {
            status = admin.getStatus();
        } catch (AdminException e) {
            return e.getMessage();
        }
        String reason = String.join("; ", status.problems());
        if (hasUnacceptedLoss(status) || reason.contains("declare-lost --accept-data-loss")) {
            cluster.detach();
            throw new IllegalStateException("the cluster keeps running, but is not ready: " + reason);
        }
        return status.listStartProblems().isEmpty() ? null : reason;
    }

    /** Until a leader has read the acceptances from the catalog's log, coordinators also report accepted losses. */
    static boolean hasUnacceptedLoss(ClusterStatus status) {
        return status.leader() && status.problems().stream().anyMatch(ClusterCommand::isLossReport);
    }

    static boolean isLossReport(String problem) {
        return problem.contains("beacon journal accept-loss");
    }

    @Command(name = "status", description = "List the processes. Exits with 1 unless all run and the cluster is ready.")
    int printStatus(@Mixin ClusterFileOption option, @Mixin JsonOption json) {
        ClusterFile file = readFile(option, null);
        LocalCluster cluster = new LocalCluster(file);
        List<MemberProcess> members = file.getCatalog().members().stream()
                .map(member -> new MemberProcess(
                        member.getName(), member.getInternalAddress().toString(), cluster.getProcessId(member)))
                .toList();
        long runningCount =
                members.stream().filter(member -> member.processId() >= 0).count();
        String reason = runningCount == 0 ? "the cluster is stopped" : new AdminClient(file).getNotReadyReason();
        json.printResult(new ProcessStatus(members, runningCount, reason), ClusterCommand::formatStatus);
        return reason == null && runningCount == members.size() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(
            name = "upgrade",
            description = "Restart the members with this release, one at a time, while every pair trades."
                    + " Repeat it after an interruption, or run the previous release's to go back.")
    void upgradeCluster(
            @Mixin ClusterFileOption option,
            @Option(
                            names = "--all",
                            description =
                                    "Also restart the members that already run this release, as new settings need.")
                    boolean restartsAll,
            @Option(
                            names = "--finalize",
                            description = "Then enable this release's rules and formats, which cannot be undone.")
                    boolean finalizes,
            @Option(
                            names = "--timeout-seconds",
                            paramLabel = "N",
                            defaultValue = "600",
                            description = "Fail if one step takes longer. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds)
            throws IOException {
        ClusterFile file = readFile(option, null);
        NodeRole.validateSettings(file);
        try {
            new RollingUpgrade(new LocalCluster(file), Duration.ofSeconds(timeoutSeconds), getOutput()::println)
                    .upgradeMembers(restartsAll);
        } catch (AdminException | IllegalStateException e) {
            throw new IllegalStateException("the upgrade has stopped: " + e.getMessage(), e);
        }
        getOutput().println("Every member runs " + Release.CURRENT.version() + ".");
        AdminClient admin = new AdminClient(file);
        getOutput()
                .println(
                        finalizes
                                ? admin.finalizeUpgrade().message()
                                : "Next: " + admin.getUpgradeStatus().nextStep());
    }

    @Command(name = "stop", description = "Stop the cluster's processes. Its data stays for the next start.")
    void stopCluster(
            @Mixin ClusterFileOption option,
            @Parameters(paramLabel = "MEMBER", description = MEMBERS_HELP) @Nullable List<String> memberNames) {
        ClusterFile file = readFile(option, memberNames);
        LocalCluster cluster = new LocalCluster(file);
        if (memberNames == null) {
            getOutput().printf("Stopped %d processes.%n", cluster.stop());
            return;
        }
        for (Member member : findMembers(file, memberNames)) {
            boolean running = cluster.isRunning(member);
            cluster.killMember(member);
            getOutput()
                    .println(
                            running
                                    ? "Stopped " + member.getName() + "."
                                    : member.getName() + " is not running on this machine.");
        }
    }

    private static ClusterFile readFile(ClusterFileOption option, @Nullable List<String> memberNames) {
        return MemberLookup.resolveMembers(option.readFile(), memberNames == null ? List.of() : memberNames);
    }

    private static List<Member> findMembers(ClusterFile file, List<String> memberNames) {
        return memberNames.stream().distinct().map(file::getMember).toList();
    }

    private static String formatStatus(ProcessStatus status) {
        String table = AdminText.formatTable(
                "MEMBER ADDRESS PROCESS",
                status.members(),
                member -> List.of(
                        member.name(), member.address(), member.processId() < 0 ? "stopped" : member.processId()));
        String readiness = status.notReadyReason() == null ? "Ready." : "Not ready: " + status.notReadyReason();
        return table + "\n" + status.runningCount() + " of " + status.members().size() + " processes are running. "
                + readiness;
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    private static String formatClientAddresses(ClusterFile file, Role role) {
        return file.getCatalog().getMembers(role).stream()
                .map(member -> member.getClientAddress().toString())
                .collect(Collectors.joining(" "));
    }
}
