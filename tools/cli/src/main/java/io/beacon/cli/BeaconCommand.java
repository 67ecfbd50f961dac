package io.beacon.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of the command tree. */
@Command(
        name = "beacon",
        description = "A partitioned order matching engine that moves a hot pair mid-surge.",
        versionProvider = VersionProvider.class,
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            BenchCommand.class,
            GenerateCommand.class,
            ClusterCommand.class,
            JournalCommand.class,
            NodeCommand.class,
            StatusCommand.class,
            PairCommand.class,
            PartitionCommand.class,
            ZoneCommand.class,
            MemberCommand.class,
            PolicyCommand.class,
            KeyCommand.class,
            SecretCommand.class,
            UpgradeCommand.class,
            TlsCommand.class,
            AccountCommand.class,
            FundsCommand.class,
            AccessCommand.class,
            ExportCommand.class,
            SinkCommand.class,
            ApiCommand.class,
            VerifyCommand.class,
            ReplayCommand.class,
            SimulateCommand.class,
        })
final class BeaconCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the release version.")
    boolean versionRequested;
}
