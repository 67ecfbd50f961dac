package io.beacon.journal.replica;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.recovery.DiskHistory;
import io.beacon.journal.recovery.Recovery;
import io.beacon.journal.storage.EpochHistory;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalChangesEncoder;
import io.beacon.protocol.codec.JournalPollDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultEncoder;
import io.beacon.protocol.codec.JournalUnwatchDecoder;
import io.beacon.protocol.codec.JournalWatchDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers readers and catching-up peers: recent entries from memory, older ones from the archive on a worker. */
public final class ReadServer {
    /** A targeted read is a peer's, for a copy of the log up to an entry that it names. */
    record Read(
            Connection connection,
            long requestId,
            PairLog log,
            long firstSequence,
            int maxEntryCount,
            boolean targeted) {
        boolean isCommitted() {
            return firstSequence <= log.getCommittedSequence();
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReadServer.class);

    private static final long MAX_CONNECTION_QUEUE_BYTES = 16 << 20;
    private static final long MAX_TOTAL_QUEUE_BYTES = 256 << 20;

    private final JournalStorage storage;
    private final int readEntryCount;
    private final ArchiveReads archiveReads;
    private final DiskHistory diskHistory;
    private final Recovery recovery;
    private final LongConsumer onDamagedArchive;
    private final MessageBuffer message = new MessageBuffer();
    private final EntryCodec codec = new EntryCodec();
    private final JournalReadResultEncoder resultEncoder = new JournalReadResultEncoder();
    private final ExpandableArrayBuffer memoryEntries = new ExpandableArrayBuffer();

    private final LogWatches watches = new LogWatches(this::serveCommittedEntries);

    private int connectionCount;
    private boolean wasServing;
    private boolean wasVoting;
    private boolean wasStopped;

    /** onDamagedArchive receives the segmentId of a damaged file. */
    ReadServer(
            Environment environment,
            JournalStorage storage,
            JournalSettings settings,
            JournalFiles files,
            DiskHistory diskHistory,
            Recovery recovery,
            LongConsumer onDamagedArchive) {
        this.diskHistory = diskHistory;
        this.recovery = recovery;
        this.storage = storage;
        archiveReads = new ArchiveReads(environment, files, storage, settings.readEntryCount(), this::onArchiveResult);
        this.onDamagedArchive = onDamagedArchive;
        readEntryCount = settings.readEntryCount();
    }

    void onConnectionOpened() {
        connectionCount++;
    }

    void onConnectionClosed(Connection connection) {
        connectionCount--;
        watches.removeWatches(connection);
    }

    void onWatch(Connection connection, JournalWatchDecoder request) {
        watches.addWatch(connection, request.readerId(), storage.getState().getLog(request.pairId()));
    }

    void onUnwatch(Connection connection, JournalUnwatchDecoder request) {
        watches.removeWatch(connection, request.readerId());
    }

    void onPoll(Connection connection, JournalPollDecoder request) {
        boolean serving = diskHistory.canServeReads();
        boolean voting = serving && recovery.isRecovered();
        boolean stopped = serving && recovery.isStopped();
        List<LogWatches.Watch> changedWatches = watches.removeChangedWatches(connection);
        JournalChangesEncoder response = message.beginMessage(new JournalChangesEncoder())
                .requestNanos(request.requestNanos())
                .voting(voting ? BooleanType.TRUE : BooleanType.FALSE)
                .stopped(stopped ? BooleanType.TRUE : BooleanType.FALSE)
                .isolated(diskHistory.isIsolated() ? BooleanType.TRUE : BooleanType.FALSE);
        diskHistory.getGenerations().encodeTo(response::putDiskGenerations);
        JournalChangesEncoder.LogsEncoder rows = response.logsCount(changedWatches.size());
        for (LogWatches.Watch watch : changedWatches) {
            PairLog log = watch.getLog();
            // Without the voting flag, an end confirms nothing. A reader that is beyond it asks again, and finds its
            // loss.
            rows.next()
                    .readerId(watch.getReaderId())
                    .committedSequence(serving && !isWithheld(log) ? log.getCommittedSequence() : -1)
                    .lastSequence(voting || stopped ? log.getLastSequence() : -1);
        }
        connection.send(message.getBuffer(), message.getLength());
    }

    void onRead(Connection connection, JournalReadDecoder request) {
        PairLog log = storage.getState().getLog(request.pairId());
        Read read = new Read(
                connection,
                request.requestId(),
                log,
                request.firstSequence(),
                Math.min(request.maxEntryCount(), readEntryCount),
                request.targetSequence() > 0);
        if (read.firstSequence() < 1
                || storage.isSkipping()
                || isCongested(connection)
                || !log.holdsEntry(request.targetSequence(), request.targetEpoch())) {
            sendResult(read, memoryEntries, 0, BooleanType.TRUE);
        } else if (read.targeted()) {
            serveRead(read, request.targetSequence());
        } else if (read.maxEntryCount() == 0 || read.isCommitted() || !watches.trySetWaitingRead(read)) {
            serveCommittedEntries(read);
        }
    }

    /** Answers the waiting reads whose first entry has been committed. */
    void serveWaitingReads() {
        if (wasServing != diskHistory.canServeReads()
                || wasVoting != recovery.isRecovered()
                || wasStopped != recovery.isStopped()) {
            wasServing = diskHistory.canServeReads();
            wasVoting = recovery.isRecovered();
            wasStopped = recovery.isStopped();
            watches.markAllChanged();
        }
        watches.propagateChanges();
    }

    void onArchiveReplaced(long segmentId) {
        archiveReads.onArchiveReplaced(segmentId);
    }

    private boolean isCongested(Connection connection) {
        return connection.getQueuedBytes()
                > Math.min(MAX_CONNECTION_QUEUE_BYTES, MAX_TOTAL_QUEUE_BYTES / Math.max(1, connectionCount));
    }

    private void serveCommittedEntries(Read read) {
        serveRead(read, read.log().getCommittedSequence());
    }

    private void serveRead(Read read, long limitSequence) {
        int entryCount = (int) Math.max(0, Math.min(read.maxEntryCount(), limitSequence - read.firstSequence() + 1));
        if (entryCount == 0) {
            sendResult(read, memoryEntries, 0, BooleanType.FALSE);
        } else if (storage.isSkipping()) {
            // The skip has committed the entries of a waiting read, but no file or gap has them yet.
            sendResult(read, memoryEntries, 0, BooleanType.TRUE);
        } else if (read.firstSequence() <= read.log().getArchivedSequence()) {
            if (!archiveReads.tryAddRead(new Read(
                    read.connection(),
                    read.requestId(),
                    read.log(),
                    read.firstSequence(),
                    entryCount,
                    read.targeted()))) {
                sendResult(read, memoryEntries, 0, BooleanType.TRUE);
            }
        } else {
            read.log()
                    .getMemoryEntries()
                    .copyRecords(read.firstSequence(), read.firstSequence() + entryCount - 1, memoryEntries);
            int length = codec.encodeEntries(memoryEntries, 0, entryCount);
            sendEntries(read, codec.getPayload(), length);
        }
    }

    private void onArchiveResult(ArchiveReads.Result result) {
        if (result.failure() instanceof DamageException damage) {
            onDamagedArchive.accept(damage.getSegmentId());
        } else if (result.failure() != null) {
            LOG.error(
                    "archive read failed: pairId={}, cause={}",
                    result.read().log().getPairId(),
                    result.failure().toString());
        }
        sendEntries(result.read(), result.payload(), result.payload().capacity());
    }

    /** The connection's queue may have grown while the read waited. */
    private void sendEntries(Read read, DirectBuffer payload, int length) {
        boolean failed = length == 0 || isCongested(read.connection());
        sendResult(read, payload, failed ? 0 : length, failed ? BooleanType.TRUE : BooleanType.FALSE);
    }

    private boolean isWithheld(PairLog log) {
        return recovery.isStopped() && !recovery.isVoting(log.getPairId());
    }

    /**
     * A stopped replica must not confirm that a log is complete. It reports the end only to a reader that is beyond it, which then
     * reports its own evidence of the loss, and to a writer's link probe, without which no leader obtains the catalog's log.
     */
    private boolean canReportEnd(Read read) {
        return diskHistory.canServeReads()
                && (recovery.isVoting(read.log().getPairId())
                        || (recovery.isStopped()
                                && (read.firstSequence() - 1 > read.log().getLastSequence()
                                        || read.requestId() == PeerRelay.PROBE_REQUEST_ID)));
    }

    /** A disk that may hold a discarded history, or that lacks a witnessed entry, fails the read. */
    private void sendResult(Read read, DirectBuffer payload, int length, BooleanType failed) {
        boolean serving = diskHistory.canServeReads() && (read.targeted() || !isWithheld(read.log()));
        EpochHistory history = serving ? read.log().getEpochHistory() : new EpochHistory();
        long committedSequence = serving ? read.log().getCommittedSequence() : -1;
        DiskGenerations generations = diskHistory.getGenerations();
        message.beginMessage(resultEncoder)
                .requestId(read.requestId())
                .firstSequence(read.firstSequence())
                .previousEpoch(history.getEpoch(read.firstSequence() - 1))
                .committedSequence(committedSequence)
                .failed(serving ? failed : BooleanType.TRUE)
                .lastSequence(canReportEnd(read) ? read.log().getLastSequence() : -1)
                .firstEpoch(history.getEpoch(read.firstSequence()))
                .epochCommittedSequence(history.getEpochEnd(read.firstSequence(), committedSequence))
                .isolated(diskHistory.isIsolated() ? BooleanType.TRUE : BooleanType.FALSE)
                .putDiskGenerations(generations.first(), generations.second(), generations.third());

        read.connection().send(message.getBuffer(), message.getLength(), payload, 0, serving ? length : 0);
    }
}
