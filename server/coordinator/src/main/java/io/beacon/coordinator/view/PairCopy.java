package io.beacon.coordinator.view;

import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import org.jspecify.annotations.Nullable;

/** One pair on one partition, as last reported. The fields mirror a row of PartitionLoad. */
public final class PairCopy {
    private static final double BASE_LOAD_SECONDS = 60;
    private static final double MIN_LOAD_BYTES_PER_SECOND = 1e6;

    public final PairView pair;
    public final PartitionView partition;
    public PairRole role = PairRole.NULL_VAL;
    public short tradingStatus;
    public int rulesRevision;
    public boolean unreconciled;
    /** 0 without an end time, and negative if the partition does not report it. */
    public long auctionEndNanos;

    public long statusRevision;
    public long accessRevision;
    public long epoch;
    public long appliedSequence;
    public long checkpointSequence;
    long commandCount;
    long offeredCommandCount;
    long workUnitCount;
    private float loadedShare;
    private long loadStartNanos;
    public long replayWorkCount;
    public long requiredBytes;
    public boolean outOfMemory;
    long busyNanos;
    public long commitStallNanos;
    public long restingOrderCount;
    public long sizeBytes;

    /** The payload of the DisconnectedGateways that followed the last report, if any. */
    public byte @Nullable [] disconnectedGateways;

    /** The partition's report that last listed this copy. */
    long reportCount;
    /** When the copy took its role. */
    public long roleNanos;
    /** When its role or epoch last changed, or it last loaded or replayed something. */
    public long progressNanos;

    public long releaseSentNanos = RunClock.NEVER;

    /** When its commitStallNanos was last seen at half of commit_stall_timeout_millis or more. */
    public long lastCommitStallNanos = RunClock.NEVER;

    /** Whether the sampled fields come from the same ownership as the reported ones. */
    boolean sampled;

    long sampledCommandCount;
    long sampledBusyNanos;
    long sampledOfferedCommandCount;
    long sampledWorkUnitCount;
    long sampledAppliedSequence;
    /** The largest queue delay of the last complete sample. */
    public long queueDelayNanos;

    long pendingQueueDelayNanos;

    PairCopy(PairView pair, PartitionView partition) {
        this.pair = pair;
        this.partition = partition;
    }

    /**
     * Returns whether the load of a checkpoint has advanced, at a rate that completes it in time. Without the second
     * condition, a successor with a nearly dead link could keep a takeover for hours. Release 0.4.0 reports share=NaN.
     */
    boolean recordLoadedShare(float share, long stateBytes, long nowNanos) {
        boolean advanced = share > loadedShare;
        if (loadedShare == 0 || share < loadedShare) {
            loadStartNanos = nowNanos;
        }
        loadedShare = share;
        double maxSeconds = BASE_LOAD_SECONDS + stateBytes / MIN_LOAD_BYTES_PER_SECOND;
        return advanced && (nowNanos - loadStartNanos) / 1e9 <= share * maxSeconds;
    }

    void startSample() {
        sampled = true;
        sampledCommandCount = commandCount;
        sampledBusyNanos = busyNanos;
        sampledOfferedCommandCount = offeredCommandCount;
        sampledWorkUnitCount = workUnitCount;
        sampledAppliedSequence = appliedSequence;
        pendingQueueDelayNanos = 0;
    }

    /** Returns the work matched in the current sample. */
    long getServedWorkCount() {
        return Math.max(0, workUnitCount - sampledWorkUnitCount);
    }

    /** Returns the served work, corrected by one unit for each command by which an owner's backlog has changed. */
    long getOfferedWorkCount() {
        if (role != PairRole.OWNER) {
            return getServedWorkCount();
        }
        long additionalWorkCount = Math.max(0, getServedWorkCount() - (appliedSequence - sampledAppliedSequence));
        return offeredCommandCount - sampledOfferedCommandCount + additionalWorkCount;
    }

    /** Returns whether the copy is an owner, and no later one has reported. */
    public boolean isLatestOwner() {
        return role == PairRole.OWNER && this == pair.lastOwner;
    }

    /** Returns how long the owner's oldest uncommitted entry, or its partition's probe, has waited for the journal. */
    public long getJournalWaitNanos() {
        return Math.max(commitStallNanos, partition.getJournalSilenceNanos(pair.definition.journalGroup()));
    }

    public boolean isStandby() {
        return role == PairRole.STANDBY || role == PairRole.LOADING;
    }
}
