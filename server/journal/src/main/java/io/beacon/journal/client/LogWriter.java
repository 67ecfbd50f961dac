package io.beacon.journal.client;

import io.beacon.journal.ClockOffset;
import org.agrona.DirectBuffer;

/**
 * The only writer of one pair's log in one epoch. It retains every uncommitted entry, so the caller bounds
 * getNextSequence() - getCommittedSequence(). It is used on its environment's thread.
 */
public interface LogWriter {
    /** No method is called after {@link LogWriter#close} or after {@link #onFenced}. */
    interface Listener {
        /**
         * The writer appended this EPOCH_START entry at epochStartSequence and now accepts appends. The buffer is
         * valid only during the call.
         */
        void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset);

        /** The entries up to committedSequence are durable on a quorum. Never called before EPOCH_START commits. */
        void onCommit(long committedSequence);

        /**
         * The writer has stopped because a replica promised higherEpoch to another owner. Entries that were not
         * reported as committed may or may not be in the next owner's log. If two takeovers chose the same term,
         * higherEpoch equals the writer's epoch and ownerPartitionId may be -1.
         */
        void onFenced(long higherEpoch, int ownerPartitionId);

        /** A takeover has met another writer's promise. It fences that writer next, unless this method closes the takeover. */
        default void onConflict(long promisedEpoch, int promisedPartitionId) {}

        /** Returns the last entry that is known to have committed. A takeover adopts no shorter log. */
        default long getRequiredSequence() {
            return 0;
        }

        /** A replica has answered a takeover, or has acknowledged an append in a newer history than the writer's. */
        default void onDiskGeneration(long generation) {}

        /** Returns whether a restore or an accepted loss ends the epoch with onFenced. Such disks may have forgotten a later promise. */
        default boolean endsOnNewerDisks() {
            return false;
        }

        /** A takeover has adopted a log. clockOffset is the clock of its last timestamps less the local monotonic clock. */
        default void onLogAdopted(ClockOffset clockOffset) {}

        /** The best log ends before the required sequence, so more than one disk has lost data. The takeover retries. */
        default void onEntriesLost(long lastSequence) {}
    }

    /** Copies entries to the end of the log. Each call sends a frame, so pass batches. Valid after onStart. */
    void appendEntries(DirectBuffer entries, int offset, int entryCount);

    /** Returns the sequence of the next appended entry. The first entry of a log has sequence 1. */
    long getNextSequence();

    long getCommittedSequence();

    /** Returns the writer's epoch; it is final from onStart on. */
    long getEpoch();

    /**
     * Returns the identity of the group's history in which the epoch started, or 0 if the group has had no restore or accepted
     * loss. It is final from onStart on.
     */
    long getHistoryGeneration();

    /**
     * Sets whether a reader is waiting for each commit, which is the initial state. An idle writer then tells the replicas
     * its committed sequence within 2 ms, which doubles its messages, and otherwise within 25 ms. Valid after onStart.
     */
    void setFollowedClosely(boolean followedClosely);

    /**
     * Runs task once a quorum has accepted this epoch after the call, so that no later epoch had committed an entry at the call.
     * It appends nothing. A writer that stops drops its tasks, and the caller bounds their number. Valid after onStart.
     */
    void confirmEpoch(Runnable task);

    /**
     * Declares that the timestamps from firstSequence on are the local monotonic time plus offsetNanos. The replicas keep that in
     * memory for the next takeover's {@link Listener#onLogAdopted}. Valid after onStart.
     */
    void setEntryClock(long firstSequence, long offsetNanos);

    /** Stops the writer. Entries that were already appended may still commit. */
    void close();
}
