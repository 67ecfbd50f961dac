package io.beacon.journal.backup;

import io.beacon.cluster.Catalog;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.client.WriterChannel;
import io.beacon.journal.recovery.PeerComparison;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalBackupReadyEncoder;
import io.beacon.protocol.codec.JournalFileChunkEncoder;
import io.beacon.protocol.codec.JournalFileReadDecoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The replica's side of a {@link JournalBackup}: it archives its recent entries on request, and serves archive files. */
public final class BackupServer {
    private static final class Request {
        private final Connection connection;
        private final long startNanos;
        private long lastFileId;
        private @Nullable BackupCut cut;

        /** Whether a peer was ahead of the previous cut, as it is at every moment if logins are frequent or this replica is distant. */
        private boolean suspensionNeeded;

        private long suspensionNanos = RunClock.NEVER;

        Request(Connection connection, long startNanos) {
            this.connection = connection;
            this.startNanos = startNanos;
        }
    }

    private record FileRead(Connection connection, long fileId, long position, long startNanos) {}

    private static final int CHUNK_BYTES = 256 << 10;
    /** Below the client's timeout, so that its error names the file. */
    private static final long REPAIR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(BackupSource.TIMEOUT_SECONDS / 2);

    /** The group cannot commit during a suspension if a peer is down. */
    private static final long MAX_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SUSPENSION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A running writer announces a commit within this time. The entries are then in the file's blocks instead of its state records. */
    private static final long COMMIT_NOTICE_NANOS = 4 * WriterChannel.TIMER_NANOS;

    private final RunClock clock;
    private final Worker worker;
    private final JournalFiles files;
    private final JournalStorage storage;
    private final PeerComparison comparison;
    private final ReplicaLinks peers;
    private final Supplier<@Nullable String> problemSource;
    private final LongConsumer onDamagedArchive;
    private final MessageBuffer message = new MessageBuffer();
    private final List<Request> requests = new ArrayList<>();
    private final List<FileRead> readsAwaitingRepair = new ArrayList<>();
    /** Negative, unlike those of a catch-up. */
    private long lastRequestId;

    /** The request for whose cut only the cause logs get entries. */
    private @Nullable Request suspendingRequest;

    /** problemSource returns why the replica may lack a committed entry, or null. */
    public BackupServer(
            RunClock clock,
            Worker worker,
            JournalFiles files,
            JournalStorage storage,
            PeerComparison comparison,
            ReplicaLinks peers,
            Supplier<@Nullable String> problemSource,
            LongConsumer onDamagedArchive) {
        this.clock = clock;
        this.worker = worker;
        this.files = files;
        this.storage = storage;
        this.comparison = comparison;
        this.peers = peers;
        this.problemSource = problemSource;
        this.onDamagedArchive = onDamagedArchive;
    }

    public void onStart(Connection connection) {
        requests.add(new Request(connection, clock.getNanos()));
    }

    public void onTimer() {
        requests.removeIf(request -> !request.connection.isOpen() || advanceRequest(request));
        advanceSuspension();
        removeWaitingReads(read -> clock.getNanos() - read.startNanos() >= REPAIR_TIMEOUT_NANOS)
                .forEach(read -> sendChunk(read.connection(), new UnsafeBuffer(new byte[0]), BooleanType.TRUE));
    }

    public void onFileRead(Connection connection, JournalFileReadDecoder request) {
        serveRead(new FileRead(connection, request.fileId(), request.filePosition(), clock.getNanos()));
    }

    public void onReadResult(JournalReadResultDecoder result) {
        for (Request request : requests) {
            if (request.cut != null) {
                request.cut.onReadResult(result);
            }
        }
        advanceSuspension();
    }

    public void onArchiveReplaced(long fileId) {
        removeWaitingReads(read -> read.fileId() == fileId).forEach(this::serveRead);
    }

    private List<FileRead> removeWaitingReads(Predicate<FileRead> filter) {
        List<FileRead> reads = readsAwaitingRepair.stream().filter(filter).toList();
        readsAwaitingRepair.removeAll(reads);
        return reads;
    }

