package io.beacon.partition;

import io.beacon.matching.PageAllocator;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.HostedPair;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;

/** Reads a partition's metrics from the counters that it keeps anyway. */
final class PartitionMetrics {
    private static final Metric MEMORY =
            Metric.createGauge("partition_memory_bytes", "Memory for books and snapshots.", "state");
    private static final Metric AVAILABLE_MEMORY = Metric.createGauge(
            "partition_available_memory_bytes", "The part of the budget for books that no copy of a pair needs.");
    private static final Metric COMMANDS = Metric.createCounter(
            "partition_commands", "Commands sequenced since this partition became the owner.", "pair_id");
    private static final Metric COMMIT_STALL = Metric.createGauge(
            "partition_commit_stall_seconds", "How long the oldest uncommitted entry has waited.", "pair_id");
    private static final Metric APPLIED_SEQUENCE = Metric.createGauge(
            "partition_applied_sequence", "The last applied entry of each copy of a pair.", "pair_id", "pair_role");
    private static final Metric CHECKPOINT_LAG = Metric.createGauge(
            "partition_checkpoint_lag_entries", "Entries applied since the last checkpoint.", "pair_id");
    private static final Metric MISSING_CHECKPOINTS = Metric.createGauge(
            "partition_missing_checkpoint_pairs", "Owned pairs whose checkpoint is lost or cannot be stored.");

    private PartitionMetrics() {}

    static void collectMetrics(PartitionContext context, PairTable pairs, PageAccounting pages, MetricSink sink) {
        PageAllocator allocator = context.getAllocator();
        sink.addValue(MISSING_CHECKPOINTS, context.getMissingCheckpoints().countPairs());
        sink.addValue(MEMORY, (double) allocator.getUsedBytes(), "used");
        sink.addValue(MEMORY, (double) allocator.getFreeBytes(), "free");
        sink.addValue(AVAILABLE_MEMORY, (double) pages.getAvailableBytes());
        for (PairLifecycle lifecycle : pairs.getPairs()) {
            HostedPair pair = lifecycle.getState();
            PairReplica replica = pair.getReplica();
            if (replica == null) {
                continue;
            }
            long appliedSequence = replica.getAppliedSequence();
            sink.addValue(APPLIED_SEQUENCE, (double) appliedSequence, pair.getPairId(), pair.getRole());
            if (pair instanceof OwnedPair owned) {
                sink.addValue(COMMANDS, (double) owned.getSequencer().getCommandCount(), pair.getPairId());
                sink.addValue(COMMIT_STALL, owned.getCommitStallNanos() / 1e9, pair.getPairId());
                sink.addValue(
                        CHECKPOINT_LAG,
                        (double) (appliedSequence - lifecycle.getCheckpointSequence()),
                        pair.getPairId());
            }
        }
    }
}
