package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.SkippedVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The three-way merge of two catalogs that were changed independently, one before a restore and one after it.
 *
 * @param stored the log's catalog
 */
public record DivergedCatalogs(Catalog ancestor, Catalog stored, Catalog copy) {
    private static final Logger LOG = LoggerFactory.getLogger(DivergedCatalogs.class);

    /** Returns a catalog with the changes of both, and the higher version. registry is that of the log. */
    public Catalog mergeChanges(KeyRegistry registry) {
        List<PairDefinition> pairs = mergePairs();
        List<Member> members = mergeMembers(pairs);
        return new Catalog(
                        Math.max(stored.version(), copy.version()),
                        members,
                        pairs,
                        stored.feedCopyCount(),
                        mergeMaps(Catalog::feedIndexesByPairId),
                        mergeLists(Catalog::revokedSessionIds),
                        mergeLists(Catalog::disabledAccountIds),
                        new DivergedKeys(ancestor.keys(), stored.keys(), copy.keys()).mergeChanges(registry),
                        new MemberChanges(
                                mergeLists(catalog -> catalog.memberChanges().added()).stream()
                                        .filter(members::contains)
                                        .toList(),
                                mergeLists(catalog -> catalog.memberChanges().removed()).stream()
                                        .filter(removed -> members.stream().noneMatch(removed::hasSameRoleAndAddress))
                                        .toList()),
                        mergeMaps(Catalog::tradingStatusesByPairId),
                        copy.clusterId(),
                        SkippedVersions.computeIntersection(stored, copy),
                        mergeMaps(Catalog::statusRevisionsByPairId))
                .withMembers(members);
    }

    /** Returns the elements that neither side has removed, those of the catalog with the higher version last. */
    private <T> List<T> mergeLists(Function<Catalog, List<T>> getElements) {
        Set<T> ancestorElements = new HashSet<>(getElements.apply(ancestor));
        Set<T> commonElements = new HashSet<>(getElements.apply(stored));
        commonElements.retainAll(new HashSet<>(getElements.apply(copy)));
        return streamByVersion()
                .flatMap(catalog -> getElements.apply(catalog).stream())
                .filter(element -> commonElements.contains(element) || !ancestorElements.contains(element))
                .distinct()
                .toList();
    }

    /** If both sides have changed a key's value, the higher version decides. */
    private <V> Map<Integer, V> mergeMaps(Function<Catalog, Map<Integer, V>> getMap) {
        Map<Integer, V> merged = new TreeMap<>();
        mergeLists(catalog -> List.copyOf(getMap.apply(catalog).entrySet()))
                .forEach(entry -> merged.put(entry.getKey(), entry.getValue()));
        return merged;
    }

    /** The higher version decides between two members with one name or address. A journal group with a pair stays. */
    private List<Member> mergeMembers(List<PairDefinition> pairs) {
        Map<String, Member> membersByName = new LinkedHashMap<>();
        for (Member member : mergeLists(Catalog::members)) {
            membersByName.values().removeIf(member::hasSameRoleAndAddress);
            membersByName.put(member.getName(), member);
        }
        int lastGroup =
                pairs.stream().mapToInt(PairDefinition::journalGroup).max().orElse(0);
        streamByVersion()
                .flatMap(catalog -> catalog.getMembers(Role.JOURNAL).stream())
                .filter(replica -> replica.index() / Catalog.JOURNAL_GROUP_SIZE <= lastGroup)
                .forEach(replica -> membersByName.putIfAbsent(replica.getName(), replica));
        return List.copyOf(membersByName.values());
    }

    /** The journal in use holds the logs of the stored pairs, so a pair of the copy with a used pairId gets a new one. */
    private List<PairDefinition> mergePairs() {
        TreeMap<Integer, PairDefinition> pairsById = new TreeMap<>();
        Map<String, PairDefinition> storedPairsBySymbol = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (PairDefinition pair : stored.pairs()) {
            pairsById.put(pair.pairId(), pair);
            storedPairsBySymbol.put(pair.symbol(), pair);
        }
        List<PairDefinition> displacedPairs = new ArrayList<>();
        for (PairDefinition pair : copy.pairs()) {
            PairDefinition storedPair = storedPairsBySymbol.get(pair.symbol());
            if (storedPair == null && pairsById.putIfAbsent(pair.pairId(), pair) != null) {
                displacedPairs.add(pair);
            } else if (storedPair != null && hasNewerSettings(pair, storedPair)) {
                pairsById.put(pair.pairId(), pair);
            }
        }
        for (PairDefinition pair : displacedPairs) {
            int pairId = pairsById.lastKey() + 1;
            LOG.error(
                    "the journal has another pair with this pairId, so the pair starts empty: symbol={}, pairId={}, newPairId={}",
                    pair.symbol(),
                    pair.pairId(),
                    pairId);
            pairsById.put(pairId, pair.withPlacement(pairId, pair.homePartitionId()));
        }
        return List.copyOf(pairsById.values());
    }

    private static boolean hasNewerSettings(PairDefinition pair, PairDefinition storedPair) {
        return pair.rules().revision() > storedPair.rules().revision()
                && pair.pairId() == storedPair.pairId()
                && pair.journalGroup() == storedPair.journalGroup()
                && pair.tickSize().compareTo(storedPair.tickSize()) == 0
                && pair.lotSize().compareTo(storedPair.lotSize()) == 0;
    }

    private Stream<Catalog> streamByVersion() {
        return stored.version() < copy.version() ? Stream.of(stored, copy) : Stream.of(copy, stored);
    }
}
