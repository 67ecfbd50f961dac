package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.ClockOffset;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.recovery.IncarnationVectors;
import io.beacon.journal.storage.EpochHistory;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.HistoryBreak;
import io.beacon.protocol.codec.JournalAppendEncoder;
import io.beacon.protocol.codec.JournalCommitNoticeEncoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replicates a pair's log in one epoch. To each replica it either streams entries without waiting, or, after a refusal,
 * sends probes until the replica has copied from its peers what this writer no longer retains. It requests timer ticks only
 * while it has work, so an idle writer costs nothing.
 */
final class EpochWriter implements LogWriter, WriterChannel.Endpoint {
    private static final class Follower {
        private boolean streaming;
        /** Changes whenever streaming starts or stops, which identifies replies to earlier appends. */
        private int streamId;

        private long sentSequence;
        private long notifiedSequence;
        private long matchSequence;
        private long incarnationVector;
        private boolean conflicting;
        private boolean needsProbe;
    }

    /** One conflicting replica leaves a quorum but no redundancy. The delay lets outstanding acknowledgements arrive. */
    private static final int CONFLICT_TIMEOUT_TICKS = 4;

    private final WriterChannel channel;
    private final ReplicaLinks links;
    private final MessageBuffer message;
    private final int pairId;
    private final Promise promise;
    private final Listener listener;
    private final RecordQueue entries;
    private final EpochHistory epochHistory = new EpochHistory();
    private final Follower[] followers = new Follower[JOURNAL_GROUP_SIZE];
    private final JournalAppendEncoder appendEncoder = new JournalAppendEncoder();
    private final JournalCommitNoticeEncoder noticeEncoder = new JournalCommitNoticeEncoder();
    /** The last entry that this writer never held. */
    private final long baseSequence;
    /** That of the disks on which the epoch started. */
    private final long diskGeneration;

    /** Null until the first use, because most writers are those of FIX sessions. */
    private @Nullable EpochConfirmation confirmation;

    /** The clock of the timestamps from entryClockSequence on, less the local monotonic clock. */
    private ClockOffset entryClockOffset = ClockOffset.UNKNOWN;

    private long entryClockSequence;
    private long epochStartSequence;
    private long committedSequence;
    private long committedSequenceAtTimer = -1;
    private long conflictEpoch;
    private int conflictPartitionId;
    private int conflictCount;
    private int conflictTicks;
    private boolean timerRequested;
    private boolean disksReplaced;
    private boolean blocked;
    private boolean stallReported;
    private boolean followedClosely = true;
    private boolean notifying;
    private boolean appendedSinceNoticeTimer;
    private boolean closed;

    /** The writer continues the log that ends at base, which is known to be committed up to committedSequence. */
    EpochWriter(
            WriterChannel channel,
            int pairId,
            Promise promise,
            LogPosition base,
            long committedSequence,
            long diskGeneration,
            Listener listener) {
        this.diskGeneration = diskGeneration;
        channel.usedDiskGeneration = diskGeneration;
        this.channel = channel;
        this.pairId = pairId;
        this.promise = promise;
        this.listener = listener;
        this.committedSequence = committedSequence;
        links = channel.getLinks();
        message = channel.getMessage();
        baseSequence = base.sequence();
        entries = new RecordQueue(channel.getPool(), baseSequence + 1);
        epochHistory.addEpoch(baseSequence, base.epoch());
        for (int index = 0; index < followers.length; index++) {
            followers[index] = new Follower();
        }
    }

    /** Copies the predecessor's entries after the base. Valid before {@link #startEpoch}. */
    void adoptTail(RecordQueue tail) {
        while (entries.getNextSequence() < tail.getNextSequence()) {
            long sequence = entries.getNextSequence();
            int count = tail.getContiguousCount(sequence, tail.getNextSequence() - 1);
            epochHistory.scanEntries(sequence, tail.getBuffer(sequence), tail.getOffset(sequence), count);
            entries.appendRecords(tail.getBuffer(sequence), tail.getOffset(sequence), count);
        }
    }

