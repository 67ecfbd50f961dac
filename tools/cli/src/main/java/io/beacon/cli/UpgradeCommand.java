package io.beacon.cli;

import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Upgrade a cluster and its data.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = AdoptCommand.class)
final class UpgradeCommand {}
