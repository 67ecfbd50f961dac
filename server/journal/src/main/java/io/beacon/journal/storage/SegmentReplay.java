package io.beacon.journal.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Applies the segments after an archive file to its state, in ascending order, up to the first gap. */
final class SegmentReplay {
    /** A segment that was neither applied nor damaged is prepared and unused. A damaged one may be applied in part. */
    record Result(boolean applied, @Nullable String damage) {}

    private final JournalFiles files;
    private final ReplicaState state;
    private final boolean readErrorIsDamage;
    private long previousId;
    private long unusedId;
    private boolean previousClosed = true;

    /** Unless readErrorIsDamage is set, a read error is thrown. */
    SegmentReplay(JournalFiles files, ReplicaState state, long archiveId, boolean readErrorIsDamage) {
        this.readErrorIsDamage = readErrorIsDamage;
        this.files = files;
        this.state = state;
        previousId = archiveId;
    }

    Result replaySegment(long segmentId) throws IOException {
        SegmentFormat.Scan scan = SegmentFormat.scanSegment(files, segmentId);
        if (scan.unreadable() && !readErrorIsDamage) {
            throw new IOException(scan.damage());
        }
        if (scan.batches().isEmpty() && scan.damage() == null) {
            long expectedId = Math.max(previousId, unusedId) + 1;
            unusedId = segmentId;
            return segmentId == expectedId ? new Result(false, null) : createGapResult(segmentId);
        }
        if (!previousClosed || segmentId != previousId + 1) {
            return createGapResult(segmentId);
        }
        scan.batches().forEach(batch -> StateRecords.applyRecords(batch, state));
        previousId = segmentId;
        previousClosed = scan.closed();
        return new Result(true, scan.damage());
    }

    private static Result createGapResult(long segmentId) {
        return new Result(
                false, JournalFiles.getSegmentPath(segmentId) + ": the preceding segment is missing or incomplete");
    }
}
