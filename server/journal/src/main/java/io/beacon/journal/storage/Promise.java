package io.beacon.journal.storage;

import io.beacon.protocol.Epochs;

/**
 * A replica's undertaking to accept a pair's appends only from one writer, or from a higher epoch.
 *
 * @param ownerId identifies one writer of one partition incarnation in one epoch
 */
public record Promise(long epoch, long ownerId, int partitionId) {
    /** The ownerId of no writer. */
    static final long NO_OWNER_ID = 0;

    static final int NO_PARTITION_ID = -1;
    public static final Promise NONE = new Promise(Epochs.NONE, NO_OWNER_ID, NO_PARTITION_ID);

    /** The fence check. */
    public boolean admitsWriter(long writerEpoch, long writerOwnerId) {
        return writerEpoch > epoch || (writerEpoch == epoch && writerOwnerId == ownerId);
    }

    /** Returns the higher promise. An epoch that was promised to two owners admits neither. */
    public Promise mergePromise(Promise other) {
        if (other.epoch != epoch) {
            return other.epoch > epoch ? other : this;
        }
        return other.ownerId == ownerId ? this : new Promise(epoch, NO_OWNER_ID, NO_PARTITION_ID);
    }
}
