package io.beacon.journal.replica;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.recovery.DiskHistory;
import io.beacon.journal.storage.EpochHistory;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers readers and catching-up peers: recent entries from memory, older ones from the archive on a worker. */
public final class ReadServer {
    private record Read(
            Connection connection,
            long requestId,
            PairLog log,
            long firstSequence,
            int maxEntryCount,
            long arrivalNanos) {}

    private static final Logger LOG = LoggerFactory.getLogger(ReadServer.class);
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_QUEUED_READ_COUNT = 4096;
    private static final long MAX_CONNECTION_QUEUE_BYTES = 16 << 20;
    private static final long MAX_TOTAL_QUEUE_BYTES = 256 << 20;

    private final Environment environment;
    private final JournalStorage storage;
    private final int readEntryCount;
    private final Worker archiveWorker;
    /** Used only on archiveWorker. */
    private final ArchiveReader archiveReader;

    private final DiskHistory diskHistory;
    private final BooleanSupplier isRecovered;
    private final LongConsumer onDamagedArchive;
    private final MessageBuffer message = new MessageBuffer();
    private final EntryCodec codec = new EntryCodec();
    private final JournalReadResultEncoder resultEncoder = new JournalReadResultEncoder();
    private final ExpandableArrayBuffer memoryEntries = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer archiveEntries = new ExpandableArrayBuffer();
    /** Reads whose first entry is not committed yet. */
    private final List<Read> waitingReads = new ArrayList<>();
    /** The first one is running on the worker. */
    private final ArrayDeque<Read> archiveReads = new ArrayDeque<>();

    private int connectionCount;

    /** onDamagedArchive receives the segmentId of a damaged file. */
    ReadServer(
            Environment environment,
            JournalStorage storage,
            JournalSettings settings,
            JournalFiles files,
            DiskHistory diskHistory,
            BooleanSupplier isRecovered,
            LongConsumer onDamagedArchive) {
        this.diskHistory = diskHistory;
        this.isRecovered = isRecovered;
        this.environment = environment;
        this.storage = storage;
        archiveWorker = environment.createWorker("journal-read");
        archiveReader = new ArchiveReader(files);
        this.onDamagedArchive = onDamagedArchive;
        readEntryCount = settings.readEntryCount();
    }

    void onConnectionOpened() {
        connectionCount++;
    }

    void onConnectionClosed() {
        connectionCount--;
    }

    void onRead(Connection connection, JournalReadDecoder request) {
        PairLog log = storage.getState().getLog(request.pairId());
        Read read = new Read(
                connection,
                request.requestId(),
                log,
                request.firstSequence(),
                Math.min(request.maxEntryCount(), readEntryCount),
                environment.getMonotonicNanos());
        if (read.firstSequence() < 1
                || storage.isSkipping()
                || waitingReads.size() + archiveReads.size() >= MAX_QUEUED_READ_COUNT
                || isCongested(connection)
                || !log.holdsEntry(request.targetSequence(), request.targetEpoch())) {
            sendResult(read, memoryEntries, 0, BooleanType.TRUE);
        } else if (request.targetSequence() > 0) {
            serveRead(read, request.targetSequence());
        } else if (read.maxEntryCount() > 0 && !isCommitted(read)) {
            waitingReads.add(read);
        } else {
            serveCommittedEntries(read);
        }
    }

    /** Answers the waiting reads whose first entry has been committed. */
    void serveWaitingReads() {
        for (int index = waitingReads.size() - 1; index >= 0; index--) {
            if (isCommitted(waitingReads.get(index))) {
                serveCommittedEntries(waitingReads.remove(index));
            }
        }
    }

    /** Ends long waits with an empty result, so that closed readers leave nothing behind. */
    void onTimer() {
        long nowNanos = environment.getMonotonicNanos();
        while (!waitingReads.isEmpty() && nowNanos - waitingReads.get(0).arrivalNanos() >= MAX_WAIT_NANOS) {
            serveCommittedEntries(waitingReads.remove(0));
        }
    }

    void onArchiveReplaced(long segmentId) {
        archiveWorker.submit(() -> archiveReader.evictIndex(segmentId), failure -> {});
    }

    private boolean isCongested(Connection connection) {
        return connection.getQueuedBytes()
                > Math.min(MAX_CONNECTION_QUEUE_BYTES, MAX_TOTAL_QUEUE_BYTES / Math.max(1, connectionCount));
    }

    private static boolean isCommitted(Read read) {
        return read.firstSequence() <= read.log().getCommittedSequence();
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
            archiveReads.add(new Read(
                    read.connection(),
                    read.requestId(),
                    read.log(),
                    read.firstSequence(),
                    entryCount,
                    read.arrivalNanos()));
            if (archiveReads.size() == 1) {
                startArchiveRead();
            }
        } else {
            read.log()
                    .getMemoryEntries()
                    .copyRecords(read.firstSequence(), read.firstSequence() + entryCount - 1, memoryEntries);
            sendEntries(read, memoryEntries, entryCount);
        }
    }

    private void startArchiveRead() {
        Read read = archiveReads.element();
        int pairId = read.log().getPairId();
        long lastSequence = read.firstSequence() + read.maxEntryCount() - 1;
        ArchiveRange range = storage.getArchiveRange();
        int[] entryCount = {0};
        archiveWorker.submit(
                () -> entryCount[0] =
                        archiveReader.readEntries(pairId, read.firstSequence(), lastSequence, range, archiveEntries),
                failure -> {
                    if (failure instanceof DamageException damage) {
                        onDamagedArchive.accept(damage.getSegmentId());
                    } else if (failure != null) {
                        LOG.error("archive read failed: pairId={}, cause={}", pairId, failure.toString());
                    }
                    sendEntries(read, archiveEntries, entryCount[0]);
                    archiveReads.remove();
                    if (!archiveReads.isEmpty()) {
                        startArchiveRead();
                    }
                });
    }

    /** The connection's queue may have grown while the read waited. */
    private void sendEntries(Read read, DirectBuffer entries, int entryCount) {
        boolean failed = entryCount == 0 || isCongested(read.connection());
        sendResult(read, entries, failed ? 0 : entryCount, failed ? BooleanType.TRUE : BooleanType.FALSE);
    }

    /** A disk that may hold a discarded history fails the read, and reveals nothing about the log. */
    private void sendResult(Read read, DirectBuffer entries, int entryCount, BooleanType failed) {
        boolean serving = diskHistory.canServeReads();
        EpochHistory history = serving ? read.log().getEpochHistory() : new EpochHistory();
        long committedSequence = serving ? read.log().getCommittedSequence() : -1;
        DiskGenerations generations = diskHistory.getGenerations();
        message.beginMessage(resultEncoder)
                .requestId(read.requestId())
                .firstSequence(read.firstSequence())
                .previousEpoch(history.getEpoch(read.firstSequence() - 1))
                .committedSequence(committedSequence)
                .failed(serving ? failed : BooleanType.TRUE)
                .lastSequence(serving && isRecovered.getAsBoolean() ? read.log().getLastSequence() : -1)
                .firstEpoch(history.getEpoch(read.firstSequence()))
                .epochCommittedSequence(history.getEpochEnd(read.firstSequence(), committedSequence))
                .isolated(diskHistory.isIsolated() ? BooleanType.TRUE : BooleanType.FALSE)
                .putDiskGenerations(generations.first(), generations.second(), generations.third());
        int length = codec.encodeEntries(entries, 0, serving ? entryCount : 0);
        read.connection().send(message.getBuffer(), message.getLength(), codec.getPayload(), 0, length);
    }
}
