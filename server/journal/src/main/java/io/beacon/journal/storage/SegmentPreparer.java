package io.beacon.journal.storage;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.journal.JournalSettings;
import io.beacon.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prepares successive segments in the background, reusing the files of archived ones. */
final class SegmentPreparer {

    private static final int MAX_REUSABLE_FILE_COUNT = 2;
    /**
     * The page cache holds a file in units as large as the writes that created them, and syncs whole units. Small
     * writes keep the later syncs small.
     */
    private static final int ZERO_WRITE_BYTES = 4096;

    private final Environment environment;
    private final JournalFiles files;
    private final JournalSettings settings;
    private final BackgroundJobs jobs;
    private final ByteBuffer zeros = ByteBuffer.allocate(ZERO_WRITE_BYTES);
    private final ArrayDeque<String> reusablePaths = new ArrayDeque<>();
    private long nextSegmentId;
    private int nextSizeBytes;

    SegmentPreparer(
            Environment environment,
            JournalFiles files,
            JournalSettings settings,
            long firstSegmentId,
            BooleanSupplier needsLargeSteps) {
        this.environment = environment;
        this.files = files;
        this.settings = settings;
        jobs = new BackgroundJobs(environment, "journal-prepare", settings, needsLargeSteps);
        nextSegmentId = firstSegmentId;
        // Unequal sizes make the replicas of a group close and archive their segments at different times.
        int scale = JOURNAL_GROUP_SIZE + files.memberIndex() % JOURNAL_GROUP_SIZE;
        nextSizeBytes = (int)
                Math.min(settings.segmentBytes(), (long) settings.initialSegmentBytes() * scale / JOURNAL_GROUP_SIZE);
    }

    @Nullable
    String getFailureMessage() {
        return jobs.getFailureMessage();
    }

    void setNextSegmentId(long segmentId) {
        nextSegmentId = segmentId;
    }

    /** Prepares the next segment. One call at a time is outstanding. */
    void prepareSegment(BooleanSupplier isOverdue, Consumer<Segment> onPrepared) {
        String sourcePath = reusablePaths.isEmpty() ? Segment.NEW_FILE_PATH : reusablePaths.remove();
        long salt = SegmentSalts.createSalt(
                files.clusterId(), environment.getRandom().nextLong());
        Segment segment = new Segment(files, nextSegmentId++, salt, nextSizeBytes, sourcePath);
        nextSizeBytes = Math.min(settings.segmentBytes(), 2 * nextSizeBytes);
        jobs.startJob(stepBytes -> segment.prepareStep(zeros, stepBytes), isOverdue, () -> onPrepared.accept(segment));
    }

    /** Reuses or deletes the file of a segment that is durable in the archive. */
    void releaseSegment(long segmentId) {
        String path = JournalFiles.getSegmentPath(segmentId);
        if (reusablePaths.size() < MAX_REUSABLE_FILE_COUNT) {
            reusablePaths.add(path);
        } else {
            deleteFile(path);
        }
    }

    private void deleteFile(String path) {
        BackgroundJobs.Job job = stepBytes -> {
            files.disk().deleteFile(path);
            return true;
        };
        jobs.startJob(job, () -> true, () -> {});
    }
}
