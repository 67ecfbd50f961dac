package io.beacon.replay;

import io.beacon.protocol.EntryMark;
import org.agrona.DirectBuffer;

/** Delivers the committed entries of one pair's log in order. It is used on its environment's thread. */
public interface LogReader {
    interface Listener {
        /** The buffer is valid only during the call. Never called after {@link LogReader#close}. */
        void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount);

        /** Returns how many entries the next read may request. Two reads may arrive before a pause takes effect. */
        default long getMaxReadCount() {
            return Long.MAX_VALUE;
        }

        /** The log holds the entry that the reader was opened after. */
        default void onPredecessorFound() {}

        /**
         * The journal has lost entry, which is the last one that was delivered, or the one that the reader was opened after.
         * The reader is closed.
         */
        default void onEntryLost(EntryMark entry) {}
    }

    /** Stops or resumes requesting entries. A bounded number of entries may still arrive after a pause. */
    void setPaused(boolean paused);

    /** While batched, a log with a low rate is read only once per timer interval, which costs far fewer messages. */
    default void setBatched(boolean batched) {}

    /** Requests a response from every replica, for a later {@link #leaveSilentReplica}. */
    default void probeReplicas() {}

    /** Reads from another replica if that one has responded to a probe and the current one has not. */
    default void leaveSilentReplica() {}

    /** Returns the highest sequence that a replica has reported as committed, or -1 until a replica has answered. */
    long getKnownCommittedSequence();

    /**
     * Returns an age such that a state at appliedSequence includes every entry that was committed longer ago, or
     * Long.MAX_VALUE if none is known. It grows while the reader lags or reaches fewer than two voting replicas. Call it
     * regularly.
     */
    long computeStalenessNanos(long appliedSequence);

    void close();
}
