package io.beacon.journal.archive;

import io.beacon.cluster.Member;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.archive.ArchiveContent.PairEntries;
import io.beacon.journal.client.ReaderChannel;
import io.beacon.journal.recovery.EntryLookup;
import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.EpochHistory;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.JournalCommitNoticeEncoder;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies archive files in turn, and those that a read found damaged, and writes damaged ones and those of a gap from the
 * peers' entries. An archive holds only committed entries, so the replica keeps voting meanwhile; it fails reads, and
 * never denies them. One file is handled at a time. After a failure it goes to the end of the queue.
 */
public final class ArchiveRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Periodic verification finds the files that did not fit. */
    private static final int MAX_SUSPECT_COUNT = 1024;

    private final Environment environment;
    private final JournalFiles files;
    private final JournalSettings settings;
    private final JournalStorage storage;
    private final Supplier<List<Member>> group;
    private final ReplicaLinks peers;
    private final LongConsumer onReplaced;
    private final BackgroundJobs jobs;
    private final ArchiveOffloader offloader;
    private final UnlistedFileCheck unlistedFiles;
    private final UnnamedFileCheck unnamedFiles;
    private final Set<Long> suspectIds = new LinkedHashSet<>();

    /** The suspects that failed verification, with the cause. */
    private final TreeMap<Long, String> damageBySegmentId = new TreeMap<>();

    private final MessageBuffer message = new MessageBuffer();

    /** The entries of the file that is being copied. */
    private final RecordQueue entries;

    private @Nullable ReaderChannel readers;
    private @Nullable Download download;

    private boolean busy;

    /** Stays set once the final list is started. */
    private boolean listing;

    /** onReplaced receives the segmentId of each rewritten file. */
    public ArchiveRepair(
            Environment environment,
            JournalFiles files,
            JournalSettings settings,
            JournalStorage storage,
            Supplier<List<Member>> group,
            ReplicaLinks peers,
            EntryLookup lookup,
            LongConsumer onReplaced) {
        this.environment = environment;
        this.files = files;
        this.settings = settings;
        this.storage = storage;
        this.group = group;
        this.peers = peers;
        this.onReplaced = onReplaced;
        entries = new RecordQueue(storage.getState().getPool(), 0);
        jobs = new BackgroundJobs(environment, "journal-repair", settings, () -> false);
        ArchiveScrubber scrubber = new ArchiveScrubber(files, storage, jobs, this::reportDamage, this::isUnverified);
        ArchiveComparison comparison = new ArchiveComparison(storage.getState(), lookup);
        unlistedFiles = new UnlistedFileCheck(files, jobs, comparison);
        offloader = new ArchiveOffloader(environment, files, jobs, unlistedFiles, scrubber::listAllDirectories);
        unnamedFiles = new UnnamedFileCheck(
                environment,
                files,
                storage,
                jobs,
                comparison,
                offloader::isUnavailable,
                onReplaced.andThen(this::reportDamage));
        scrubber.listNextDirectory();
        environment.scheduleRepeating(
                TimeUnit.MILLISECONDS.toNanos(settings.scrubIntervalMillis()), scrubber::onInterval);
    }

    /** Returns null if the archive is complete, as far as is known. */
    public @Nullable String getDegradedReason() {
        if (offloader.isStalled()) {
            return "an operation on " + JournalFiles.ARCHIVE_DIRECTORY + " or " + JournalFiles.OFFLOAD_DIRECTORY
                    + " does not return";
        }
        if (offloader.isUnavailable(1)) {
            return offloader.getUnavailableReason();
        }
        if (!damageBySegmentId.isEmpty()) {
            return "a damaged file is not yet rewritten from the peers: "
                    + damageBySegmentId.firstEntry().getValue();
        }
        long missingFileCount = storage.getArchiveRange().countMissingFiles();
        return missingFileCount == 0
                ? null
                : "copying old entries from the peers: missingFileCount=" + missingFileCount;
    }

    public @Nullable String getOffloadFailure() {
        return offloader.getFailureMessage();
    }

    /** Lists the archive files that name no cluster, once. From then on the replica accepts no other such file or segment. */
    public void requireNamedFiles() {
        if (!listing && !files.clusterId().equals(ClusterIdentity.NONE)) {
            listing = true;
            storage.requireNamedSegments();
            jobs.startJob(
                    ArchiveOrigin.createListingJob(
                            files, storage.getArchiveRange().newestId()),
                    () -> false,
                    () -> {});
        }
    }

    /** Call periodically while the replica votes. A learner's peers may have discarded its history. */
    public void compareUnnamedFiles() {
        unnamedFiles.checkNextFile();
    }

    public void reportDamage(long segmentId) {
        if (suspectIds.size() < MAX_SUSPECT_COUNT) {
            suspectIds.add(segmentId);
        }
        checkNextFile();
    }

    public void onTimer() {
        if (download != null) {
            download.onTimer();
        }
        checkNextFile();
    }

    private boolean isUnverified(long segmentId) {
        return offloader.isUnavailable(segmentId)
                || suspectIds.size() >= MAX_SUSPECT_COUNT
                || (suspectIds.contains(segmentId) && !damageBySegmentId.containsKey(segmentId));
    }

    /** A move precedes a repair, so that a replica that copies the whole history needs no larger disk. */
    private void offloadDueFile() {
        long segmentId = offloader.findDueFile(storage.getArchiveRange());
        if (!busy && segmentId > 0 && !suspectIds.contains(segmentId)) {
            busy = true;
            offloader.moveFile(segmentId, moved -> {
                busy = false;
                if (!moved) {
                    suspectIds.add(segmentId);
                }
                checkNextFile();
            });
        }
    }

    private void checkNextFile() {
        offloadDueFile();
        if (offloader.isUnavailable(1)) {
            suspectIds.removeIf(offloader::isUnavailable);
            damageBySegmentId.keySet().removeIf(offloader::isUnavailable);
        }
        ArchiveRange range = storage.getArchiveRange();
        range.gaps().forEach(gap -> suspectIds.add(gap.firstId()));
        if (busy || suspectIds.isEmpty()) {
            return;
        }
        busy = true;
        long suspectId = suspectIds.iterator().next();
        boolean missing = range.skipGap(suspectId) != suspectId;
        AtomicReference<@Nullable String> damage = new AtomicReference<>();
        AtomicReference<@Nullable RepairPlan> plan = new AtomicReference<>();
        AtomicLong foreignId = new AtomicLong();
        BackgroundJobs.Job job = stepBytes -> {
            damage.set(missing ? null : findDamage(suspectId));
            RepairPlan created =
                    missing || damage.get() != null ? RepairPlan.createPlan(files, suspectId, range) : null;
            if (created != null && OffloadedChecksums.isForeignFile(files, created.segmentId())) {
                foreignId.set(created.segmentId());
            }
            plan.set(created);
            return true;
        };
        runJob(suspectId, job, () -> {
            if (foreignId.get() > 0) {
                onForeignFile(suspectId, foreignId.get());
            } else {
                onFileChecked(suspectId, missing, damage.get(), plan.get());
            }
        });
    }

    /** The file of another history is kept, because an operator may still return to that history. */
    private void onForeignFile(long suspectId, long foreignId) {
        recordDamage(suspectId, OffloadedChecksums.describeForeignFile(files, foreignId));
        unlistedFiles.acceptRewrittenFile(foreignId);
        postponeFile(suspectId);
    }

    private @Nullable String findDamage(long segmentId) throws IOException {
        try {
            new ArchiveReader(files).verifyFile(segmentId);
            return null;
        } catch (DamageException e) {
            return e.getMessage();
        }
    }

    private void onFileChecked(long suspectId, boolean missing, @Nullable String damage, @Nullable RepairPlan plan) {
        if (damage != null) {
            recordDamage(suspectId, damage);
        }
        if (plan != null) {
            download = new Download(suspectId, plan);
            download.readNextRange();
        } else if (missing || damage != null) {
            // A rewritten file has no state, so it needs an intact successor.
            storage.requestSegmentClose();
            postponeFile(suspectId);
        } else {
            completeFile(suspectId);
        }
    }

    private void recordDamage(long segmentId, String damage) {
        if (damageBySegmentId.put(segmentId, damage) == null) {
            LOG.error("rewriting a damaged file from the peers: {}", damage);
        }
    }

    private void runJob(long suspectId, BackgroundJobs.Job job, Runnable onComplete) {
        jobs.attemptJob(job, () -> false, onComplete, failure -> {
            recordDamage(suspectId, files.locateArchive(suspectId) + ": " + failure);
            postponeFile(suspectId);
        });
    }

    private void postponeFile(long suspectId) {
        entries.reset(0);
        suspectIds.remove(suspectId);
        suspectIds.add(suspectId);
        environment.schedule(RETRY_DELAY_NANOS, () -> busy = false);
    }

    private void completeFile(long segmentId) {
        entries.reset(0);
        suspectIds.remove(segmentId);
        if (damageBySegmentId.remove(segmentId) != null) {
            LOG.info("{} is intact again", files.locateArchive(segmentId));
        }
        busy = false;
        checkNextFile();
    }

    /** A peer serves only entries that it knows to be committed, and this replica may be the only one that knows. */
    private void announceCommit(IndexRow range) {
        EpochHistory history = storage.getState().getLog(range.pairId()).getEpochHistory();
        long sequence = Math.max(range.lastSequence(), history.getFirstSequence());
        message.beginMessage(new JournalCommitNoticeEncoder())
                .pairId(range.pairId())
                .sequence(sequence)
                .epoch(history.getEpoch(sequence));
        peers.broadcastMessage(message);
    }

    private ReaderChannel getReaders() {
        if (readers == null) {
            readers = new ReaderChannel(environment, group, settings.readEntryCount());
        }
        return readers;
    }

    /** Reads the ranges of a plan one after another, then writes the file. */
    private final class Download implements LogReader.Listener {
        private final long suspectId;
        private final RepairPlan plan;
        private final List<PairEntries> pairs = new ArrayList<>();
        private @Nullable LogReader reader;
        private long progressNanos = environment.getMonotonicNanos();

        Download(long suspectId, RepairPlan plan) {
            this.suspectId = suspectId;
            this.plan = plan;
        }

        @Override
        public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
            progressNanos = environment.getMonotonicNanos();
            IndexRow range = plan.ranges().get(pairs.size());
            long remainingCount = range.lastSequence() + 1 - firstSequence;
            entries.appendRecords(buffer, offset, (int) Math.min(entryCount, remainingCount));
            if (entryCount >= remainingCount) {
                Objects.requireNonNull(reader).close();
                pairs.add(PairEntries.referenceEntries(
                        range, entries, entries.getNextSequence() - range.getEntryCount()));
                readNextRange();
            }
        }

        void onTimer() {
            announceCommit(plan.ranges().get(pairs.size()));
            if (environment.getMonotonicNanos() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
                Objects.requireNonNull(reader).close();
                download = null;
                postponeFile(suspectId);
            }
        }

        void readNextRange() {
            if (pairs.size() < plan.ranges().size()) {
                IndexRow range = plan.ranges().get(pairs.size());
                reader = getReaders().openReader(range.pairId(), range.firstSequence(), this);
                return;
            }
            download = null;
            IndexBuilder indexBuilder = new IndexBuilder();
            indexBuilder.setPreviousPages(plan.previousPages());
            ArchiveContent content = new ArchiveContent(plan.segmentId(), pairs, ByteBuffer.allocate(0), indexBuilder);
            runJob(suspectId, new ArchiveWriter(files, settings, content), () -> {
                storage.addCopiedArchive(plan.segmentId());
                onReplaced.accept(plan.segmentId());
                // If the next file was unreadable only for a while, it may no longer continue this one.
                suspectIds.add(plan.segmentId() + 1);
                completeFile(plan.segmentId());
            });
        }
    }
}
