package io.beacon.journal.replica;

import io.beacon.journal.ClockOffset;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReceivedEntries;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.recovery.CatchUp;
import io.beacon.journal.recovery.Recovery;
import io.beacon.journal.replica.DurableReplies.Outbox;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalAppendProbeDecoder;
import io.beacon.protocol.codec.JournalAppendProbeResultEncoder;
import io.beacon.protocol.codec.JournalAppendRefusedEncoder;
import io.beacon.protocol.codec.JournalCommitProbeDecoder;
import io.beacon.protocol.codec.JournalCommitProbeEncoder;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.JournalFenceGrantedEncoder;
import io.beacon.protocol.codec.JournalPromiseConflictEncoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** The voting part of a replica: it grants promises and accepts appends. */
public final class Acceptor {
    /** A log takes about half of this, and the rest is for the collector and for recovery. The default heap of group 0 then has a log for every key and pair that the catalog permits. */
    public static final int HEAP_BYTES_PER_LOG = 768;

    private final long maxLogCount;

    private final Environment environment;
    private final JournalStorage storage;
    private final DurableReplies replies;
    private final CatchUp catchUp;
    private final Recovery recovery;
    private final MessageBuffer message = new MessageBuffer();
    private final JournalAppendRefusedEncoder refusedEncoder = new JournalAppendRefusedEncoder();

    /** The connection on which a partition last appended an entry, or null if none has since this process started. */
    private @Nullable Connection lastPairWriter;

    Acceptor(
            JournalStorage storage,
            DurableReplies replies,
            CatchUp catchUp,
            Recovery recovery,
            Environment environment) {
        maxLogCount = environment.getHeapLimitBytes() / HEAP_BYTES_PER_LOG;
        this.environment = environment;
        this.storage = storage;
        this.replies = replies;
        this.catchUp = catchUp;
        this.recovery = recovery;
    }

    @Nullable
    String getLimitReason() {
        return storage.getState().getLogCount() < maxLogCount
                ? null
                : "it admits no new FIX session until heap_mebibytes is raised: maxLogCount=" + maxLogCount;
    }

    /** Returns UNREACHABLE until a partition has appended an entry, and RESPONSIVE while the last one to do so is connected. */
    PeerStatus getPairWriterStatus() {
        if (lastPairWriter == null) {
            return PeerStatus.UNREACHABLE;
        }
        return lastPairWriter.isOpen() ? PeerStatus.RESPONSIVE : PeerStatus.UNRESPONSIVE;
    }

    void onFence(Connection connection, JournalFenceDecoder fence) {
        if (fence.pairId() >= JournalClient.FIRST_SESSION_LOG_ID
                && !storage.getState().hasLog(fence.pairId())
                && getLimitReason() != null) {
            return;
        }
        PairLog log = storage.getState().getLog(fence.pairId());
        long ownerId = fence.ownerId();
        if (!log.getPromise().admitsWriter(fence.epoch(), ownerId)) {
            sendConflict(connection, ownerId, log.getPromise());
        } else if (canVote(log)) {
            promiseEpoch(log, fence.epoch(), ownerId, fence.partitionId(), connection);
            LogPosition end = log.getEnd();
            ClockOffset clockOffset = log.getClockOffset();
            long requiredLogSequence = storage.getState().hasLog(fence.requiredLogId())
                    ? storage.getState().getLog(fence.requiredLogId()).getLastSequence()
                    : 0;
            long generation = storage.getState().getDiskGenerations().getMaxGeneration();
            long vector = storage.getState().getIncarnationVector();
            replies.runWhenDurable(() -> {
                message.beginMessage(new JournalFenceGrantedEncoder())
                        .ownerId(ownerId)
                        .lastSequence(end.sequence())
                        .lastEpoch(end.epoch())
                        .incarnationVector(replies.restrictVector(vector))
                        .maxDiskGeneration(generation)
                        .requiredLogSequence(requiredLogSequence)
                        .minClockOffsetNanos(clockOffset.minNanos())
                        .maxClockOffsetNanos(clockOffset.maxNanos());
                connection.send(message.getBuffer(), message.getLength());
            });
        }
    }

