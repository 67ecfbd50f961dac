package io.beacon.journal.client;

import io.beacon.cluster.Catalog;
import io.beacon.journal.ClockOffset;
import io.beacon.journal.LogPosition;
import io.beacon.journal.recovery.IncarnationVectors;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.JournalFenceEncoder;
import io.beacon.runtime.Environment;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a pair's log in a new term, then acts as its writer. The listener gets onStart once EPOCH_START has
 * committed. Until then any setback, such as the loss of the only replica with the adopted log, starts a higher term.
 */
public final class Takeover implements LogWriter, WriterChannel.Endpoint {
    private record Grant(
            LogPosition end,
            long incarnationVector,
            long diskGeneration,
            long requiredLogSequence,
            ClockOffset clockOffset) {}

    private static final int MIN_COMMIT_TIMEOUT_TICKS = 10;
    private static final int MAX_COMMIT_TIMEOUT_TICKS = 320;

    /** A write waits for the running sync and for its own, and a replica may have to write the adopted entries first. */
    private static final int MAX_COMMIT_SYNC_COUNT = 4;

    private static final int MAX_BACKOFF_SHIFT = 5;
    private static final int MAX_FENCE_INTERVAL_TICKS = 8;

    private final WriterChannel channel;
    private final int pairId;
    private final int partitionId;
    private final long incarnation;
    private final Listener listener;
    private final @Nullable Grant[] grants = new Grant[Catalog.JOURNAL_GROUP_SIZE];
    private Promise promise = Promise.NONE;
    private RequiredEntry requiredEntry = RequiredEntry.NONE;
    private long highestEpoch;
    private int priority;
    private @Nullable EpochWriter writer;
    private long diskGeneration;
    private int conflictCount;
    private int fenceTickCount;

    private int commitTimeoutTicks = MIN_COMMIT_TIMEOUT_TICKS;
    private boolean fencing;
    private boolean timerRequested;
    private boolean started;
    private boolean closed;
    private Environment.@Nullable Cancellable retryTimer;

    public Takeover(
            WriterChannel channel,
            int pairId,
            long minimumEpoch,
            int partitionId,
            long incarnation,
            Listener listener) {
        this.channel = channel;
        this.pairId = pairId;
        this.partitionId = partitionId;
        this.incarnation = incarnation;
        this.listener = listener;
        highestEpoch = minimumEpoch;
    }

    /** See {@link JournalClient#takeOverWithPriority}. */
    void setPriority(int newPriority) {
        priority = newPriority;
    }

    public void startTerm() {
        stopTerm();
        highestEpoch = Epochs.getNextTermEpoch(highestEpoch) + priority;
        promise = channel.createPromise(highestEpoch, partitionId, incarnation);
        Arrays.fill(grants, null);
        requiredEntry = channel.requiredEntry;
        channel.addEndpoint(promise.ownerId(), this);

        fenceTickCount = 0;
        channel.requestPreVote(this);
    }

    /** One promise stops the current owner, so none is requested before a quorum has responded. */
    void onPreVote() {
        fencing = true;
        if (pairId < JournalClient.CATALOG_LOG_ID) {
            channel.getCommitMonitor().probeUnknownClocks();
        }
        sendFences();
        requestTimer();
    }

    private void requestTimer() {
        if (!timerRequested) {
            timerRequested = true;
            channel.requestTimer(this);
        }
    }

    @Override
    public void appendEntries(DirectBuffer entries, int offset, int entryCount) {
        if (!started || writer == null) {
            throw new IllegalStateException("append before onStart: pairId=" + pairId);
        }
        writer.appendEntries(entries, offset, entryCount);
    }

    @Override
    public long getNextSequence() {
        return writer == null ? 1 : writer.getNextSequence();
    }

    @Override
    public long getCommittedSequence() {
        return writer == null ? 0 : writer.getCommittedSequence();
    }

    @Override
    public long getEpoch() {
        return promise.epoch();
    }

    @Override
    public long getHistoryGeneration() {
        return diskGeneration;
    }

    @Override
    public void setFollowedClosely(boolean followedClosely) {
        if (writer != null) {
            writer.setFollowedClosely(followedClosely);
        }
    }

    @Override
    public void setEntryClock(long firstSequence, long offsetNanos) {
        Objects.requireNonNull(writer).setEntryClock(firstSequence, offsetNanos);
    }

    @Override
    public void confirmEpoch(Runnable task) {
        if (!started || writer == null) {
            throw new IllegalStateException("confirmEpoch before onStart: pairId=" + pairId);
        }
        writer.confirmEpoch(task);
    }

    @Override
    public void close() {
        closed = true;
        stopTerm();
    }

    @Override
    public void onLinkChange(int replicaIndex) {
        if (fencing) {
            sendFences();
        }
    }

    /**
     * A repeated fence reaches a former learner, and renews a grant whose vector is outdated. The interval doubles, because
     * the repetitions of thousands of takeovers would delay the grants further.
     */
    @Override
    public void onTimer() {
        timerRequested = false;
        if (fencing) {
            requestTimer();
            fenceTickCount++;
            if (Integer.bitCount(fenceTickCount) == 1 || fenceTickCount % MAX_FENCE_INTERVAL_TICKS == 0) {
                sendFences();
            }
        }
    }

    @Override
    public void onConflict(int replicaIndex, long promisedEpoch, int promisedPartitionId) {
        retryAbove(promisedEpoch, promisedPartitionId);
    }

