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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which feeds store each pair. A pair leaves a feed only if that is removed, or if feed_copy_count changes. */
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
            List<Member> sorted = target.zones().sortDistinctZonesFirst(candidates);
            assignments.put(
                    pair.pairId(),
                    IntStream.range(0, sorted.size())
                            .filter(rank -> rank < copyCount
                                    || (copyCount == previous.feedCopyCount() && kept.contains(sorted.get(rank))))
                            .mapToObj(rank -> sorted.get(rank).index())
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
