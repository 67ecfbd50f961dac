package io.beacon.cli;

import io.beacon.cluster.Release;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.UpgradeClient;
import io.beacon.coordinator.admin.UpgradeStatus;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Upgrade a cluster and its data.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = AdoptCommand.class)
final class UpgradeCommand {

    @Command(
            name = "status",
            description = "Show each member's release, whether it is safe to restart, and the next step.")
    int printStatus(@Mixin AdminOptions options) {
        return options.runRequest(
                client -> new UpgradeClient(options.cluster.readFile(), client).getStatus(),
                UpgradeCommand::formatStatus);
    }

    @Command(
            name = "finalize",
            description =
                    "Enable the installed release's rules and formats. The previous release cannot run afterwards.")
    int finalizeUpgrade(@Mixin AdminOptions options) {
        return options.runRequest(AdminClient::finalizeUpgrade);
    }

    private static String formatStatus(UpgradeStatus status) {
        return "feature level " + status.featureLevel() + "\n\n"
                + AdminText.formatTable("MEMBER VERSION LEVELS RESTART", status.members(), UpgradeCommand::listCells)
                + "\n\nnext: " + status.nextStep();
    }

    private static List<Object> listCells(UpgradeStatus.MemberRelease member) {
        Release release = member.release();
        return release == null
                ? List.of(member.name(), "-", "-", "not running")
                : List.of(
                        member.name(),
                        release.version(),
                        release.oldestFeatureLevel() + ".." + release.newestFeatureLevel(),
                        Objects.requireNonNullElse(member.restartObstacle(), "safe"));
    }
}
