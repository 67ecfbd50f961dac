package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members that operators have added or removed by command, which a cluster file cannot undo. A member that has moved
 * is in both lists.
 *
 * @param added stay in the catalog although a cluster file omits them
 * @param removed are ignored if a cluster file lists them, by their role and address. They include the former addresses of the
 *     members that a file has moved.
 * @param drainingGatewayIndexes the gateways that hand their sessions over, besides those of draining zones
 * @param fileDigests identify the cluster files that leaders have applied, the newest first
 */
public record MemberChanges(
        List<Member> added,
        List<Member> removed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> drainingGatewayIndexes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> fileDigests) {
    public static final MemberChanges EMPTY = new MemberChanges(List.of(), List.of(), List.of(), List.of());

    private static final int MAX_FILE_DIGEST_COUNT = 100;

    public MemberChanges {
        drainingGatewayIndexes = Objects.requireNonNullElse(drainingGatewayIndexes, List.of());
        fileDigests = Objects.requireNonNullElse(fileDigests, List.of());
    }

    /** Returns whether a command has drained gateway, or its zone. */
    public static boolean isGatewayDraining(Catalog catalog, Member gateway) {
        return catalog.memberChanges().drainingGatewayIndexes.contains(gateway.index())
                || catalog.zones().isDraining(gateway);
    }

    public static Catalog setGatewayDraining(Catalog catalog, Member gateway, boolean draining) {
        MemberChanges changes = catalog.memberChanges();
        Stream<Integer> otherIndexes =
                changes.drainingGatewayIndexes.stream().filter(index -> index != gateway.index());
        return catalog.withMemberChanges(new MemberChanges(
                changes.added,
                changes.removed,
                (draining ? Stream.concat(otherIndexes, Stream.of(gateway.index())) : otherIndexes).toList(),
                changes.fileDigests));
    }

    /** Makes fileDigest the first of fileDigests. */
    public static Catalog recordFileDigest(Catalog catalog, long fileDigest) {
        MemberChanges changes = catalog.memberChanges();
        return catalog.withMemberChanges(new MemberChanges(
                changes.added,
                changes.removed,
                changes.drainingGatewayIndexes,
                Stream.concat(Stream.of(fileDigest), changes.fileDigests.stream())
                        .distinct()
                        .limit(MAX_FILE_DIGEST_COUNT)
                        .toList()));
    }

    /** Returns the removed member that had the role and the address of member, or null. */
    public @Nullable Member findRemovedMember(Member member) {
        return removed.stream().filter(member::hasSameRoleAndAddress).findAny().orElse(null);
    }

    /** Returns an index above that of each of members, and of each removed member, that has role. */
    public int computeNextIndex(Role role, Stream<Member> members) {
        return Stream.concat(members, removed.stream())
                .filter(member -> member.role() == role)
                .mapToInt(member -> member.index() + 1)
                .max()
                .orElse(0);
    }

    /** Keeps the newest {@link Catalog#MAX_MEMBER_COUNT} removals, and ends the drain of each removed or added gateway. */
    MemberChanges recordChange(List<Member> removedMembers, List<Member> addedMembers) {
        Stream<Member> stillAdded = added.stream().filter(member -> !removedMembers.contains(member));
        Stream<Member> stillRemoved =
                removed.stream().filter(member -> addedMembers.stream().noneMatch(member::hasSameRoleAndAddress));
        return new MemberChanges(
                Stream.concat(stillAdded, addedMembers.stream()).toList(),
                Stream.concat(removedMembers.stream(), stillRemoved)
                        .limit(Catalog.MAX_MEMBER_COUNT)
                        .toList(),
                drainingGatewayIndexes.stream()
                        .filter(index -> Stream.concat(removedMembers.stream(), addedMembers.stream())
                                .noneMatch(member -> member.role() == Role.GATEWAY && member.index() == index))
                        .toList(),
                fileDigests);
    }
}
