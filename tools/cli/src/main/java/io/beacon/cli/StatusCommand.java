package io.beacon.cli;

import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show placement, load and the reason for anything unavailable. Exits with 1 unless ready.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    AdminOptions options = new AdminOptions();

    @Option(names = "--wait-seconds", paramLabel = "N", description = "First wait this long for a ready cluster.")
    int waitSeconds;

    @Option(names = "--trading", description = "Exit with 0 if every pair can trade, even if members have failed.")
    boolean tradingSuffices;

    @Override
    public Integer call() {
        return options.runCommand(client -> {
            ClusterStatus status = readStatus(client);
            options.printResult(status, AdminText::formatStatus);
            return (tradingSuffices ? status.trading() : status.ready()) ? ExitCode.OK : ExitCode.SOFTWARE;
        });
    }

    private ClusterStatus readStatus(AdminClient client) {
        if (waitSeconds > 0) {
            try {
                Duration timeout = Duration.ofSeconds(waitSeconds);
                return tradingSuffices ? client.waitUntilTrading(timeout) : client.waitUntilReady(timeout);
            } catch (AdminException e) {
                if (e.getKind() != AdminException.Kind.TIMEOUT) {
                    throw e;
                }
            }
        }
        return client.getStatus();
    }
}
