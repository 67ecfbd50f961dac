package io.beacon.journal;

import io.beacon.cluster.Member;
import io.beacon.journal.ArchiveContent.PairEntries;
import io.beacon.journal.JournalFiles.DamageException;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.JournalCommitNoticeEncoder;
import io.beacon.runtime.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies archive files in turn, and those that a read found damaged, and rewrites a damaged one from the peers. An
 * archive holds only committed entries, so the replica keeps voting meanwhile; it fails reads, and never denies them.
 */
final class ArchiveRepair {
    private record Range(int pairId, long firstSequence, long lastSequence) {}

    /** The file segmentId must be rewritten with these ranges. */
    private record Plan(long segmentId, List<Range> ranges) {}

    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);

    private final Environment environment;
    private final JournalFiles files;
    private final JournalSettings settings;
    private final JournalStorage storage;
    private final List<Member> group;
    private final ReplicaLinks peers;
    private final LongConsumer onReplaced;
    private final BackgroundJobs jobs;
    private final TreeSet<Long> suspectIds = new TreeSet<>();
    private final MessageBuffer message = new MessageBuffer();
    private @Nullable ReaderChannel readers;
    private @Nullable Range awaitedRange;
    private long scrubbedId;
    private long damagedId;
    private boolean busy;

    /** onReplaced receives the segmentId of each rewritten file. */
    ArchiveRepair(
            Environment environment,
            JournalFiles files,
            JournalSettings settings,
            JournalStorage storage,
            List<Member> group,
            ReplicaLinks peers,
            LongConsumer onReplaced) {
        this.environment = environment;
        this.files = files;
        this.settings = settings;
        this.storage = storage;
        this.group = group;
        this.peers = peers;
        this.onReplaced = onReplaced;
        jobs = new BackgroundJobs(environment, "journal-repair", settings, () -> false);
        environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(settings.scrubIntervalMillis()), () -> {
            if (suspectIds.isEmpty() && storage.getNewestArchiveId() > 0) {
                scrubbedId = scrubbedId > 1 ? scrubbedId - 1 : storage.getNewestArchiveId();
                suspectIds.add(scrubbedId);
            }
        });
    }

    @Nullable
    String getDegradedReason() {
        return damagedId == 0
                ? jobs.getFailureMessage()
                : JournalFiles.getArchivePath(damagedId) + " is damaged, and not yet rewritten from the peers";
    }

    void reportDamage(long segmentId) {
        suspectIds.add(segmentId);
    }

    void onTimer() {
        if (awaitedRange != null) {
            announceCommit(awaitedRange);
        }
        if (busy || suspectIds.isEmpty()) {
            return;
        }
        busy = true;
        long segmentId = suspectIds.first();
        long newestId = storage.getNewestArchiveId();
        AtomicReference<@Nullable Plan> result = new AtomicReference<>();
        BackgroundJobs.Job job = stepBytes -> {
            result.set(planRepair(new ArchiveReader(files), segmentId, newestId));
            return true;
        };
        jobs.startJob(job, () -> true, () -> {
            Plan plan = result.get();
            damagedId = plan == null ? 0 : segmentId;
            if (plan == null) {
                suspectIds.remove(segmentId);
                busy = false;
            } else if (plan.segmentId() > newestId) {
                // A rewritten file has no state records, so it needs an intact successor.
                storage.requestSegmentClose();
                busy = false;
            } else {
                LOG.error("rewriting a damaged file from the peers: {}", JournalFiles.getArchivePath(plan.segmentId()));
                new Rewrite(plan).readNextRange();
            }
        });
    }

    /** Returns null if the file is intact, and a segmentId above newestId if no later file is readable. */
    private static @Nullable Plan planRepair(ArchiveReader reader, long suspectId, long newestId) throws IOException {
        try {
            reader.verifyFile(suspectId);
            return null;
        } catch (DamageException e) {
            LOG.debug("verification failed: {}", e.getMessage());
        }
        // Only the readable indexes around a run of damaged files tell which entries the run held.
        long segmentId = suspectId;
        while (segmentId > 1 && findIndex(reader, segmentId - 1) == null) {
            segmentId--;
        }
        ArchiveIndex previous = segmentId > 1 ? reader.readIndex(segmentId - 1) : null;
        for (long nextId = segmentId + 1; nextId <= newestId; nextId++) {
            ArchiveIndex next = findIndex(reader, nextId);
            if (next != null) {
                List<Range> ranges = new ArrayList<>();
                for (int pairId : next.pairs().keySet()) {
                    long previousLast =
                            previous == null ? 0 : previous.getPair(pairId).lastSequence();
                    long missingCount = next.getPair(pairId).firstSequence() - 1 - previousLast;
                    ranges.add(new Range(pairId, previousLast + 1, previousLast + missingCount / (nextId - segmentId)));
                }
                return new Plan(segmentId, ranges);
            }
        }
        return new Plan(newestId + 1, List.of());
    }

    private static @Nullable ArchiveIndex findIndex(ArchiveReader reader, long segmentId) throws IOException {
        try {
            return reader.readIndex(segmentId);
        } catch (DamageException e) {
            return null;
        }
    }

    /** A peer serves only entries that it knows to be committed, and this replica may be the only one that knows. */
    private void announceCommit(Range range) {
        EpochHistory history = storage.getState().getLog(range.pairId()).getEpochHistory();
        message.beginMessage(new JournalCommitNoticeEncoder())
                .pairId(range.pairId())
                .sequence(range.lastSequence())
                .epoch(history.getEpoch(range.lastSequence()));
        peers.broadcastMessage(message);
    }

    private ReaderChannel getReaders() {
        if (readers == null) {
            readers = new ReaderChannel(environment, group, settings.readEntryCount());
        }
        return readers;
    }

    /** Reads the ranges of a plan one after another, then writes the file. */
    private final class Rewrite implements LogReader.Listener {
        private final RecordQueue.ChunkPool pool =
                new RecordQueue.ChunkPool(Records.ENTRY_LENGTH, settings.memoryChunkShift());
        private final long segmentId;
        private final ArrayDeque<Range> ranges;
        private final List<PairEntries> pairs = new ArrayList<>();
        private RecordQueue entries = new RecordQueue(pool, 1);
        private @Nullable LogReader reader;

        Rewrite(Plan plan) {
            segmentId = plan.segmentId();
            ranges = new ArrayDeque<>(plan.ranges());
        }

        @Override
        public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
            entries.appendRecords(buffer, offset, entryCount);
            if (entries.getNextSequence() > ranges.element().lastSequence()) {
                Objects.requireNonNull(reader).close();
                completeRange();
                readNextRange();
            }
        }

        void readNextRange() {
            while (!ranges.isEmpty()) {
                Range range = ranges.element();
                entries = new RecordQueue(pool, range.firstSequence());
                if (range.firstSequence() <= range.lastSequence()) {
                    awaitedRange = range;
                    reader = getReaders().openReader(range.pairId(), range.firstSequence(), this);
                    return;
                }
                completeRange();
            }
            ArchiveContent content = new ArchiveContent(segmentId, pairs, ByteBuffer.allocate(0));
            jobs.startJob(new ArchiveWriter(files, settings, content), () -> false, () -> {
                LOG.info("rewrote {}", JournalFiles.getArchivePath(segmentId));
                onReplaced.accept(segmentId);
                busy = false;
            });
        }

        private void completeRange() {
            awaitedRange = null;
            Range range = ranges.remove();
            pairs.add(
                    PairEntries.referenceEntries(range.pairId(), entries, range.firstSequence(), range.lastSequence()));
        }
    }
}
