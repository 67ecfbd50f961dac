package io.beacon.journal.storage;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.security.ClusterIdentity;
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
        files.offloadedId().set(Marker.OFFLOADED_ID.readValue(files));
        List<Long> segmentIds = files.listSegmentIds();
        long newestArchiveId = files.findNewestArchiveId(segmentIds.isEmpty() ? 0 : segmentIds.get(0));
        checkArchives(files.readArchiveRange(newestArchiveId));
        if (stateArchiveId > 0) {
            reader.restoreState(stateArchiveId, state);
        }
        checkSegments(segmentIds);
        if (segmentIds.isEmpty()) {
            problems.add(JournalFiles.WAL_DIRECTORY + ": no segments");
        }
        if (files.isMarkedIncomplete()) {
            problems.add("the replica has not caught up since it found its disk empty or damaged");
        }
        List<PairSummary> pairs = new ArrayList<>();
        for (PairLog log : state.listLogs(Integer.MIN_VALUE, Integer.MAX_VALUE)) {
            pairs.add(new PairSummary(
                    log.getPairId(),
                    log.getLastSequence(),
                    log.getCommittedSequence(),
                    log.getLastEpoch(),
                    log.getPromise().epoch()));
        }
        return new Report(newestArchiveId, segmentIds.size(), pairs, problems);
    }

    private void checkArchives(ArchiveRange range) throws IOException {
        Map<String, String> firstPathsByClusterId = new TreeMap<>();
        for (long segmentId = range.skipGap(1);
                segmentId <= range.newestId();
                segmentId = range.skipGap(segmentId + 1)) {
            try {
                reader.verifyFile(segmentId);
                firstPathsByClusterId.putIfAbsent(reader.readClusterId(segmentId), files.locateArchive(segmentId));
                stateArchiveId = reader.hasState(segmentId) ? segmentId : stateArchiveId;
            } catch (DamageException e) {
                problems.add(String.valueOf(e.getMessage()));
            }
        }
        firstPathsByClusterId.remove(ClusterIdentity.NONE);
        if (firstPathsByClusterId.size() > 1) {
            problems.add("the archive has files of several clusters: firstPathsByClusterId=" + firstPathsByClusterId);
        }
        if (!range.gaps().isEmpty()) {
            problems.add(
                    "old entries are not yet copied from the peers: missingFileCount=" + range.countMissingFiles());
        }
    }

    private void checkSegments(List<Long> segmentIds) throws IOException {
        SegmentReplay replay = new SegmentReplay(files, state, stateArchiveId, true);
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
