package io.beacon.cli;

import io.beacon.coordinator.admin.ClusterStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show placement, load and the reason for anything unavailable. Exits with 1 unless ready.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    AdminOptions options = new AdminOptions();

    @Override
    public Integer call() {
        return options.runCommand(client -> {
            ClusterStatus status = client.getStatus();
            options.printResult(status, AdminText::formatStatus);
            return status.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
        });
    }
}
