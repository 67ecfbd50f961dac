package io.beacon.journal.recovery;

import io.beacon.journal.ReceivedEntries;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.replica.PeerRoutes;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the mark of one entry from this replica or from a peer. Each callback runs once, with null if the entry is not readable. */
public final class EntryLookup {
    private record PeerRead(PairLog log, long sequence, Consumer<@Nullable EntryMark> onResult) {}

    /** The file system of an offloaded file may not respond. */
    private static final long ARCHIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private final JournalFiles files;
    private final JournalStorage storage;
    private final PeerRoutes routes;
    private final MessageBuffer message = new MessageBuffer();
    private final Map<Long, PeerRead> readsByRequestId = new HashMap<>();
    private @Nullable Worker worker;

    public EntryLookup(Environment environment, JournalFiles files, JournalStorage storage, PeerRoutes routes) {
        this.environment = environment;
        this.files = files;
        this.storage = storage;
        this.routes = routes;
    }

    void readLocalEntry(PairLog log, long sequence, Consumer<@Nullable EntryMark> onResult) {
        if (sequence < 1 || sequence > log.getLastSequence()) {
            onResult.accept(null);
        } else if (sequence > log.getArchivedSequence()) {
            RecordQueue entries = log.getMemoryEntries();
            onResult.accept(new EntryMark(
                    sequence, EntryMark.readTimestampNanos(entries.getBuffer(sequence), entries.getOffset(sequence))));
        } else {
            readArchivedEntry(log.getPairId(), sequence, applyTimeout(ARCHIVE_TIMEOUT_NANOS, onResult));
        }
    }

    /** Reads the peer's last committed entry at or before sequence. */
    public void readPeerEntry(int peerIndex, PairLog log, long sequence, Consumer<@Nullable EntryMark> onResult) {
        if (!routes.isConnected(peerIndex, log)) {
            onResult.accept(null);
            return;
        }
        long requestId = routes.createRequestId(peerIndex);
        readsByRequestId.put(requestId, new PeerRead(log, sequence, onResult));
        environment.schedule(PEER_TIMEOUT_NANOS, () -> {
            if (readsByRequestId.remove(requestId) != null) {
                onResult.accept(null);
            }
        });
        message.beginMessage(new JournalReadEncoder())
                .requestId(requestId)
                .pairId(log.getPairId())
                .maxEntryCount(1)
                .firstSequence(sequence)
                .targetSequence(0)
                .targetEpoch(0);
        routes.sendMessage(peerIndex, log, message);
    }

    /** Receives the results on the direct link to a peer. */
    public void onReadResult(int peerIndex, JournalReadResultDecoder result, ReceivedEntries entries) {
        PeerRead read = readsByRequestId.remove(result.requestId());
        if (read == null) {
            return;
        }
        int sourceIndex = PeerRelay.getDestinationIndex(result.requestId());
        if (result.failed() != BooleanType.FALSE
                || result.diskGenerations(sourceIndex)
                        < storage.getState().getDiskGenerations().getGeneration(sourceIndex)) {
            read.onResult().accept(null);
        } else if (entries.getEntryCount() > 0) {
            read.onResult()
                    .accept(new EntryMark(read.sequence(), EntryMark.readTimestampNanos(entries.getEntries(), 0)));
        } else if (result.committedSequence() > 0 && result.committedSequence() < read.sequence()) {
            readPeerEntry(peerIndex, read.log(), result.committedSequence(), read.onResult());
        } else {
            read.onResult().accept(null);
        }
    }

    private void readArchivedEntry(int pairId, long sequence, Consumer<@Nullable EntryMark> onResult) {
        if (worker == null) {
            worker = environment.createWorker("journal-lookup");
        }
        ArchiveRange range = storage.getArchiveRange();
        AtomicReference<@Nullable EntryMark> mark = new AtomicReference<>();
        Worker.Task readEntry = () -> {
            ExpandableArrayBuffer entries = new ExpandableArrayBuffer();
            if (new ArchiveReader(files).readEntries(pairId, sequence, sequence, range, entries) > 0) {
                mark.set(new EntryMark(sequence, EntryMark.readTimestampNanos(entries, 0)));
            }
        };
        worker.submit(readEntry, failure -> onResult.accept(mark.get()));
    }

    private Consumer<@Nullable EntryMark> applyTimeout(long timeoutNanos, Consumer<@Nullable EntryMark> onResult) {
        AtomicBoolean completed = new AtomicBoolean();
        Consumer<@Nullable EntryMark> complete = mark -> {
            if (!completed.getAndSet(true)) {
                onResult.accept(mark);
            }
        };
        environment.schedule(timeoutNanos, () -> complete.accept(null));
        return complete;
    }
}
