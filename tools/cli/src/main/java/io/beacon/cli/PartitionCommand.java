package io.beacon.cli;

import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "partition", description = "Drain partitions and add new ones.")
final class PartitionCommand {
    private static final String PARTITION_HELP = "The partition's index, such as 3.";

    @Command(name = "drain", description = "Move all pairs off a partition, and keep it empty until undrain.")
    int drainPartition(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PARTITION", description = PARTITION_HELP) int partitionId,
            @Mixin WaitOptions wait) {
        return options.runRequest(client -> {
            Acknowledgement started = client.setDraining(partitionId, true);
            if (wait.noWait) {
                return started;
            }
            client.waitUntilDrained(partitionId, wait.getTimeout());
            return new Acknowledgement("partition-" + partitionId + " is drained");
        });
    }

    @Command(name = "undrain", description = "Let a partition receive pairs again.")
    int undrainPartition(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PARTITION", description = PARTITION_HELP) int partitionId) {
        return options.runRequest(client -> client.setDraining(partitionId, false));
    }

    @Command(name = "add", description = "Announce a new partition to the running nodes. Start it afterwards.")
    int addPartition(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "HOST", description = "The partition's host.") String host,
            @Parameters(paramLabel = "PORT", description = "The first of its 8 ports.") int port,
            @Option(names = "--spare", description = "Reserve it for hot pairs.") boolean spare) {
        return options.runRequest(
                client -> client.addPartition(new AddPartitionRequest(host, port, spare)),
                MemberCommand::formatAddedMember);
    }
}
