package io.beacon.partition.migration;

import io.beacon.matching.Snapshot;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;

/** What a {@link SourceMigration} needs of the owned pair. */
public interface MigrationSource {
    PairReplica getReplica();

    Sequencer getSequencer();

    long getEpoch();

    long getIntakePerSecond();

    /** commandsPerSecond=0 removes the limit. Cancels may exceed it unless includesCancels is true. */
    void limitIntake(long commandsPerSecond, boolean includesCancels);

    /** Returns the checkpoint sequence from which the target counts its interval. */
    long planFinalCheckpoint();

    /** Returns the replay work after the planned checkpoint, beyond one unit per entry. */
    long computeInheritedWorkCount();

    /** Returns false while a checkpoint still holds a snapshot. The caller then repeats the request. */
    boolean tryRequestSnapshot(Consumer<Snapshot> onFrozen);

    /** Returns whether a timed auction is in its last seconds, in which a new epoch could remove its end time. */
    boolean isAuctionEnding();

    /** Appends the last entry of this epoch. Nothing is sequenced in it afterwards. */
    void sealEpoch(int targetPartitionId, long targetIncarnation);

    /** Returns for how many ticks each gateway has been absent, which the next epoch continues. */
    Int2IntHashMap getDisconnectedMillis();

    /** Sends the consumers to the owner of a later epoch. Nothing is published afterwards. */
    void redirectConsumers(int partitionId, long laterEpoch);

    void onMigrationEnded();

    /** Follows {@link #onMigrationEnded} when the target has confirmed the handoff, or has failed to. */
    void onHandoffEnded(boolean confirmed);

    /** The target starts a new term instead of the epoch that the seal granted. */
    void onTargetTakeover();
}
