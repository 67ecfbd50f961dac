package io.beacon.systemtests;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.YamlFiles;
import java.util.Map;

/**
 * Settings for a test that requires a migration to complete. With the defaults, a stall of the test's machine correctly aborts
 * one: after 400 ms by a timeout, and after about 100 ms by a standby's takeover. The simulator, CrashIT and MigrationIT check the defaults. A
 * killed process is still detected at once, by its closed connections.
 */
final class StallTolerantSettings {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final Map<String, String[]> KEYS_BY_ROLE = Map.of(
            "partition",
            new String[] {"handoff_timeout_millis", "progress_timeout_millis"},
            "coordinator",
            new String[] {
                "handoff_timeout_millis",
                "heartbeat_timeout_millis",
                "max_heartbeat_timeout_millis",
                "commit_stall_timeout_millis"
            });

    private StallTolerantSettings() {}

    /** Returns the text of the cluster file with these settings. */
    static String applyToCluster(String clusterYaml) {
        ObjectNode cluster = YamlFiles.parseTree(clusterYaml, "cluster");
        applySettings(cluster);
        return cluster.toString();
    }

    /** Returns the text of the scenario with these settings. */
    static String applyToScenario(String scenarioYaml) {
        ObjectNode scenario = YamlFiles.parseTree(scenarioYaml, "scenario");
        applySettings(scenario.withObjectProperty("cluster"));
        return scenario.toString();
    }

    private static void applySettings(ObjectNode cluster) {
        ObjectNode settings = cluster.withObjectProperty("settings");
        settings.withObjectProperty("coordinator").put("max_standby_count_per_partition", 0);
        KEYS_BY_ROLE.forEach((role, keys) -> {
            for (String key : keys) {
                settings.withObjectProperty(role).put(key, TIMEOUT_MILLIS);
            }
        });
    }
}
