package io.beacon.cluster;

import io.beacon.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The catalog versions that the partitions have announced to one thread. Any thread may read them. */
public final class CatalogAnnouncements {
    private record Announcement(Address address, long version) {}

    private final Map<Integer, Announcement> announcementsByPartitionId = new ConcurrentSkipListMap<>();
    private volatile int maxPairCount;

    void recordAnnouncement(int partitionId, Address address, long version, int pairCount) {
        announcementsByPartitionId.put(partitionId, new Announcement(address, version));
        if (pairCount > maxPairCount) {
            maxPairCount = pairCount;
        }
    }

    /** The partition's pairs still exist, but it cannot provide its catalog now. */
    void removePartition(int partitionId) {
        announcementsByPartitionId.remove(partitionId);
    }

    /** Returns false if a partition knows a pair that catalog lacks. No version removes a pair. */
    public boolean hasEveryPair(Catalog catalog) {
        return catalog.pairs().size() >= maxPairCount;
    }

    /** Returns the connected partitions that have a catalog with a higher version. */
    public List<Address> listNewerHolders(long version) {
        return announcementsByPartitionId.values().stream()
                .filter(announcement -> announcement.version() > version)
                .map(Announcement::address)
                .toList();
    }
}
