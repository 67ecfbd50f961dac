package io.beacon.feed;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The empty files that say which stored blocks are discarded, and which this cluster wrote (docs/formats/feed.md). Their
 * values are in their names, so a damaged file cannot change them. Blocking, except for the queries.
 */
final class StoreMarkers {
    private static final Pattern DISCARD_NAME = Pattern.compile("(\\d{12})-(\\d{1,10})-(\\d{1,9})\\.discarded");
    private static final Pattern CLUSTER_NAME = Pattern.compile("(\\d{12})-(\\w+)\\.cluster-id");

    private record Discard(long segmentNumber, long position) {}

    private final Int2ObjectHashMap<List<Discard>> discardsByPairId = new Int2ObjectHashMap<>();
    private long firstOwnSegmentNumber = Long.MAX_VALUE;
    private long nextSegmentNumber = 1;

    /** Reads the markers, and marks later segments as those of the cluster with clusterId. It adopts unmarked segments. */
    void openMarkers(Disk disk, List<Long> segmentNumbers, String clusterId) throws IOException {
        long firstSegmentNumber = segmentNumbers.isEmpty() ? Long.MAX_VALUE : segmentNumbers.get(0);
        nextSegmentNumber = segmentNumbers.isEmpty() ? 1 : segmentNumbers.get(segmentNumbers.size() - 1) + 1;
        Matcher newestCluster = null;
        for (String name : disk.listFiles(SegmentFiles.DIRECTORY)) {
            Matcher discard = DISCARD_NAME.matcher(name);
            Matcher cluster = CLUSTER_NAME.matcher(name);
            if (discard.matches() && Long.parseLong(discard.group(1)) < firstSegmentNumber) {
                disk.deleteFile(SegmentFiles.DIRECTORY + "/" + name);
            } else if (discard.matches()) {
                addDiscard(discard);
            } else if (cluster.matches()) {
                newestCluster = cluster;
                nextSegmentNumber = Math.max(nextSegmentNumber, Long.parseLong(cluster.group(1)) + 1);
            }
        }
        if (clusterId.equals(ClusterIdentity.NONE)) {
            firstOwnSegmentNumber = 0;
        } else if (newestCluster != null && newestCluster.group(2).equals(clusterId)) {
            firstOwnSegmentNumber = Long.parseLong(newestCluster.group(1));
        } else {
            firstOwnSegmentNumber = newestCluster == null ? 0 : nextSegmentNumber;
            createMarker(disk, String.format(Locale.ROOT, "%012d-%s.cluster-id", firstOwnSegmentNumber, clusterId));
        }
    }

    /** Durably discards the pair's blocks before position in segmentNumber, and those in earlier segments. */
    static void writeDiscard(Disk disk, int pairId, long segmentNumber, int position) throws IOException {
        createMarker(disk, String.format(Locale.ROOT, "%012d-%d-%d.discarded", segmentNumber, position, pairId));
    }

    /** Returns a number above those of all segments and markers. */
    long getNextSegmentNumber() {
        return nextSegmentNumber;
    }

    /** Returns whether an earlier process has discarded the block. */
    boolean isDiscarded(BlockLocation location) {
        for (Discard discard : discardsByPairId.getOrDefault(location.pairId(), List.of())) {
            if (location.segmentNumber() < discard.segmentNumber()
                    || (location.segmentNumber() == discard.segmentNumber()
                            && location.position() < discard.position())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a feed of another cluster wrote the block. */
    boolean isForeign(BlockLocation location) {
        return location.segmentNumber() < firstOwnSegmentNumber;
    }

    private void addDiscard(Matcher name) {
        Discard discard = new Discard(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
        discardsByPairId
                .computeIfAbsent(Integer.parseInt(name.group(3)), pairId -> new ArrayList<>())
                .add(discard);
        nextSegmentNumber = Math.max(nextSegmentNumber, discard.segmentNumber() + 1);
    }

    private static void createMarker(Disk disk, String name) throws IOException {
        try (DiskFile file = disk.openFile(SegmentFiles.DIRECTORY + "/" + name)) {
            file.sync();
        }
        disk.syncDirectory(SegmentFiles.DIRECTORY);
    }
}
