package io.beacon.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the members of a cluster file the indexes that they have in a stored catalog. A file numbers members by position,
 * so a new partition would otherwise renumber the spares, and a deleted gateway those after it.
 */
public final class MemberNumbering {
    /** The position of a coordinator or a ZooKeeper member decides its vote. {@link JournalNumbering} has the replicas. */
    private static final Set<Role> ROLES_IDENTIFIED_BY_ADDRESS = Set.of(Role.FEED, Role.PARTITION, Role.GATEWAY);

    private MemberNumbering() {}

    /**
     * Returns file with the indexes of stored, without the removed members, and with the stored ones that only a
     * command removes.
     */
    public static Catalog resolveFile(Catalog file, Catalog unrelocated) {
        Catalog stored = applyRelocation(file, unrelocated);
        Map<Member.Id, Member> membersByFileId = resolveMembers(file, stored);
        List<Member> replicas = JournalNumbering.resolveReplicas(file, stored).replicas();
        List<Member> retained = stored.members().stream()
                .filter(MemberNumbering::isRemovedOnlyByCommand)
                .toList();
        return file.withMemberChanges(stored.memberChanges())
                .withZones(file.zones().isConfigured() ? stored.zones().withRulesOf(file.zones()) : stored.zones())
                .withMembers(combineMembers(List.of(retained, membersByFileId.values(), replicas)))
                .withPairs(file.pairs().stream()
                        .map(pair -> {
                            Member home = membersByFileId.get(new Member.Id(Role.PARTITION, pair.homePartitionId()));
                            return home == null ? pair : pair.withPlacement(pair.pairId(), home.index());
                        })
                        .toList());
    }

    /** Describes each member of file that contradicts stored, and is therefore ignored. */
    public static List<String> listConflicts(Catalog file, Catalog stored) {
        return JournalNumbering.resolveReplicas(file, applyRelocation(file, stored))
                .conflicts();
    }

    /**
     * A file that has no address of a stored coordinator or journal replica moves the whole cluster, as after a restore on
     * other machines. The stored addresses may still belong to the original, so only a journal group that stores a log and
     * that the file omits keeps them. Any other file moves only its restored replicas.
     */
    public static Catalog applyRelocation(Catalog file, Catalog stored) {
        if (!isRelocated(file, stored)) {
            return moveRestoredReplicas(file, stored);
        }
        int lastGroup = stored.pairs().stream()
                .mapToInt(PairDefinition::journalGroup)
                .max()
                .orElse(0);
        List<Member> replicas = stored.getMembers(Role.JOURNAL).stream()
                .filter(replica -> replica.index() / Catalog.JOURNAL_GROUP_SIZE <= lastGroup)
                .toList();
        return stored.withMemberChanges(file.memberChanges())
                .withZones(file.zones())
                .withMembers(combineMembers(List.of(replicas, file.members())));
    }

    /** Returns whether file has no address that a coordinator or a replica of stored has or had. */
    public static boolean isRelocated(Catalog file, Catalog stored) {
        return file.getJournalGroupCount() > 0
                && file.members().stream()
                        .filter(member -> member.role() == Role.COORDINATOR || member.role() == Role.JOURNAL)
                        .noneMatch(member -> isAddressKnown(member, stored));
    }

    /** Returns the replicas of file that stored would ignore, because it has their logs at other addresses. */
    public static List<Member> listIgnoredReplicas(Catalog file, Catalog unrelocated) {
        Catalog stored = applyRelocation(file, unrelocated);
        return file.getMembers(Role.JOURNAL).stream()
                .filter(replica -> !isAddressKnown(replica, stored)
                        && stored.hasLogs(replica.index() / Catalog.JOURNAL_GROUP_SIZE))
                .toList();
    }

    /**
     * The added members of file are its restored_journals, or come from a newer copy of the catalog. stored knows an address
     * from then on, so no move is repeated.
     */
    static Catalog moveRestoredReplicas(Catalog file, Catalog stored) {
        Catalog moved = stored;
        for (Member replica : file.memberChanges().added()) {
            Member previous = stored.findMember(Role.JOURNAL, replica.index());
            if (replica.role() == Role.JOURNAL && previous != null && !isAddressKnown(replica, stored)) {
                moved = moved.changeMembers(List.of(previous), List.of(replica));
            }
        }
        return moved;
    }

