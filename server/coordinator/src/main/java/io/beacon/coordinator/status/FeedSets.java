package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import java.util.List;

/** Caches the distinct feed assignments of a catalog version, which are far fewer than its pairs. */
public final class FeedSets {
    private long catalogVersion = -1;
    private List<List<Integer>> feedSets = List.of();

    List<List<Integer>> listFeedSets(Catalog catalog) {
        if (catalogVersion != catalog.version()) {
            catalogVersion = catalog.version();
            feedSets =
                    catalog.feedIndexesByPairId().values().stream().distinct().toList();
        }
        return feedSets;
    }
}