    /** Appends EPOCH_START, starts to replicate and calls onStart. */
    void startEpoch(long incarnation) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        new EpochEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.EPOCH_START)
                .historyBreak(selectHistoryBreak())
                .historyGeneration(diskGeneration)
                .epoch(promise.epoch())
                .incarnation(incarnation)
                .partitionId(promise.partitionId())
                .timestampNanos(channel.getEnvironment().getEpochNanos());
        epochStartSequence = entries.getNextSequence();
        epochHistory.addEpoch(epochStartSequence, promise.epoch());
        entries.appendRecords(entry, 0, 1);
        channel.addEndpoint(promise.ownerId(), this);
        for (int index = 0; index < followers.length; index++) {
            onLinkChange(index);
        }
        listener.onStart(promise.epoch(), epochStartSequence, entry, 0);
    }

    private HistoryBreak selectHistoryBreak() {
        if (pairId >= JournalClient.CATALOG_LOG_ID) {
            return HistoryBreak.NONE;
        }
        if (channel.lossAccepted) {
            return HistoryBreak.ACCEPTED_LOSS;
        }
        return diskGeneration == 0 ? HistoryBreak.NONE : HistoryBreak.RESTORE;
    }

    @Override
    public void appendEntries(DirectBuffer source, int offset, int entryCount) {
        if (closed) {
            throw new IllegalStateException("append to a closed or fenced writer: pairId=" + pairId);
        }
        for (int index = 0; index < entryCount; index++) {
            if (EpochHistory.isEpochStart(source, offset + index * ENTRY_LENGTH)) {
                throw new IllegalArgumentException("only the writer appends EPOCH_START: pairId=" + pairId);
            }
        }
        appendedSinceNoticeTimer = true;
        requestTimer();
        long lastSequence = getLastSequence() + entryCount;
        // One frame at a time goes to all replicas, so that it is encoded once.
        while (getLastSequence() < lastSequence) {
            int count = entries.getContiguousCount(entries.getNextSequence(), lastSequence);
            entries.appendRecords(source, offset, count);
            offset += count * ENTRY_LENGTH;
            for (int index = 0; index < followers.length; index++) {
                streamEntries(index);
            }
        }
    }

    @Override
    public long getNextSequence() {
        return entries.getNextSequence();
    }

    @Override
    public long getCommittedSequence() {
        return committedSequence;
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
        this.followedClosely = followedClosely;
        if (followedClosely) {
            sendCommitNotices();
        }
    }

    @Override
    public void setEntryClock(long firstSequence, long offsetNanos) {
        entryClockSequence = firstSequence;
        entryClockOffset = new ClockOffset(offsetNanos, offsetNanos);
        for (int index = 0; index < followers.length; index++) {
            onClockMeasured(index);
        }
    }

    /** An idle log has no append that would carry its clock. */
    @Override
    public void onClockMeasured(int replicaIndex) {
        if (followers[replicaIndex].streaming && entryClockOffset.isKnown()) {
            followers[replicaIndex].needsProbe = true;
            channel.queueProbe(replicaIndex, this);
        }
    }

    @Override
    public void confirmEpoch(Runnable task) {
        if (closed) {
            return;
        }
        if (confirmation == null) {
            confirmation = new EpochConfirmation(this::sendProbe);
        }
        confirmation.addTask(task);
        requestTimer();
    }

    @Override
    public void close() {
        if (!closed) {
            sendCommitNotices();
            closed = true;
            reportStall(false);
            channel.removeEndpoint(promise.ownerId());
            entries.reset(entries.getNextSequence());
        }
    }

    @Override
    public void onLinkChange(int replicaIndex) {
        if (!closed) {
            startStream(replicaIndex, getQuorumSequence());
        }
    }

    @Override
    public void onAck(
            int replicaIndex, int streamId, long matchSequence, long incarnationVector, long maxDiskGeneration) {
        if (maxDiskGeneration < diskGeneration) {
            // The replica has another history, or has not learned of this one yet.
            onRefusal(replicaIndex, streamId);
            return;
        }
        if (maxDiskGeneration > diskGeneration) {
            listener.onDiskGeneration(maxDiskGeneration);
            disksReplaced |= listener.endsOnNewerDisks();
        }
        Follower follower = followers[replicaIndex];
        follower.matchSequence = follower.incarnationVector == incarnationVector
                ? Math.max(follower.matchSequence, matchSequence)
                : matchSequence;
        follower.incarnationVector = incarnationVector;
        if (!follower.streaming && streamId == follower.streamId && matchSequence + 1 >= entries.getFirstSequence()) {
            startStream(replicaIndex, matchSequence);
        }
        long sequence = findQuorumMatch(replicaIndex);
        if (disksReplaced) {
            // The writer may hold the only copy of committed entries, so it replicates those first.
            if (sequence >= committedSequence) {
                stopFenced();
            }
            return;
        }
        // An entry of an earlier epoch can be replaced even on a quorum, until an entry of this epoch follows it.
        if (sequence > committedSequence && sequence >= epochStartSequence) {
            commitEntries(sequence);
        }
        if (confirmation != null && !closed) {
            confirmation.onAck(replicaIndex, streamId, incarnationVector);
        }
    }

    @Override
    public void onRefusal(int replicaIndex, int streamId) {
        Follower follower = followers[replicaIndex];
        if (follower.streaming && streamId == follower.streamId) {
            stopStream(replicaIndex);
            sendAppend(replicaIndex, getQuorumSequence(), 0);
        }
    }

    @Override
    public void onConflict(int replicaIndex, long promisedEpoch, int promisedPartitionId) {
        requestTimer();
        if (promisedEpoch > conflictEpoch) {
            conflictEpoch = promisedEpoch;
            conflictPartitionId = promisedPartitionId;
        }
        if (!followers[replicaIndex].conflicting) {
            followers[replicaIndex].conflicting = true;
            if (++conflictCount > 1) {
                stopFenced();
            }
        }
    }

    @Override
    public void onTimer() {
        timerRequested = false;
        if (closed) {
            return;
        }
        if (conflictCount > 0 && ++conflictTicks >= CONFLICT_TIMEOUT_TICKS) {
            stopFenced();
            return;
        }
        boolean uncommitted = committedSequence < getLastSequence();
        boolean stalled = uncommitted && committedSequence == committedSequenceAtTimer;
        committedSequenceAtTimer = uncommitted ? committedSequence : -1;
        int streamingCount = 0;
        for (int index = 0; index < followers.length; index++) {
            Follower follower = followers[index];
            streamingCount += follower.streaming ? 1 : 0;
            // Acknowledgements with different vectors form no quorum; a probe obtains a new one unless one is
            // outstanding.
            if (stalled && (!follower.streaming || follower.matchSequence >= follower.sentSequence)) {
                sendProbe(index, follower.streamId);
            }
        }
        reportStall(stalled || streamingCount <= JOURNAL_GROUP_SIZE / 2);
        boolean confirming = confirmation != null && confirmation.sendProbes();
        sendCommitNotices();
        releaseEntries();
        if (uncommitted || confirming || conflictCount > 0) {
            requestTimer();
        }
    }

    /** Repeats until the replica accepts the stream. */
    void sendQueuedProbe(int replicaIndex) {
        Follower follower = followers[replicaIndex];
        if (closed || !follower.needsProbe) {
            return;
        }
        if (!follower.streaming || !canSend(replicaIndex)) {
            channel.queueProbe(replicaIndex, this);
        }
        sendProbe(replicaIndex, follower.streamId);
    }

    private void requestTimer() {
        if (!timerRequested) {
            timerRequested = true;
            channel.requestTimer(this);
        }
    }

    /** Returns whether nothing is left to send. */
    boolean resumeSending() {
        boolean complete = true;
        for (int index = 0; index < followers.length && !closed; index++) {
            complete &= streamEntries(index);
        }
        blocked = !complete;
        return complete;
    }

    /** Returns false while appends are frequent enough to carry the committed sequence. */
    boolean sendCommitNoticesIfIdle() {
        if (appendedSinceNoticeTimer && !closed) {
            appendedSinceNoticeTimer = false;
            return false;
        }
        sendCommitNotices();
        notifying = false;
        return true;
    }

    private void reportStall(boolean stalled) {
        if (stalled != stallReported) {
            stallReported = stalled;
            channel.getCommitMonitor().setLogStalled(pairId, stalled);
        }
    }

    private long getLastSequence() {
        return entries.getNextSequence() - 1;
    }

    /** Returns the last entry that a lagging replica can expect to find on a peer. */
    private long getQuorumSequence() {
        return Math.max(baseSequence, committedSequence);
    }

    /** Returns the last entry that is durable on replicaIndex and on one other replica. */
    private long findQuorumMatch(int replicaIndex) {
        Follower follower = followers[replicaIndex];
        long sequence = 0;
        for (int index = 0; index < followers.length; index++) {
            Follower other = followers[index];
            if (other != follower
                    && channel.isQuorumVerified(replicaIndex, index)
                    && IncarnationVectors.canFormQuorum(
                            replicaIndex, follower.incarnationVector, index, other.incarnationVector)) {
                sequence = Math.max(sequence, Math.min(follower.matchSequence, other.matchSequence));
            }
        }
        return sequence;
    }

    private void commitEntries(long sequence) {
        reportStall(false);
        boolean first = committedSequence < epochStartSequence;
        committedSequence = sequence;
        if (first) {
            sendCommitNotices(); // A new owner waits to read the adopted entries.
        } else if (followedClosely && !notifying) {
            notifying = true;
            channel.addNotifyingWriter(this);
        }
        releaseEntries();
        listener.onCommit(sequence);
    }

    private void releaseEntries() {
        long releasableSequence = committedSequence;
        for (int index = 0; index < followers.length; index++) {
            if (links.isConnected(index)) {
                Follower follower = followers[index];
                releasableSequence = Math.min(releasableSequence, follower.streaming ? follower.sentSequence : 0);
            }
        }
        entries.removeBefore(Math.max(releasableSequence, committedSequence - channel.getRetainedEntryCount()) + 1);
        entries.releaseIfEmpty();
        for (int index = 0; index < followers.length; index++) {
            if (followers[index].streaming && followers[index].sentSequence + 1 < entries.getFirstSequence()) {
                stopStream(index);
            }
        }
    }

    private void startStream(int replicaIndex, long previousSequence) {
        Follower follower = followers[replicaIndex];
        follower.streamId++;
        follower.streaming = links.isConnected(replicaIndex);
        follower.sentSequence = previousSequence;
        // Without entries to send, only a probe tells the replica the committed sequence and this connection.
        follower.needsProbe = follower.streaming && previousSequence == getLastSequence();
        if (follower.needsProbe) {
            channel.queueProbe(replicaIndex, this);
        }
        streamEntries(replicaIndex);
        requestTimer();
    }

    private void stopStream(int replicaIndex) {
        Follower follower = followers[replicaIndex];
        follower.streamId++;
        follower.streaming = false;
        follower.needsProbe = true;
        channel.queueProbe(replicaIndex, this);
        requestTimer();
    }

    /** Returns false if the connection's queue is full. */
    private boolean streamEntries(int replicaIndex) {
        Follower follower = followers[replicaIndex];
        while (follower.streaming && follower.sentSequence < getLastSequence()) {
            if (!canSend(replicaIndex)) {
                if (!blocked) {
                    blocked = true;
                    channel.addBlockedWriter(this);
                }
                return false;
            }
            int count = entries.getContiguousCount(follower.sentSequence + 1, getLastSequence());
            sendAppend(replicaIndex, follower.sentSequence, count);
            follower.sentSequence += count;
        }
        return true;
    }

    private boolean canSend(int replicaIndex) {
        Connection connection = links.getConnection(replicaIndex);
        return connection != null
                && connection.getQueuedBytes() < channel.getSettings().maxQueuedBytes();
    }

    private void sendProbe(int replicaIndex, int streamId) {
        Follower follower = followers[replicaIndex];
        if (canSend(replicaIndex)) {
            sendAppend(replicaIndex, follower.streaming ? follower.sentSequence : getQuorumSequence(), 0, streamId);
        }
    }

    private void sendAppend(int replicaIndex, long previousSequence, int entryCount) {
        sendAppend(replicaIndex, previousSequence, entryCount, followers[replicaIndex].streamId);
    }

    private void sendAppend(int replicaIndex, long previousSequence, int entryCount, int streamId) {
        Connection connection = links.getConnection(replicaIndex);
        if (connection == null) {
            return;
        }
        ClockOffset clockOffset = previousSequence + entryCount < entryClockSequence
                ? ClockOffset.UNKNOWN
                : entryClockOffset.subtractOffset(channel.getCommitMonitor().getClockOffset(replicaIndex));
        message.beginMessage(appendEncoder)
                .pairId(pairId)
                .partitionId(promise.partitionId())
                .epoch(promise.epoch())
                .ownerId(promise.ownerId())
                .previousSequence(previousSequence)
                .previousEpoch(epochHistory.getEpoch(previousSequence))
                .committedSequence(committedSequence)
                .streamId(streamId)
                .minClockOffsetNanos(clockOffset.minNanos())
                .maxClockOffsetNanos(clockOffset.maxNanos());
        followers[replicaIndex].notifiedSequence = committedSequence;
        if (entryCount == 0) {
            connection.send(message.getBuffer(), message.getLength());
        } else {
            channel.sendEntries(connection, entries, previousSequence + 1, entryCount);
        }
    }

    /** A replica that is not streaming, or not sent up to the commit, learns it from a later append. */
    private void sendCommitNotices() {
        for (int index = 0; index < followers.length && !closed; index++) {
            Follower follower = followers[index];
            if (follower.streaming
                    && follower.notifiedSequence < committedSequence
                    && follower.sentSequence >= committedSequence) {
                follower.notifiedSequence = committedSequence;
                message.beginMessage(noticeEncoder)
                        .pairId(pairId)
                        .sequence(committedSequence)
                        .epoch(epochHistory.getEpoch(committedSequence));
                links.sendMessage(index, message);
            }
        }
    }

    private void stopFenced() {
        close();
        listener.onFenced(conflictEpoch, conflictPartitionId);
    }
}
