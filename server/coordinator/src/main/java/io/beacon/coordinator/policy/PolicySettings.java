package io.beacon.coordinator.policy;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;

/**
 * The thresholds of docs/migration-policy.md.
 *
 * @param surgeFactor a pair is above its threshold at this multiple of its baseline rate
 * @param minHotCommandsPerSecond the lowest threshold
 * @param hotCommandsPerSecond the highest threshold, and that of a pair without a baseline; surgeFactor times this for a
 *     pair with less than half of its partition's commands
 * @param confirmationMillis how long a pair must stay above its threshold to be hot
 * @param overloadUtilization the busy fraction from which a partition can be saturated
 * @param overloadQueueDelayMicros the backlog, as waiting time, at which it is
 * @param contentionUtilization pairs that are not hot leave their home partition above this utilization
 * @param coolDownMillis how long a pair must be cool, and its home partition ready, before the pair returns
 * @param retryDelayMillis the delay after a pair's first aborted migration or move for load; it doubles with each further one
 * @param targetExclusionMillis how long a pair avoids the target of its aborted migration
 * @param operatorAbortHoldMillis how long the policy leaves a pair alone after an operator aborted its migration
 */
public record PolicySettings(
        double surgeFactor,
        long minHotCommandsPerSecond,
        long hotCommandsPerSecond,
        long confirmationMillis,
        double overloadUtilization,
        long overloadQueueDelayMicros,
        double contentionUtilization,
        long coolDownMillis,
        long retryDelayMillis,
        long targetExclusionMillis,
        long operatorAbortHoldMillis,
        int maxConcurrentMigrationCount) {

    public PolicySettings {
        if (!(surgeFactor > 2)) {
            throw new IllegalArgumentException("surge_factor must be above 2: surge_factor=" + surgeFactor);
        }
        requireFraction("overload_utilization", overloadUtilization);
        requireFraction("contention_utilization", contentionUtilization);
        if (minHotCommandsPerSecond <= 0 || hotCommandsPerSecond < minHotCommandsPerSecond) {
            throw new IllegalArgumentException("min_hot_commands_per_second must be positive and at most"
                    + " hot_commands_per_second: min_hot_commands_per_second=" + minHotCommandsPerSecond
                    + ", hot_commands_per_second=" + hotCommandsPerSecond);
        }
        requirePositive("confirmation_millis", confirmationMillis);
        requireAtLeast("overload_queue_delay_micros", overloadQueueDelayMicros, 0);
        requireAtLeast("cool_down_millis", coolDownMillis, 0);
        requireAtLeast("retry_delay_millis", retryDelayMillis, 0);
        requireAtLeast("target_exclusion_millis", targetExclusionMillis, 0);
        requireAtLeast("operator_abort_hold_millis", operatorAbortHoldMillis, 0);
        requirePositive("max_concurrent_migration_count", maxConcurrentMigrationCount);
    }

    public static PolicySettings createDefault() {
        return new PolicySettings(
                /* surgeFactor= */ 4,
                /* minHotCommandsPerSecond= */ 5_000,
                /* hotCommandsPerSecond= */ 100_000,
                /* confirmationMillis= */ 170,
                /* overloadUtilization= */ 0.85,
                /* overloadQueueDelayMicros= */ 3_000,
                /* contentionUtilization= */ 0.6,
                /* coolDownMillis= */ 10_000,
                /* retryDelayMillis= */ 250,
                /* targetExclusionMillis= */ 10_000,
                /* operatorAbortHoldMillis= */ 60_000,
                /* maxConcurrentMigrationCount= */ 8);
    }

    private static void requireFraction(String name, double value) {
        if (!(value > 0 && value <= 1)) {
            throw new IllegalArgumentException(
                    "a utilization is a fraction above 0 and at most 1: " + name + "=" + value);
        }
    }
}
