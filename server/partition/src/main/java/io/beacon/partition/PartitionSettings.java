package io.beacon.partition;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

/**
 * Limits and timeouts of a partition.
 *
 * @param sliceWorkUnits entries, or orders visited, that one pair may process before the next pair's turn
 * @param roundWorkUnits work between two reads of the matcher's requests; the event loop itself matches at most four times this in a round
 * @param maxUnappliedEntryCount how far sequencing may run ahead of matching on a pair
 * @param maxQueuedEntryCount a pair's bound on entries in memory; beyond it a gateway has to resend later
 * @param outcomeRetentionMillis how long outcomes stay in memory for consumers that change owner or connection
 * @param maxRetainedOutcomeCount a pair's bound on outcomes in memory; a consumer that is further behind uses the feed
 * @param queueChunkShift entry and outcome queues grow by 2^queueChunkShift records
 * @param reserveMebibytes free, touched memory beyond what a snapshot of the largest pair may need
 * @param spareReserveMebibytes the least free, touched memory of a spare that holds no pair
 * @param checkpointEntryCount entries between checkpoints of a small pair; a large pair waits for twice its order count
 * @param gatewayLossMillis how long a gateway stays absent before cancel-on-disconnect applies to its sessions
 * @param snapshotBytesPerSecond a cap on a migration's snapshot transfer, or 0 for flow control alone
 * @param cutoverBudgetMicros the target's lag at which cutover starts, beyond the commit latency; it grows by 2% of the time spent in catch-up
 * @param catchUpMillis intake is throttled if catch-up would otherwise take over four times this long
 * @param progressTimeoutMillis how long a target may make no progress before the migration is aborted
 * @param handoffTimeoutMillis how long the source waits for the target after the seal before it takes the pair back
 * @param warmUpMillis how long the process runs synthetic load and migrations before it joins the cluster
 */
public record PartitionSettings(
        int sliceWorkUnits,
        int roundWorkUnits,
        int maxUnappliedEntryCount,
        int maxQueuedEntryCount,
        int outcomeRetentionMillis,
        int maxRetainedOutcomeCount,
        int queueChunkShift,
        int reserveMebibytes,
        int spareReserveMebibytes,
        int checkpointEntryCount,
        int gatewayLossMillis,
        long snapshotBytesPerSecond,
        int cutoverBudgetMicros,
        int catchUpMillis,
        int progressTimeoutMillis,
        int handoffTimeoutMillis,
        int warmUpMillis) {
    public PartitionSettings {
        requirePositive("slice_work_units", sliceWorkUnits);
        requirePositive("round_work_units", roundWorkUnits);
        requirePositive("max_unapplied_entry_count", maxUnappliedEntryCount);
        requirePositive("max_queued_entry_count", maxQueuedEntryCount);
        requirePositive("outcome_retention_millis", outcomeRetentionMillis);
        requirePositive("max_retained_outcome_count", maxRetainedOutcomeCount);
        requirePositive("checkpoint_entry_count", checkpointEntryCount);
        requirePositive("gateway_loss_millis", gatewayLossMillis);
        requirePositive("cutover_budget_micros", cutoverBudgetMicros);
        requirePositive("catch_up_millis", catchUpMillis);
        requirePositive("progress_timeout_millis", progressTimeoutMillis);
        requirePositive("handoff_timeout_millis", handoffTimeoutMillis);
        requireRange("queue_chunk_shift", queueChunkShift, 0, 16);
        requireAtLeast("reserve_mebibytes", reserveMebibytes, 0);
        requireAtLeast("spare_reserve_mebibytes", spareReserveMebibytes, 0);
        requireAtLeast("snapshot_bytes_per_second", snapshotBytesPerSecond, 0);
        requireAtLeast("warm_up_millis", warmUpMillis, 0);
    }

    public static PartitionSettings createDefault() {
        return new PartitionSettings(
                256, 512, 32_768, 1 << 20, 250, 1 << 20, 9, 32, 384, 30_000, 1000, 0, 1000, 3000, 2000, 400, 4000);
    }

    /** Returns these settings with a small memory reserve, no checkpoints and no cap on the snapshot transfer. */
    public PartitionSettings createWarmUpSettings() {
        return new PartitionSettings(
                sliceWorkUnits,
                roundWorkUnits,
                maxUnappliedEntryCount,
                maxQueuedEntryCount,
                outcomeRetentionMillis,
                maxRetainedOutcomeCount,
                queueChunkShift,
                2,
                0,
                Integer.MAX_VALUE,
                gatewayLossMillis,
                0,
                cutoverBudgetMicros,
                catchUpMillis,
                progressTimeoutMillis,
                handoffTimeoutMillis,
                0);
    }
}
