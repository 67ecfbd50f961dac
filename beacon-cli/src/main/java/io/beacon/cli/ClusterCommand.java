package io.beacon.cli;

import io.beacon.cli.node.NodeRole;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.launcher.LocalCluster;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs all members of a cluster file on this machine. */
@Command(name = "cluster", description = "Start, inspect or stop a cluster on this machine.")
final class ClusterCommand {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    @Command(name = "start", description = "Start the members that are not running, and wait until all are ready.")
    void startCluster(
            @Mixin ClusterFileOption option,
            @Option(
                            names = "--timeout-seconds",
                            paramLabel = "N",
                            defaultValue = "180",
                            description = "Stop the started members if the cluster is not ready by then."
                                    + " Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds) {
        ClusterFile file = option.readFile();
        NodeRole.validateSettings(file);
        long startNanos = System.nanoTime();
        try (LocalCluster cluster = new LocalCluster(file)) {
            List<Member> started = cluster.start();
            getOutput()
                    .printf(
                            "Started %d of %d processes. Logs: %s%n",
                            started.size(), file.getCatalog().members().size(), cluster.getLogDirectory());
            AdminClient admin = new AdminClient(file);
            cluster.awaitReady(() -> getNotReadyReason(admin), Duration.ofSeconds(timeoutSeconds));
            cluster.detach();
        }
        getOutput().printf("Ready after %.1f s.%n", (System.nanoTime() - startNanos) / 1e9);
        getOutput().println("Gateways: " + formatClientAddresses(file, Role.GATEWAY));
        getOutput().println("Feeds:    " + formatClientAddresses(file, Role.FEED));
        getOutput().println("Console:  " + file.formatConsoleUrl());
    }

    @Command(name = "status", description = "List the processes. Exits with 1 unless all run and the cluster is ready.")
    int printStatus(@Mixin ClusterFileOption option) {
        ClusterFile file = option.readFile();
        LocalCluster cluster = new LocalCluster(file);
        List<Member> members = file.getCatalog().members();
        String rowFormat = "%-16s %-22s %s%n";
        getOutput().printf(rowFormat, "MEMBER", "ADDRESS", "PROCESS");
        int runningCount = 0;
        for (Member member : members) {
            long pid = cluster.getProcessId(member);
            runningCount += pid < 0 ? 0 : 1;
            getOutput().printf(rowFormat, member.getName(), member.getInternalAddress(), pid < 0 ? "stopped" : pid);
        }
        String reason = runningCount == 0 ? "the cluster is stopped" : getNotReadyReason(new AdminClient(file));
        getOutput()
                .printf(
                        "%d of %d processes are running. %s%n",
                        runningCount, members.size(), reason == null ? "Ready." : "Not ready: " + reason);
        return reason == null && runningCount == members.size() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(name = "stop", description = "Stop the cluster's processes. Its data stays for the next start.")
    void stopCluster(@Mixin ClusterFileOption option) {
        getOutput().printf("Stopped %d processes.%n", new LocalCluster(option.readFile()).stop());
    }

    static @Nullable String getNotReadyReason(AdminClient admin) {
        try {
            ClusterStatus status = admin.getStatus();
            return status.ready() ? null : String.join("; ", status.problems());
        } catch (AdminException e) {
            return e.getMessage();
        }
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
