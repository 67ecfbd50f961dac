package io.beacon.journal.archive;

import io.beacon.journal.storage.JournalFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ranges with which one archive file is written from the peers' entries.
 *
 * @param previousPages the index of the preceding file
 */
public record RepairPlan(long segmentId, List<IndexRow> ranges, List<IndexPage> previousPages) {
    /** A log's range takes as much memory as this many entries. */
    private static final int LOG_WEIGHT = 8;

    /** Returns the share of a file, in entries, that one log's entries take. */
    public static long computeWeight(long entryCount) {
        return entryCount <= 0 ? 0 : entryCount + LOG_WEIGHT;
    }

    /**
     * Plans the first file of the run of damaged or missing files that contains damagedId. Only the readable indexes
     * around the run tell which entries it held. Returns null if no later file is readable. Runs on a worker.
     */
    static @Nullable RepairPlan createPlan(JournalFiles files, long damagedId, ArchiveRange range) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        long previousId = damagedId - 1;
        while (previousId > 0 && (range.skipGap(previousId) != previousId || !reader.isIndexReadable(previousId))) {
            previousId--;
        }
        long nextId = range.skipGap(previousId + 2);
        while (nextId <= range.newestId() && !reader.isIndexReadable(nextId)) {
            nextId = range.skipGap(nextId + 1);
        }
        return nextId > range.newestId() ? null : divideEntries(reader, previousId, nextId);
    }

    /** Gives the first file between the two an equal share of their entries, from as few logs as possible. */
    private static RepairPlan divideEntries(ArchiveReader reader, long previousId, long nextId) throws IOException {
        long[] weight = {0};
        reader.visitRows(nextId, next -> weight[0] += computeWeight(countMissingEntries(reader, previousId, next)));
        long fileCount = nextId - previousId - 1;
        weight[0] = (weight[0] + fileCount - 1) / fileCount;
        List<IndexRow> ranges = new ArrayList<>();
        reader.visitRows(nextId, next -> {
            long missingCount = weight[0] <= 0 ? 0 : countMissingEntries(reader, previousId, next);
            if (missingCount > 0) {
                long firstSequence = next.firstSequence() - missingCount;
                long count = Math.min(missingCount, weight[0]);
                weight[0] -= computeWeight(count);
                ranges.add(IndexRow.createWithoutState(
                        next.pairId(), firstSequence, firstSequence + count - 1, List.of()));
            }
        });
        return new RepairPlan(previousId + 1, ranges, previousId == 0 ? List.of() : reader.readPages(previousId));
    }

    private static long countMissingEntries(ArchiveReader reader, long previousId, IndexRow next) throws IOException {
        return next.firstSequence()
                - 1
                - (previousId == 0
                        ? 0
                        : reader.readRow(previousId, next.pairId()).lastSequence());
    }
}
