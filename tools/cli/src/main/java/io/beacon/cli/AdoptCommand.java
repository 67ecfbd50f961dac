package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.node.DataAdoption;
import io.beacon.node.DataOwner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "adopt",
        description =
                "Mark the data of release 0.2.0 or earlier on this machine as this cluster's. Stop its members first.")
final class AdoptCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "MEMBER",
            description = "Default: every member on this machine, unless one's data has another secret.")
    List<String> memberNames = new ArrayList<>();

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    JsonOption json = new JsonOption();

    @Override
    public Integer call() throws IOException {
        ClusterFile file = cluster.readFile();
        DataAdoption adoption = DataAdoption.adoptData(file, memberNames);
        DataOwner.transferFiles(file.getDataDirectory(), List.of());
        json.printResult(adoption, AdoptCommand::formatAdoption);
        return ExitCode.OK;
    }

    private static String formatAdoption(DataAdoption adoption) {
        return adoption.members().isEmpty()
                ? "All data on this machine already names its cluster."
                : "Adopted the data of " + String.join(", ", adoption.members()) + ": cluster_id="
                        + adoption.clusterId();
    }
}
