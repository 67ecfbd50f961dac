package io.beacon.cluster;

import java.util.ArrayList;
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
    /** The position of any other member decides its group, or its vote. */
    private static final Set<Role> ROLES_IDENTIFIED_BY_ADDRESS = Set.of(Role.FEED, Role.PARTITION, Role.GATEWAY);

    private MemberNumbering() {}

    /** Returns file with the indexes of stored, without the removed members and with the added ones. */
    public static Catalog resolveFile(Catalog file, Catalog stored) {
        Map<Member.Id, Member> membersByFileId = resolveMembers(file, stored);
        Map<Member.Id, Member> membersById = new LinkedHashMap<>();
        Stream.concat(streamAddedMembers(stored), membersByFileId.values().stream())
                .forEach(member -> membersById.put(member.getId(), member));
        return file.changeMembers(
                        stored.memberChanges().removed(), stored.memberChanges().added())
                .withMembers(List.copyOf(membersById.values()))
                .withPairs(file.pairs().stream()
                        .map(pair -> {
                            Member home = membersByFileId.get(new Member.Id(Role.PARTITION, pair.homePartitionId()));
                            return home == null ? pair : pair.withPlacement(pair.pairId(), home.index());
                        })
                        .toList());
    }

    /** Returns the members of file that are not removed, with the indexes of stored, by their identifiers in file. */
    static Map<Member.Id, Member> resolveMembers(Catalog file, Catalog stored) {
        Map<Member.Id, Member> membersByFileId = new LinkedHashMap<>();
        List<Member> unknown = new ArrayList<>();
        for (Member member : file.members()) {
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

    private static Stream<Member> streamAddedMembers(Catalog stored) {
        return stored.members().stream()
                .filter(new HashSet<>(stored.memberChanges().added())::contains);
    }

    private static boolean isIdentifiedByAddress(Member member) {
        return ROLES_IDENTIFIED_BY_ADDRESS.contains(member.role());
    }
}
