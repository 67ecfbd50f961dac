package io.beacon.partition.migration;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.RecordQueue;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** What a {@link TargetMigration} needs of the followed pair. */
public interface MigrationTarget {
    PairDefinition getDefinition();

    int getPairId();

    /** Returns null until the pair's state is loaded. */
    @Nullable
    PairReplica getReplica();

    /** Returns -1 until a journal replica has answered. */
    long getKnownCommittedSequence();

    /** Takes ownership of state and follows the journal from it. */
    void followState(PairState state);

    void recordCheckpoint(long sequence);

    /** Records the replay work between the checkpoint and the snapshot, beyond one unit per entry. */
    void recordInheritedWork(long workCount);

    /**
     * Becomes the owner with one append and no fence round, which is safe because tail completes the source's log.
     *
     * @param tail the entries up to the SEAL, starting no later than committedSequence + 1
     * @param earliestSealNanos a local monotonic time at which the source had not sealed yet
     * @return false if the journal shows that sourceEpoch has already been superseded
     */
    boolean acceptHandoff(
            long sourceEpoch,
            long committedSequence,
            RecordQueue tail,
            long earliestSealNanos,
            Int2IntHashMap disconnectedMillis,
            Runnable onActive);

    /** The source is gone or has aborted. */
    void onMigrationLost();

    void discardCopy();
}
