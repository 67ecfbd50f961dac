package io.beacon.cluster;

import io.beacon.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The catalog versions that the partitions have announced to one thread. Any thread may read them. */
public final class CatalogAnnouncements {
    private record Announcement(Address address, long version, long firstVersion) {}

    private final Map<Integer, Announcement> announcementsByPartitionId = new ConcurrentSkipListMap<>();
    private volatile int maxPairCount;
    private volatile long maxFirstVersion;

    public void recordAnnouncement(int partitionId, Address address, long version, int pairCount) {
        Announcement previous = announcementsByPartitionId.get(partitionId);
        long firstVersion = previous == null ? version : previous.firstVersion();
        announcementsByPartitionId.put(partitionId, new Announcement(address, version, firstVersion));
        if (firstVersion > maxFirstVersion) {
            maxFirstVersion = firstVersion;
        }
        if (pairCount > maxPairCount) {
            maxPairCount = pairCount;
        }
    }

    /** The partition's pairs still exist, but it cannot provide its catalog now. */
    public void removePartition(int partitionId) {
        announcementsByPartitionId.remove(partitionId);
        maxFirstVersion = announcementsByPartitionId.values().stream()
                .mapToLong(Announcement::firstVersion)
                .max()
                .orElse(0);
    }

    /**
     * Returns whether a partition had a higher version than catalog when its connection opened. A restore may lie between the two,
     * after which a pairId of catalog can belong to another pair.
     */
    public boolean predatesConnection(Catalog catalog) {
        return catalog.version() < maxFirstVersion;
    }

    /** Returns false if a partition may know a pair that catalog lacks. No version removes a pair. */
    public boolean hasEveryPair(Catalog catalog) {
        return catalog.pairs().size() >= maxPairCount && !predatesConnection(catalog);
    }

    /** Returns the connected partitions that have a catalog with a higher version. */
    public List<Address> listNewerHolders(long version) {
        return announcementsByPartitionId.values().stream()
                .filter(announcement -> announcement.version() > version)
                .map(Announcement::address)
                .toList();
    }
}
