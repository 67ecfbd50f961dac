package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.launcher.LocalCluster;
import io.beacon.runtime.Address;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A cluster of real processes on free loopback ports, and the beacon command for it. */
final class TestCluster implements AutoCloseable {

    final ClusterFile file;
    final LocalCluster processes;
    final AdminClient admin;
    /** Stops detached members if a timeout or a signal ends this JVM before close. */
    private final Thread shutdownHook;

    TestCluster(String yaml, Path directory) {
        file = ClusterFile.createTemporary(yaml, directory);
        processes = new LocalCluster(file);
        admin = new AdminClient(file);
        shutdownHook = new Thread(processes::stop);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the members that are not running, and waits until the cluster is ready. */
    void start() {
        processes.start();
        processes.awaitReady(admin::getNotReadyReason, Duration.ofMinutes(3));
    }

    /** Starts the stopped members, requires that only the confirmation of a restore is missing, and confirms it with options. */
    void confirmRestore(String... options) {
        confirmAccess(Pattern.quote(ClusterStatus.SUSPENDED_LOGINS_PROBLEM), options);
        start();
    }

    /** As {@link #confirmRestore}, but the pair fundedSymbol awaits its reconciliation before and after. */
    void confirmFundedRestore(String fundedSymbol, String... options) {
        String fundsProblem =
                fundedSymbol + " neither trades nor transfers [^;]*; see the runbook \"Unreconciled funds\"";
        confirmAccess(Pattern.quote(ClusterStatus.SUSPENDED_LOGINS_PROBLEM) + "; " + fundsProblem, options);
        awaitProblems(fundsProblem);
    }

    private void confirmAccess(String problemsPattern, String... options) {
        processes.start();
        awaitProblems(problemsPattern);
        CommandResult result = TestCommands.runCommand(
                file,
                Stream.concat(Stream.of("access", "confirm"), Stream.of(options))
                        .toArray(String[]::new));
        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    private void awaitProblems(String problemsPattern) {
        processes.awaitReady(
                () -> {
                    String reason = String.valueOf(admin.getNotReadyReason());
                    return reason.matches(problemsPattern)
                            ? null
                            : "expectedPattern=" + problemsPattern + ", problems=" + reason;
                },
                Duration.ofMinutes(3));
    }

    List<Member> getMembers(Role role) {
        return file.getCatalog().getMembers(role);
    }

    List<Address> getClientAddresses(Role role) {
        return getMembers(role).stream().map(Member::getClientAddress).toList();
    }

    CommandResult runReplay(String pairName) {
        return TestCommands.runCommand(file, "replay", pairName);
    }

    @Override
    public void close() {
        processes.close();
        processes.stop(); // Also those that `beacon cluster start` has detached.
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
}
