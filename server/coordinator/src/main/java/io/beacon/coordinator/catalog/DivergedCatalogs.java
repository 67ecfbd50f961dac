package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CommandVersions;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.SkippedVersions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The three-way merge of two catalogs that were changed independently, one before a restore and one after it.
 *
 * @param stored the log's catalog, with {@link AncestorSearch#addEvictedCommands its evicted commands}
 */
public record DivergedCatalogs(Catalog ancestor, Catalog stored, Catalog copy) {
    /** Returns a catalog with the changes of both, and the higher version. registry is that of the log. */
    public Catalog mergeChanges(KeyRegistry registry) {
        Catalog mergedPairs = new DivergedPairs(ancestor, stored, copy).mergeChanges();
        List<Member> members = mergeMembers(mergedPairs.pairs());
        List<Member> addedMembers =
                mergeMemberLists(catalog -> catalog.memberChanges().added());
        Catalog merged = new Catalog(
                        Math.max(stored.version(), copy.version()),
                        members,
                        mergedPairs.pairs(),
                        stored.feedCopyCount(),
                        mergedPairs.feedIndexesByPairId(),
                        streamByVersion()
                                .flatMap(catalog -> catalog.revokedSessionIds().stream())
                                .distinct()
                                .toList(),
                        mergeDisabledAccounts(),
                        new DivergedKeys(ancestor.keys(), stored.keys(), copy.keys(), copy.version())
                                .mergeChanges(registry),
                        new MemberChanges(
                                addedMembers.stream().filter(members::contains).toList(),
                                mergeMemberLists(catalog ->
                                                catalog.memberChanges().removed())
                                        .stream()
                                        .filter(removed -> members.stream().noneMatch(removed::hasSameRoleAndAddress))
                                        .toList()),
                        mergedPairs.tradingStatusesByPairId(),
                        stored.clusterId(),
                        SkippedVersions.computeIntersection(stored, copy),
                        mergedPairs.statusRevisionsByPairId(),
                        CommandVersions.mergeVersions(
                                CommandVersions.selectNewestVersions(stored.commandVersionsByTarget()),
                                copy.commandVersionsByTarget()),
                        Math.max(stored.featureLevel(), copy.featureLevel()))
                .withMembers(members);
        return renumberDisplacedMembers(merged, addedMembers);
    }

    /** If the copy may have evicted a command that is later than the log's, its disabled account stays disabled. */
    private List<Integer> mergeDisabledAccounts() {
        long maxEvictedVersion = CommandVersions.computeMaxEvictedVersion(copy);
        Stream<Integer> undecidedAccountIds = copy.disabledAccountIds().stream()
                .filter(accountId -> stored.commandVersionsByTarget()
                                .getOrDefault(CommandVersions.formatAccountTarget(accountId), Long.MAX_VALUE)
                        < maxEvictedVersion);
        return Stream.concat(
                        mergeLists(Catalog::disabledAccountIds, CommandVersions::formatAccountTarget).stream(),
                        undecidedAccountIds)
                .distinct()
                .toList();
    }

    /** Gives a new index to each added feed, partition or gateway whose name the other side has given to another member. */
    private static Catalog renumberDisplacedMembers(Catalog merged, List<Member> addedMembers) {
        Catalog result = merged;
        for (Member member : addedMembers) {
            int index = result.memberChanges().computeNextIndex(member.role(), result.members().stream());
            if (member.role() != Role.JOURNAL
                    && index < Catalog.getMaxMemberCount(member.role())
                    && result.members().stream().noneMatch(member::hasSameRoleAndAddress)) {
                result = result.changeMembers(List.of(), List.of(member.withIndex(index)));
            }
        }
        return result;
    }

    /**
     * The side with the later command for an element's target decides whether the result has it. Any other element stays unless
     * a side has removed it. Those of the catalog with the higher version are last.
     */
    private <T> List<T> mergeLists(Function<Catalog, List<T>> getElements, Function<T, String> formatTarget) {
        Set<T> ancestorElements = new HashSet<>(getElements.apply(ancestor));
        Set<T> storedElements = new HashSet<>(getElements.apply(stored));
        Set<T> copyElements = new HashSet<>(getElements.apply(copy));
        Set<String> laterStoredTargets = CommandVersions.findLaterTargets(stored, copy);
        Set<String> laterCopyTargets = CommandVersions.findLaterTargets(copy, stored);
        return streamByVersion()
                .flatMap(catalog -> getElements.apply(catalog).stream())
                .distinct()
                .filter(element -> {
                    String target = formatTarget.apply(element);
                    if (laterStoredTargets.contains(target)) {
                        return storedElements.contains(element);
                    }
                    if (laterCopyTargets.contains(target)) {
                        return copyElements.contains(element);
                    }
                    return !ancestorElements.contains(element)
                            || (storedElements.contains(element) && copyElements.contains(element));
                })
                .toList();
    }

    private List<Member> mergeMemberLists(Function<Catalog, List<Member>> getMembers) {
        return mergeLists(getMembers, CommandVersions::formatMemberTarget);
    }

    /** The higher version decides between two members with one name or address. A journal group with a pair stays. */
    private List<Member> mergeMembers(List<PairDefinition> pairs) {
        // If both sides have added a journal group with one number, only the stored replicas have the stored pairs'
        // logs.
        Stream<Member> addedReplicas = stored.getMembers(Role.JOURNAL).stream()
                .filter(replica -> ancestor.findMember(Role.JOURNAL, replica.index()) == null
                        && stored.hasLogs(replica.index() / Catalog.JOURNAL_GROUP_SIZE));
        Map<String, Member> membersByName = new LinkedHashMap<>();
        Stream.concat(mergeMemberLists(Catalog::members).stream(), addedReplicas)
                .forEachOrdered(member -> {
                    membersByName.values().removeIf(member::hasSameRoleAndAddress);
                    membersByName.put(member.getName(), member);
                });
        int lastGroup =
                pairs.stream().mapToInt(PairDefinition::journalGroup).max().orElse(0);
        streamByVersion()
                .flatMap(catalog -> catalog.getMembers(Role.JOURNAL).stream())
                .filter(replica -> replica.index() / Catalog.JOURNAL_GROUP_SIZE <= lastGroup)
                .forEach(replica -> membersByName.putIfAbsent(replica.getName(), replica));
        return List.copyOf(membersByName.values());
    }

    private Stream<Catalog> streamByVersion() {
        return stored.version() < copy.version() ? Stream.of(stored, copy) : Stream.of(copy, stored);
    }
}