    void onAppend(Outbox outbox, JournalAppendDecoder append, ReceivedEntries entries) {
        int entryCount = entries.getEntryCount();
        PairLog log = storage.getState().getLog(append.pairId());
        long ownerId = append.ownerId();
        int streamId = append.streamId();
        if (!log.getPromise().admitsWriter(append.epoch(), ownerId)) {
            sendConflict(outbox.getConnection(), ownerId, log.getPromise());
            return;
        }
        // A probe's acknowledgement follows the full batch, and restarts the stream when there is room again.
        if (!canVote(log)
                || storage.isSuspended(log)
                || !(entryCount == 0 ? storage.hasUnarchivedCapacity() : storage.hasCapacity())) {
            sendRefusal(outbox.getConnection(), ownerId, streamId);
            return;
        }
        promiseEpoch(log, append.epoch(), ownerId, append.partitionId(), outbox.getConnection());
        long previousSequence = append.previousSequence();
        if (!log.holdsEntry(previousSequence, append.previousEpoch())) {
            sendRefusal(outbox.getConnection(), ownerId, streamId);
            if (entryCount == 0) {
                copyMissingEntries(outbox, append, log);
            }
            return;
        }
        storage.storeEntries(log, previousSequence, entries, append.committedSequence());
        if (entryCount > 0 && append.pairId() < JournalClient.CATALOG_LOG_ID) {
            lastPairWriter = outbox.getConnection();
        }
        if (log.getLastSequence() == previousSequence + entryCount
                && append.minClockOffsetNanos() != ClockOffset.UNKNOWN_NANOS) {
            log.setClockOffset(append.minClockOffsetNanos(), append.maxClockOffsetNanos());
        }
        // Every entry of the writer's epoch came from the writer, so a log that ends in that epoch matches entirely.
        long matchSequence =
                log.getLastEpoch() == append.epoch() ? log.getLastSequence() : previousSequence + entryCount;
        replies.queueAck(outbox, ownerId, streamId, matchSequence);
    }

    void onAppendProbe(Connection connection, JournalAppendProbeDecoder probe) {
        PairLog log = storage.getState().getLog(probe.pairId());
        boolean accepting = canVote(log) && storage.hasCapacity() && log.getLastSequence() >= probe.sequence();
        message.beginMessage(new JournalAppendProbeResultEncoder())
                .pairId(probe.pairId())
                .accepting(accepting ? BooleanType.TRUE : BooleanType.FALSE);
        connection.send(message.getBuffer(), message.getLength());
    }

    void onCommitProbe(Connection connection, JournalCommitProbeDecoder probe) {
        if (recovery.isRecovered() && replies.hasCapacity() && storage.hasUnarchivedCapacity()) {
            long requestNanos = probe.requestNanos();
            long receiptNanos = environment.getMonotonicNanos();
            replies.runWhenDurable(() -> {
                message.beginMessage(new JournalCommitProbeEncoder())
                        .requestNanos(requestNanos)
                        .receiptNanos(receiptNanos)
                        .replyNanos(environment.getMonotonicNanos())
                        .syncNanos(storage.getRecentSyncNanos());
                connection.send(message.getBuffer(), message.getLength());
            });
        }
    }

    /** Linking the lambda in onAppend would discard that method's compiled code. */
    private void copyMissingEntries(Outbox outbox, JournalAppendDecoder append, PairLog log) {
        long ownerId = append.ownerId();
        int streamId = append.streamId();
        LogPosition target =
                catchUp.selectTarget(log, new LogPosition(append.previousSequence(), append.previousEpoch()));
        catchUp.copyLog(log, target, () -> replies.queueAck(outbox, ownerId, streamId, target.sequence()));
    }

    private boolean canVote(PairLog log) {
        return recovery.isVoting(log.getPairId()) && replies.hasCapacity();
    }

    private void promiseEpoch(PairLog log, long epoch, long ownerId, int partitionId, Connection connection) {
        Connection previousConnection = log.replaceWriterConnection(connection);
        Promise previous = log.getPromise();
        if (epoch > previous.epoch()) {
            Promise promise = new Promise(epoch, ownerId, partitionId);
            storage.storePromise(log, promise);
            // Copying the previous writer's log could truncate entries of the new one.
            catchUp.cancelCopy(log.getPairId());
            // The test is inside the lambda so that a pair's first epoch links it. That takes 2 ms, too long for a
            // cutover.
            replies.runWhenDurable(() -> {
                if (previousConnection != null) {
                    sendConflict(previousConnection, previous.ownerId(), promise);
                }
            });
        }
    }

    private void sendConflict(Connection connection, long ownerId, Promise promise) {
        message.beginMessage(new JournalPromiseConflictEncoder())
                .ownerId(ownerId)
                .promisedEpoch(promise.epoch())
                .promisedPartitionId(promise.partitionId());
        connection.send(message.getBuffer(), message.getLength());
    }

    private void sendRefusal(Connection connection, long ownerId, int streamId) {
        message.beginMessage(refusedEncoder).ownerId(ownerId).streamId(streamId);
        connection.send(message.getBuffer(), message.getLength());
    }
}
