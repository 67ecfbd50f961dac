package io.beacon.coordinator;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

import io.beacon.cluster.Catalog;
import io.beacon.coordinator.policy.PolicySettings;

/**
 * Timeouts and limits of a coordinator.
 *
 * @param heartbeatTimeoutMillis the silence after which a partition has failed, while heartbeats are regular
 * @param maxHeartbeatTimeoutMillis the limit to which that timeout grows while heartbeats are irregular
 * @param reconnectGraceMillis the longest wait for partitions to report after this coordinator started, was paused or
 *     was cut off
 * @param placementTimeoutMillis how long a starting cluster waits for a pair's home partition
 * @param handoffTimeoutMillis how long a pair may have no owner during a handoff between two running partitions
 * @param takeoverTimeoutMillis how long a takeover may make no progress; it doubles with each reassignment
 * @param commitStallTimeoutMillis how long an owner's commits may stall while others commit to its journal group
 * @param recoveryTargetMillis a pair whose estimated recovery takes at least this long keeps a standby
 * @param zookeeperConnectString an external ensemble, or empty for the cluster's ZooKeeper members
 */
public record CoordinatorSettings(
        long heartbeatTimeoutMillis,
        long maxHeartbeatTimeoutMillis,
        long reconnectGraceMillis,
        long placementTimeoutMillis,
        long handoffTimeoutMillis,
        long takeoverTimeoutMillis,
        long commitStallTimeoutMillis,
        long recoveryTargetMillis,
        long checkpointLoadBytesPerSecond,
        long replayEntriesPerSecond,
        int maxStandbyCountPerPartition,
        int migrationHistoryCount,
        String zookeeperConnectString,
        String zookeeperRootPath,
        int zookeeperSessionTimeoutMillis,
        PolicySettings policy) {

    public CoordinatorSettings {
        if (heartbeatTimeoutMillis < 100 || maxHeartbeatTimeoutMillis < heartbeatTimeoutMillis) {
            throw new IllegalArgumentException("heartbeat_timeout_millis must be from 100 to"
                    + " max_heartbeat_timeout_millis: heartbeat_timeout_millis=" + heartbeatTimeoutMillis
                    + ", max_heartbeat_timeout_millis=" + maxHeartbeatTimeoutMillis);
        }
        requireAtLeast("reconnect_grace_millis", reconnectGraceMillis, 0);
        requireAtLeast("placement_timeout_millis", placementTimeoutMillis, 0);
        requirePositive("handoff_timeout_millis", handoffTimeoutMillis);
        requirePositive("takeover_timeout_millis", takeoverTimeoutMillis);
        requirePositive("commit_stall_timeout_millis", commitStallTimeoutMillis);
        requireAtLeast("recovery_target_millis", recoveryTargetMillis, 0);
        requirePositive("checkpoint_load_bytes_per_second", checkpointLoadBytesPerSecond);
        requirePositive("replay_entries_per_second", replayEntriesPerSecond);
        requireAtLeast("max_standby_count_per_partition", maxStandbyCountPerPartition, 0);
        requireRange("migration_history_count", migrationHistoryCount, 1, 5_000);
        requirePositive("zookeeper_session_timeout_millis", zookeeperSessionTimeoutMillis);
        if (!zookeeperRootPath.matches("(/[\\w-]+)+")) {
            throw new IllegalArgumentException(
                    "zookeeper_root_path must be a path such as /beacon: zookeeper_root_path=" + zookeeperRootPath);
        }
    }

    public static CoordinatorSettings createDefault() {
        return new CoordinatorSettings(
                400,
                1_500,
                2_000,
                30_000,
                1_000,
                2_000,
                500,
                0,
                500_000_000,
                2_000_000,
                Catalog.MAX_PAIR_COUNT,
                500,
                "",
                "/beacon",
                1_500,
                PolicySettings.createDefault());
    }
}
