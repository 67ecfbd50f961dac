package io.beacon.journal;

import io.beacon.journal.JournalFiles.DamageException;
import io.beacon.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Verifies every checksum and the continuity of a stopped replica's files, without changing them. */
public final class JournalChecker {
    /** committedSequence is what the files record, which may be below what the group has committed. */
    public record PairSummary(
            int pairId, long lastSequence, long committedSequence, long lastEpoch, long promisedEpoch) {}

    /** pairs describes the state that the replica would load. The files are intact if problems is empty. */
    public record Report(long archiveFileCount, int segmentCount, List<PairSummary> pairs, List<String> problems) {}

    private final JournalFiles files;
    private final ArchiveReader reader;
    private final ReplicaState state =
            new ReplicaState(JournalSettings.createDefault().memoryChunkShift());
    private final List<String> problems = new ArrayList<>();
    private long stateArchiveId;

    private JournalChecker(JournalFiles files) {
        this.files = files;
        reader = new ArchiveReader(files);
    }

    /** disk is the data directory of the journal member memberIndex. */
    public static Report checkFiles(Disk disk, int memberIndex) throws IOException {
        return new JournalChecker(new JournalFiles(disk, memberIndex)).createReport();
    }

    private Report createReport() throws IOException {
        List<Long> segmentIds = files.listSegmentIds();
        long newestArchiveId = files.findNewestArchiveId(segmentIds.isEmpty() ? 0 : segmentIds.get(0));
        checkArchives(newestArchiveId);
        if (stateArchiveId > 0) {
            StateRecords.applyRecords(reader.readStateRecords(stateArchiveId), state);
        }
        checkSegments(segmentIds);
        if (segmentIds.isEmpty()) {
            problems.add(JournalFiles.WAL_DIRECTORY + ": no segments");
        }
        if (files.isMarkedIncomplete()) {
            problems.add("the replica has not caught up since it found its disk empty or damaged");
        }
        Map<Integer, PairSummary> pairs = new TreeMap<>();
        for (PairLog log : state.getLogs()) {
            pairs.put(
                    log.getPairId(),
                    new PairSummary(
                            log.getPairId(),
                            log.getLastSequence(),
                            log.getCommittedSequence(),
                            log.getLastEpoch(),
                            log.getPromise().epoch()));
        }
        return new Report(newestArchiveId, segmentIds.size(), List.copyOf(pairs.values()), problems);
    }

    private void checkArchives(long newestArchiveId) throws IOException {
        ArchiveIndex previous = null;
        for (long segmentId = 1; segmentId <= newestArchiveId; segmentId++) {
            try {
                ArchiveIndex index = reader.verifyFile(segmentId);
                if (previous != null || segmentId == 1) {
                    checkContinuity(previous == null ? Map.of() : previous.pairs(), index);
                }
                stateArchiveId = index.state().length() > 0 ? segmentId : stateArchiveId;
                previous = index;
            } catch (DamageException e) {
                problems.add(String.valueOf(e.getMessage()));
                previous = null;
            }
        }
    }

    private void checkContinuity(Map<Integer, ArchiveIndex.PairBlocks> previousPairs, ArchiveIndex index) {
        index.pairs().forEach((pairId, pair) -> {
            ArchiveIndex.PairBlocks previous = previousPairs.get(pairId);
            long expectedSequence = previous == null ? 1 : previous.lastSequence() + 1;
            if (pair.firstSequence() != expectedSequence) {
                problems.add(JournalFiles.getArchivePath(index.segmentId()) + ": pairId=" + pairId + ", firstSequence="
                        + pair.firstSequence() + ", expectedSequence=" + expectedSequence);
            }
        });
    }

    private void checkSegments(List<Long> segmentIds) throws IOException {
        SegmentReplay replay = new SegmentReplay(files, state, stateArchiveId);
        for (long segmentId : segmentIds) {
            if (segmentId > stateArchiveId) {
                String damage = replay.replaySegment(segmentId).damage();
                if (damage != null) {
                    problems.add(damage);
                }
            }
        }
    }
}
