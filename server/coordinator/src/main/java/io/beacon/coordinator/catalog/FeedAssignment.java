package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which feeds store each pair. A pair leaves a feed only if that is removed, if another of its feeds is in the same zone, or if feed_copy_count changes. */
public final class FeedAssignment {
    private FeedAssignment() {}

    /** Returns target with an assignment for every pair. A pair keeps the feeds that it has in previous, if they remain. */
    public static Catalog assignFeeds(Catalog target, Catalog previous) {
        Set<Integer> previousPairIds =
                previous.pairs().stream().map(PairDefinition::pairId).collect(Collectors.toSet());
        int copyCount = target.feedCopyCount();
        Map<Integer, List<Integer>> assignments = new TreeMap<>();
        for (PairDefinition pair : target.pairs()) {
            List<Member> previousFeeds =
                    previousPairIds.contains(pair.pairId()) ? previous.getFeeds(pair.pairId()) : List.of();
            List<Member> kept = previousFeeds.stream()
                    .flatMap(feed -> Stream.ofNullable(target.findMember(Role.FEED, feed.index())))
                    .toList();
            List<Member> candidates = Stream.concat(kept.stream(), listDefaultFeeds(target, pair.pairId()).stream())
                    .distinct()
                    .toList();
            assignments.put(
                    pair.pairId(),
                    target.zones().sortDistinctZonesFirst(candidates).stream()
                            .map(Member::index)
                            .limit(copyCount == previous.feedCopyCount() ? Math.max(copyCount, kept.size()) : copyCount)
                            .toList());
        }
        return target.withFeeds(copyCount, assignments);
    }

    /** Gives each feed that previous lacks its share of the pairs, as additional copies. */
    public static Catalog addCopiesOnNewFeeds(Catalog target, Catalog previous) {
        Map<Integer, List<Integer>> assignments =
                new TreeMap<>(assignFeeds(target, previous).feedIndexesByPairId());
        assignments.replaceAll((pairId, indexes) -> {
            Stream<Integer> added = listDefaultFeeds(target, pairId).stream()
                    .map(Member::index)
                    .filter(index -> previous.findMember(Role.FEED, index) == null);
            return Stream.concat(indexes.stream(), added).distinct().toList();
        });
        return target.withFeeds(target.feedCopyCount(), assignments);
    }

    private static List<Member> listDefaultFeeds(Catalog catalog, int pairId) {
        return catalog.withFeeds(catalog.feedCopyCount(), Map.of()).getFeeds(pairId);
    }
}
