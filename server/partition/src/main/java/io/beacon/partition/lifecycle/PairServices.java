package io.beacon.partition.lifecycle;

import io.beacon.partition.admission.PartitionAdmission;
import io.beacon.partition.checkpoint.CheckpointPermits;
import io.beacon.partition.checkpoint.FinalCheckpoints;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.memory.MemoryReserve;
import io.beacon.partition.publisher.PublisherResources;
import io.beacon.runtime.Worker;
import java.util.function.IntSupplier;

/** What all pairs of a partition share. */
record PairServices(
        PartitionContext context,
        MatcherStage matcher,
        PartitionAdmission admission,
        PublisherResources publishing,
        FinalCheckpoints finalCheckpoints,
        CheckpointPermits checkpointPermits,
        MemoryReserve memory,
        Worker snapshotEncoder,
        IntSupplier pairCount,
        ActivePairs activePairs,
        PairSizes sizes) {}
