package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.DisabledAccount;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.cluster.SkippedVersions;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Adds to the log's catalog what a node's copy knows from lost entries: restrictions, pairs and members. It lifts no restriction,
 * and removes or renumbers nothing that the log has. docs/formats/catalog.md lists the rules.
 */
final class CatalogImport {
    private CatalogImport() {}

    /** The result descends from copy, so that its holder replaces it. registry, commands and runStart are those of the log. */
    static Catalog importCopy(
            Catalog stored, Catalog copy, KeyRegistry registry, CommandHistory commands, RunStart runStart) {
        return new PairImport(importMembers(stored, copy), copy, commands, runStart)
                .importPairs()
                .addRevokedSessions(copy.revokedSessionIds())
                .withAccountDisables(importDisabledAccounts(stored, copy, commands, runStart))
                .withKeys(KeyImport.importKeys(stored.keys(), copy, registry, runStart))
                .withMinFeatureLevel(copy.featureLevel())
                .withSkippedVersions(SkippedVersions.computeIntersection(stored, copy))
                .withVersion(Math.max(stored.version(), copy.version()));
    }

    /**
     * Returns whether the change of copy with changeVersion may be later than the log's command with commandVersion, although its
     * version is lower. Versions of two histories follow two clocks, so the command counts as later only if it follows
     * runStart, or if the log has continued from a restore of the copy's history.
     */
    static boolean isConcurrentChange(
            Catalog stored, Catalog copy, long changeVersion, long commandVersion, RunStart runStart) {
        boolean commandLater = commandVersion > runStart.version()
                || (hasUnknownRestore(stored, copy) && !hasUnknownRestore(copy, stored));
        return !stored.includesVersion(changeVersion) && !commandLater;
    }

    /** Returns whether catalog has recorded a restore that other has not. */
    private static boolean hasUnknownRestore(Catalog catalog, Catalog other) {
        return !catalog.keys().lostRanges().stream().allMatch(other.keys()::includesRestore);
    }

    private static List<DisabledAccount> importDisabledAccounts(
            Catalog stored, Catalog copy, CommandHistory commands, RunStart runStart) {
        Stream<DisabledAccount> imported = copy.listDisabledAccounts().stream().filter(account -> {
            long enableVersion = commands.getLastVersion(CommandType.ENABLE_ACCOUNT, account.accountId());
            return account.version() > enableVersion
                    || isConcurrentChange(stored, copy, account.version(), enableVersion, runStart);
        });
        Map<Integer, DisabledAccount> accountsById = new LinkedHashMap<>();
        Stream.concat(stored.listDisabledAccounts().stream(), imported)
                .forEachOrdered(account -> accountsById.merge(
                        account.accountId(),
                        account,
                        BinaryOperator.maxBy(Comparator.comparingLong(DisabledAccount::version))));
        return List.copyOf(accountsById.values());
    }

    /**
     * Imports the members that a command has added at an address that stored has never had. One replaces a member of stored only if
     * the copy is newer, because the nodes then use the copy's addresses already.
     */
    private static Catalog importMembers(Catalog stored, Catalog copy) {
        Catalog result = stored;
        for (Member member : copy.members()) {
            Member previous = result.findMember(member.role(), member.index());
            boolean added =
                    copy.memberChanges().added().contains(member) && !MemberNumbering.isAddressKnown(member, result);
            if (previous == null && (member.role() == Role.JOURNAL ? isGroupImported(stored, copy, member) : added)) {
                result = addMember(result, List.of(), copy, member, member.index());
            }
            if (previous == null || !added) {
                continue;
            }
            if (copy.memberChanges().removed().contains(previous)) {
                result = copy.version() > stored.version()
                        ? addMember(result, List.of(previous), copy, member, member.index())
                        : result;
            } else if (MemberNumbering.isIdentifiedByAddress(member)) {
                result = addWithUnusedIndex(result, copy, member);
            }
        }
        return result;
    }

    /** Groups are numbered without gaps, so replica is imported if its group or a later one has a pair or is unknown to stored. */
    private static boolean isGroupImported(Catalog stored, Catalog copy, Member replica) {
        for (int group = replica.index() / Catalog.JOURNAL_GROUP_SIZE; group < copy.getJournalGroupCount(); group++) {
            if (copy.hasLogs(group)
                    || copy.getJournalGroup(group).stream()
                            .noneMatch(member -> MemberNumbering.isAddressKnown(member, stored))) {
                return true;
            }
        }
        return false;
    }

    private static Catalog addWithUnusedIndex(Catalog catalog, Catalog copy, Member member) {
        int index = catalog.memberChanges()
                .computeNextIndex(member.role(), Stream.concat(catalog.members().stream(), copy.members().stream()));
        return index < Catalog.getMaxMemberCount(member.role())
                ? addMember(catalog, List.of(), copy, member, index)
                : catalog;
    }

    /** Adds a member of copy with newIndex. It keeps the zone that a command, or its index in copy, has given it. */
    private static Catalog addMember(
            Catalog catalog, List<Member> replaced, Catalog copy, Member member, int newIndex) {
        Catalog result = catalog.changeMembers(replaced, List.of(member.withIndex(newIndex)));
        Zones zones = copy.zones();
        return zones.hasAddedMember(member) || (zones.count() > 0 && newIndex != member.index())
                ? result.withZones(result.zones().withAddedMember(member, zones.getZone(member)))
                : result;
    }
}