    @Override
    public void onFenceGranted(
            int replicaIndex,
            LogPosition end,
            long incarnationVector,
            long maxDiskGeneration,
            long requiredLogSequence,
            ClockOffset clockOffset) {
        if (maxDiskGeneration < channel.minDiskGeneration || maxDiskGeneration > channel.maxDiskGeneration) {
            return;
        }
        listener.onDiskGeneration(maxDiskGeneration);
        grants[replicaIndex] = new Grant(end, incarnationVector, maxDiskGeneration, requiredLogSequence, clockOffset);
        for (int index = 0; index < grants.length; index++) {
            Grant other = grants[index];
            if (index != replicaIndex
                    && other != null
                    && IncarnationVectors.canFormQuorum(
                            replicaIndex, incarnationVector, index, other.incarnationVector())) {
                diskGeneration = Math.max(maxDiskGeneration, other.diskGeneration());
                adoptLog(
                        other.end().isAfter(end) ? other.end() : end,
                        Math.max(requiredLogSequence, other.requiredLogSequence()));
                return;
            }
        }
    }

    private void sendFences() {
        channel.getMessage()
                .beginMessage(new JournalFenceEncoder())
                .pairId(pairId)
                .partitionId(partitionId)
                .epoch(promise.epoch())
                .ownerId(promise.ownerId())
                .requiredLogId(requiredEntry.logId());
        channel.getLinks().broadcastMessage(channel.getMessage());
    }

    /** The writer replaces this object as the endpoint of the ownerId. */
    private void adoptLog(LogPosition end, long requiredLogSequence) {
        if (end.epoch() < promise.epoch() && Epochs.getTerm(end.epoch()) == Epochs.getTerm(promise.epoch())) {
            // A writer with a lower priority may have started in this term.
            stopTerm();
            scheduleNextTerm(0);
            return;
        }
        fencing = false;
        boolean ownEntriesLost = end.sequence() < listener.getRequiredSequence();
        if (ownEntriesLost || requiredLogSequence < requiredEntry.sequence()) {
            stopTerm();
            scheduleNextTerm(MAX_COMMIT_TIMEOUT_TICKS);
            if (ownEntriesLost) {
                listener.onEntriesLost(end.sequence());
            } else {
                requiredEntry.onLost().run();
            }
            return;
        }
        scheduleNextTerm(Math.min(commitTimeoutTicks + estimateSyncTicks(), MAX_COMMIT_TIMEOUT_TICKS));
        commitTimeoutTicks = Math.min(2 * commitTimeoutTicks, MAX_COMMIT_TIMEOUT_TICKS);
        listener.onLogAdopted(Arrays.stream(grants)
                .filter(grant -> grant != null && grant.end().equals(end))
                .map(Grant::clockOffset)
                .reduce(ClockOffset.UNKNOWN, ClockOffset::intersectOffset));
        writer = new EpochWriter(channel, pairId, promise, end, 0, diskGeneration, new WriterListener());
        writer.startEpoch(incarnation);
    }

    /** Returns how long EPOCH_START can wait for syncs. A slow replica that has granted no fence does not count. */
    private int estimateSyncTicks() {
        long syncNanos = 0;
        for (int index = 0; index < grants.length; index++) {
            if (grants[index] != null) {
                syncNanos = Math.max(syncNanos, channel.getCommitMonitor().getSyncNanos(index));
            }
        }
        return (int) (MAX_COMMIT_SYNC_COUNT * syncNanos / WriterChannel.TIMER_NANOS);
    }

    /** The first conflict only shows that minimumEpoch was old. Later ones suggest a competitor, hence the backoff. */
    private void retryAbove(long promisedEpoch, int promisedPartitionId) {
        listener.onConflict(promisedEpoch, promisedPartitionId);
        if (closed) {
            return;
        }
        highestEpoch = Math.max(highestEpoch, promisedEpoch);
        stopTerm();
        int maxTicks = 1 << Math.min(conflictCount++, MAX_BACKOFF_SHIFT);
        scheduleNextTerm(channel.getEnvironment().getRandom().nextInt(maxTicks));
    }

    /** A long round of this thread counts as one tick, so it never abandons a term whose acks are unread. */
    private void scheduleNextTerm(int tickCount) {
        retryTimer = tickCount <= 1
                ? channel.getEnvironment().schedule(tickCount * WriterChannel.TIMER_NANOS, this::startTerm)
                : channel.getEnvironment().schedule(WriterChannel.TIMER_NANOS, () -> scheduleNextTerm(tickCount - 1));
    }

    private void cancelNextTerm() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
    }

    private void stopTerm() {
        fencing = false;
        channel.cancelPreVote(this);
        cancelNextTerm();
        channel.removeEndpoint(promise.ownerId());
        if (writer != null) {
            writer.close();
        }
    }

    private final class WriterListener implements Listener {
        @Override
        public void onDiskGeneration(long generation) {
            listener.onDiskGeneration(generation);
        }

        @Override
        public boolean endsOnNewerDisks() {
            return listener.endsOnNewerDisks();
        }

        private @Nullable Runnable announceStart;

        @Override
        public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {
            // EpochWriter does not reuse this buffer.
            announceStart = () -> listener.onStart(epoch, epochStartSequence, entry, offset);
        }

        @Override
        public void onCommit(long committedSequence) {
            if (!started) {
                started = true;
                cancelNextTerm();
                Objects.requireNonNull(announceStart).run();
            }
            if (!closed) {
                listener.onCommit(committedSequence);
            }
        }

        @Override
        public void onFenced(long higherEpoch, int ownerPartitionId) {
            if (started) {
                listener.onFenced(higherEpoch, ownerPartitionId);
            } else {
                retryAbove(higherEpoch, ownerPartitionId);
            }
        }
    }
}
