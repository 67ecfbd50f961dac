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
 * @param overloadUtilization a partition is overloaded at this busy fraction, together with overloadQueueDelayMicros
 * @param targetUtilization no pair moves to a shared partition whose utilization would then exceed this
 * @param contentionUtilization hot pairs share a spare up to this utilization
 * @param coolDownMillis how long a pair must be cool, and its home partition ready, before the pair returns
 * @param retryDelayMillis the delay after a pair's first aborted migration; it doubles with each further one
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
        double targetUtilization,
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
        if (!(overloadUtilization > 0 && overloadUtilization <= 1 && targetUtilization > 0 && targetUtilization <= 1)) {
            throw new IllegalArgumentException(
                    "a utilization is a fraction above 0 and at most 1: overload_utilization=" + overloadUtilization
                            + ", target_utilization=" + targetUtilization);
        }
        if (!(contentionUtilization > 0 && contentionUtilization <= 1)) {
            throw new IllegalArgumentException(
                    "a utilization is a fraction above 0 and at most 1: contention_utilization="
                            + contentionUtilization);
        }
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
        return new PolicySettings(4, 5_000, 100_000, 170, 0.85, 3_000, 0.8, 0.6, 10_000, 250, 10_000, 60_000, 8);
    }
}
