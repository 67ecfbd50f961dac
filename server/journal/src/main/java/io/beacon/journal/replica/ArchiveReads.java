package io.beacon.journal.replica;

import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.replica.ReadServer.Read;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.protocol.EntryCodec;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of archived entries on a worker, in order. One task takes several, because its completion waits for the
 * event loop's current sync. Used on the replica's thread.
 */
final class ArchiveReads {
    /** payload has compact entries, and is empty if the first one is in a gap or failure is set. */
    record Result(Read read, DirectBuffer payload, @Nullable IOException failure) {}

    private static final int MAX_QUEUED_READ_COUNT = 1 << 15;
    private static final int MAX_READS_PER_TASK = 64;
    private static final long MAX_CACHED_PAGE_BYTES = 64 << 20;

    private final JournalStorage storage;
    private final int entriesPerTask;
    private final Consumer<Result> onResult;
    private final Worker worker;
    /** The first ones are running on the worker. */
    private final ArrayDeque<Read> reads = new ArrayDeque<>();

    // Only the worker uses the next three fields.
    private final ArchiveReader reader;
    private final EntryCodec codec = new EntryCodec();
    private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer();

    ArchiveReads(
            Environment environment,
            JournalFiles files,
            JournalStorage storage,
            int entriesPerTask,
            Consumer<Result> onResult) {
        this.storage = storage;
        this.entriesPerTask = entriesPerTask;
        this.onResult = onResult;
        worker = environment.createWorker("journal-read");
        reader = new ArchiveReader(files, Math.min(MAX_CACHED_PAGE_BYTES, environment.getHeapLimitBytes() / 8));
    }

    /** Returns false if the queue is full. */
    boolean tryAddRead(Read read) {
        if (reads.size() >= MAX_QUEUED_READ_COUNT) {
            return false;
        }
        reads.add(read);
        if (reads.size() == 1) {
            startTask();
        }
        return true;
    }

    void onArchiveReplaced(long segmentId) {
        worker.submit(() -> reader.evictIndex(segmentId), failure -> {});
    }

    private void startTask() {
        List<Read> candidates = reads.stream().limit(MAX_READS_PER_TASK).toList();
        ArchiveRange range = storage.getArchiveRange();
        List<Result> results = new ArrayList<>();
        worker.submit(() -> runReads(candidates, range, results), failure -> {
            for (Result result : results) {
                onResult.accept(result);
                reads.remove();
            }
            if (!reads.isEmpty()) {
                startTask();
            }
        });
    }

    private void runReads(List<Read> candidates, ArchiveRange range, List<Result> results) {
        for (int totalCount = 0; results.size() < candidates.size() && totalCount < entriesPerTask; ) {
            Read read = candidates.get(results.size());
            try {
                long lastSequence = read.firstSequence() + read.maxEntryCount() - 1;
                int entryCount =
                        reader.readEntries(read.log().getPairId(), read.firstSequence(), lastSequence, range, entries);
                byte[] payload = new byte[codec.encodeEntries(entries, 0, entryCount)];
                codec.getPayload().getBytes(0, payload);
                results.add(new Result(read, new UnsafeBuffer(payload), null));
                totalCount += entryCount;
            } catch (IOException e) {
                results.add(new Result(read, new UnsafeBuffer(new byte[0]), e));
            }
        }
    }
}
