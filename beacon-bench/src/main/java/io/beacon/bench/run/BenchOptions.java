package io.beacon.bench.run;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario.
 *
 * @param scenarioName names the scenario in the report and in errors
 * @param migrationEnabled if false, the policy stays off and migrate events are skipped
 * @param attachedClusterFile the file of a running cluster to use instead of the scenario's, or null
 * @param keepClusterData whether the data of a cluster that the run started stays afterwards
 */
public record BenchOptions(
        String scenarioName,
        Path outputDirectory,
        long seed,
        boolean migrationEnabled,
        @Nullable Path attachedClusterFile,
        boolean keepClusterData) {}
