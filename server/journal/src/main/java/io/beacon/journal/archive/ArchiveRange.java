package io.beacon.journal.archive;

import java.util.ArrayList;
import java.util.List;

/**
 * The identifiers of a replica's archive files: 1 to newestId, except for the gaps. Immutable, so workers may use it.
 *
 * @param gaps in ascending order
 */
public record ArchiveRange(long newestId, List<Gap> gaps) {
    /** The files from firstId to endId - 1 are reserved for history that is still to be copied from the peers. */
    public record Gap(long firstId, long endId) {}

    /** Returns segmentId, or the end of the gap that contains it. */
    public long skipGap(long segmentId) {
        for (Gap gap : gaps) {
            if (segmentId >= gap.firstId() && segmentId < gap.endId()) {
                return gap.endId();
            }
        }
        return segmentId;
    }

    /** Returns the newest file below endId, or a value below 1. */
    public long findFileBefore(long endId) {
        long segmentId = Math.min(endId - 1, newestId);
        return gaps.stream()
                .filter(gap -> segmentId >= gap.firstId() && segmentId < gap.endId())
                .mapToLong(gap -> gap.firstId() - 1)
                .findAny()
                .orElse(segmentId);
    }

    public long countMissingFiles() {
        return gaps.stream().mapToLong(gap -> gap.endId() - gap.firstId()).sum();
    }

    /** Adds a file that was written. One that does not follow newestId opens a gap. */
    public ArchiveRange withFile(long segmentId) {
        List<Gap> remaining = new ArrayList<>();
        for (Gap gap : gaps) {
            if (gap.firstId() != segmentId) {
                remaining.add(gap);
            } else if (segmentId + 1 < gap.endId()) {
                remaining.add(new Gap(segmentId + 1, gap.endId()));
            }
        }
        if (segmentId > newestId + 1) {
            remaining.add(new Gap(newestId + 1, segmentId));
        }
        return new ArchiveRange(Math.max(newestId, segmentId), remaining);
    }
}