    /** Verifies the whole file before its first chunk. */
    private void serveRead(FileRead read) {
        long fileId = read.fileId();
        long position = read.position();
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[0]);
        if (position < 0 || fileId < 1 || storage.getArchiveRange().findFileBefore(fileId + 1) != fileId) {
            sendChunk(read.connection(), chunk, BooleanType.TRUE);
            return;
        }
        Worker.Task readChunk = () -> {
            if (position == 0) {
                new ArchiveReader(files).verifyFile(fileId);
            }
            ByteBuffer bytes = files.readArchive(fileId, file -> JournalFiles.readBytes(file, position, CHUNK_BYTES));
            chunk.wrap(bytes, 0, bytes.limit());
        };
        worker.submit(readChunk, failure -> {
            if (failure != null) {
                onDamagedArchive.accept(fileId);
            }
            if (failure != null && position == 0) {
                readsAwaitingRepair.add(read);
            } else {
                sendChunk(read.connection(), chunk, failure == null ? BooleanType.FALSE : BooleanType.TRUE);
            }
        });
    }

    /** Returns whether the response was sent. */
    private boolean advanceRequest(Request request) {
        String problem = problemSource.get();
        if (problem != null) {
            sendReady(request.connection, 0, problem);
            return true;
        }
        if (request.lastFileId == 0) {
            if (request.suspensionNeeded) {
                startSuspension(request);
            } else if (comparison.isCurrentAt(request.startNanos + COMMIT_NOTICE_NANOS)) {
                request.lastFileId = storage.getOpenSegmentId();
                storage.requestSegmentClose(() -> {
                    if (files.memberIndex() < Catalog.JOURNAL_GROUP_SIZE) {
                        startCut(request).recordOwnEnds();
                    }
                });
            }
            return false;
        }
        if (storage.getArchiveRange().newestId() < request.lastFileId) {
            return false;
        }
        BackupCut cut = request.cut;
        if (cut == null || cut.isConfirmed()) {
            sendReady(request.connection, request.lastFileId, "");
            return true;
        }
        if (cut.isAnswered()) {
            request.lastFileId = 0;
            request.suspensionNeeded = true;
        } else {
            cut.queryPeers(peers, message);
        }
        return false;
    }

    private BackupCut startCut(Request request) {
        BackupCut cut = new BackupCut(storage.getState(), () -> --lastRequestId);
        request.cut = cut;
        cut.queryPeers(peers, message);
        return cut;
    }

    /** The other logs stand still until the cause logs have reached a peer's ends, which takes one round trip. */
    private void startSuspension(Request request) {
        if (suspendingRequest == null
                && storage.canCloseSegment()
                && clock.getNanos() - request.suspensionNanos >= SUSPENSION_INTERVAL_NANOS) {
            request.suspensionNanos = clock.getNanos();
            suspendingRequest = request;
            storage.setSuspendedLogs(logId -> !BackupCut.isCauseLog(logId));
            var unused = startCut(request);
        }
    }

    private void advanceSuspension() {
        Request request = suspendingRequest;
        if (request == null) {
            return;
        }
        BackupCut cut = Objects.requireNonNull(request.cut);
        if (clock.getNanos() - request.suspensionNanos >= MAX_SUSPENSION_NANOS || !requests.contains(request)) {
            request.lastFileId = 0;
            endSuspension();
        } else if (request.lastFileId == 0) {
            cut.recordOwnEnds();
            if (cut.isConfirmed()) {
                request.lastFileId = storage.getOpenSegmentId();
                storage.requestSegmentClose(() -> {
                    if (request.equals(suspendingRequest) && cut.equals(request.cut)) {
                        cut.recordOwnEnds();
                        endSuspension();
                    }
                });
            }
        }
    }

    private void endSuspension() {
        suspendingRequest = null;
        storage.setSuspendedLogs(null);
    }

    private void sendReady(Connection connection, long lastFileId, String refusal) {
        message.beginMessage(new JournalBackupReadyEncoder())
                .lastFileId(lastFileId)
                .refusal(refusal);
        connection.send(message.getBuffer(), message.getLength());
    }

    private void sendChunk(Connection connection, UnsafeBuffer chunk, BooleanType failed) {
        message.beginMessage(new JournalFileChunkEncoder()).failed(failed);
        connection.send(message.getBuffer(), message.getLength(), chunk, 0, chunk.capacity());
    }
}