    /**
     * Returns the catalog that the node self uses. Its file may be outdated, so only a coordinator's can add or move another feed,
     * partition or gateway.
     */
    public static Catalog createNodeCatalog(Catalog file, Catalog stored, Member self) {
        Catalog merged = stored.withMembersOf(file);
        if (self.role() == Role.COORDINATOR || merged.members().equals(stored.members())) {
            return merged;
        }
        List<Member> proposed = merged.members().stream()
                .filter(member -> !isIdentifiedByAddress(member) || member.hasSameRoleAndAddress(self))
                .toList();
        return merged.withMembers(
                combineMembers(List.of(applyRelocation(file, stored).members(), proposed)));
    }

    /** See {@link Catalog#withMembersOf}. */
    static Catalog addFileMembers(Catalog file, Catalog unrelocated) {
        Catalog stored = applyRelocation(file, unrelocated);
        return stored.withMembers(combineMembers(List.of(
                stored.members(),
                resolveMembers(file, stored).values(),
                JournalNumbering.resolveReplicas(file, stored).replicas())));
    }

    /**
     * Returns merged with the former address of each feed, partition and gateway that has another one than in stored. A file that
     * still lists a former address then moves nothing back.
     */
    public static Catalog recordFormerAddresses(Catalog stored, Catalog merged) {
        List<Member> formerMembers = stored.members().stream()
                .filter(member -> isIdentifiedByAddress(member) && !isAddressKnown(member, merged))
                .toList();
        return formerMembers.isEmpty() || !stored.isCommitted()
                ? merged
                : merged.withMemberChanges(merged.memberChanges().recordChange(formerMembers, List.of()));
    }

    /** Returns whether stored has the role and the address of member, or had them until a removal or a move. */
    public static boolean isAddressKnown(Member member, Catalog stored) {
        return stored.members().stream().anyMatch(member::hasSameRoleAndAddress)
                || stored.memberChanges().findRemovedMember(member) != null;
    }

    /**
     * Returns the members of file that are neither removed nor journal replicas, with the indexes of stored, by their
     * identifiers in file.
     */
    private static Map<Member.Id, Member> resolveMembers(Catalog file, Catalog stored) {
        Map<Member.Id, Member> membersByFileId = new LinkedHashMap<>();
        List<Member> unknown = new ArrayList<>();
        for (Member member : file.members()) {
            if (member.role() == Role.JOURNAL) {
                continue;
            }
            Optional<Member> known = stored.members().stream()
                    .filter(member::hasSameRoleAndAddress)
                    .findAny();
            if (known.isPresent() && isIdentifiedByAddress(member)) {
                membersByFileId.put(member.getId(), member.withIndex(known.get().index()));
            } else if (stored.memberChanges().findRemovedMember(member) == null) {
                unknown.add(member);
            }
        }
        if (unknown.isEmpty()) {
            return membersByFileId;
        }
        Set<Member.Id> usedIds = Stream.concat(streamAddedMembers(stored), membersByFileId.values().stream())
                .map(Member::getId)
                .collect(Collectors.toSet());
        unknown.stream()
                .filter(member -> !isIdentifiedByAddress(member) || !usedIds.contains(member.getId()))
                .forEach(member -> membersByFileId.put(member.getId(), member));
        for (Member member : unknown) {
            if (!membersByFileId.containsKey(member.getId())) {
                Stream<Member> numbered = Stream.concat(stored.members().stream(), membersByFileId.values().stream());
                membersByFileId.put(
                        member.getId(),
                        member.withIndex(stored.memberChanges().computeNextIndex(member.role(), numbered)));
            }
        }
        return membersByFileId;
    }

    /** Of several members with one identifier, the last one stays. */
    private static List<Member> combineMembers(List<Collection<Member>> sources) {
        Map<Member.Id, Member> membersById = new LinkedHashMap<>();
        sources.forEach(source -> source.forEach(member -> membersById.put(member.getId(), member)));
        return List.copyOf(membersById.values());
    }

    private static Stream<Member> streamAddedMembers(Catalog stored) {
        return stored.members().stream()
                .filter(new HashSet<>(stored.memberChanges().added())::contains);
    }

    /** A cluster file may be outdated, so it removes only the members for which there is no command. */
    public static boolean isRemovedOnlyByCommand(Member member) {
        return isIdentifiedByAddress(member) || member.role() == Role.JOURNAL;
    }

    /** Returns whether the index of member is only a name, and decides no vote. */
    public static boolean isIdentifiedByAddress(Member member) {
        return ROLES_IDENTIFIED_BY_ADDRESS.contains(member.role());
    }
}
