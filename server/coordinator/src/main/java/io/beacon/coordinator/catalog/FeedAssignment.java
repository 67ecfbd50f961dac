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
            List<Integer> kept = previousFeeds.stream()
                    .map(Member::index)
                    .filter(index -> target.findMember(Role.FEED, index) != null)
                    .toList();
            assignments.put(
                    pair.pairId(),
                    Stream.concat(kept.stream(), streamDefaultFeeds(target, pair.pairId()))
                            .distinct()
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
            Stream<Integer> added =
                    streamDefaultFeeds(target, pairId).filter(index -> previous.findMember(Role.FEED, index) == null);
            return Stream.concat(indexes.stream(), added).distinct().toList();
        });
        return target.withFeeds(target.feedCopyCount(), assignments);
    }

    private static Stream<Integer> streamDefaultFeeds(Catalog catalog, int pairId) {
        return catalog.withFeeds(catalog.feedCopyCount(), Map.of()).getFeeds(pairId).stream()
                .map(Member::index);
    }
}
