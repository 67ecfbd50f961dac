package io.beacon.bench.run;

import io.beacon.runtime.Address;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario.
 *
 * @param scenarioName names the scenario in the report and in errors; with several generator processes, its file
 * @param migrationEnabled if false, the policy stays off and migrate events are skipped
 * @param attachedClusterFile the file of a running cluster to use instead of the scenario's, or null
 * @param keepClusterData whether the data of a cluster that the run started stays afterwards
 * @param remoteGenerators the generator processes on other machines, or null to generate the load on this one
 * @param operatorCommand a shell command that runs during the load and counts as a fault, or null
 * @param launcher the beacon script of the installation from which nodes start, or null for this one
 */
public record BenchOptions(
        String scenarioName,
        Path outputDirectory,
        long seed,
        boolean migrationEnabled,
        @Nullable Path attachedClusterFile,
        boolean keepClusterData,
        @Nullable RemoteGenerators remoteGenerators,
        @Nullable String operatorCommand,
        @Nullable Path launcher) {
    /** processCount processes of beacon generate connect to barrierAddress. */
    public record RemoteGenerators(int processCount, Address barrierAddress) {}
}
