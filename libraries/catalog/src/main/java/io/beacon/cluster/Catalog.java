package io.beacon.cluster;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.security.ClusterIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What every node knows about its cluster. The leading coordinator commits each version in the journal
 * and then distributes it. Version 0 is a cluster file, which only bootstraps that log.
 *
 * @param pairs every log, including the session registry
 * @param feedCopyCount how many feed nodes store each pair
 * @param feedIndexesByPairId the feeds that store each pair, the preferred one first
 * @param tradingStatusesByPairId what the owners have reported, for pair lists; an absent pair is open
 * @param clusterId is {@link ClusterIdentity#NONE} in the data of release 0.2.0 or earlier, and in a cluster file without cluster_id
 * @param statusRevisionsByPairId the revision of the entry that last set each pair's trading status, also to open
 * @param disableVersions for each of disabledAccountIds, the version of the last command that disabled it
 * @param minNewPairId exceeds each pairId that entries lost in a restore may have assigned
 * @param featureLevel enables each {@link Feature} up to that level, and never decreases
 * @param creationMillis when the leader found the log empty and no node had a copy, or 0 in a cluster of release 0.3.0 or earlier
 */
public record Catalog(
        long version,
        List<Member> members,
        List<PairDefinition> pairs,
        int feedCopyCount,
        Map<Integer, List<Integer>> feedIndexesByPairId,
        @JsonDeserialize(as = IntArrayList.class) List<Integer> revokedSessionIds,
        @JsonDeserialize(as = IntArrayList.class) List<Integer> disabledAccountIds,
        KeyState keys,
        MemberChanges memberChanges,
        Map<Integer, TradingStatus> tradingStatusesByPairId,
        String clusterId,
        SkippedVersions skippedVersions,
        Map<Integer, Long> statusRevisionsByPairId,
        @JsonDeserialize(as = LongArrayList.class) List<Long> disableVersions,
        int minNewPairId,
        int featureLevel,
        long creationMillis,
        Zones zones) {
    public static final int JOURNAL_GROUP_SIZE = 3;
    public static final int MAX_PAIR_COUNT = 10_000;
    public static final int MAX_MEMBER_COUNT = 1_000;

    /** The version of a cluster file with the pairs that release 0.1.0 recorded in a data directory. */
    public static final long LAYOUT_VERSION = 1;

    public static final long MIN_COMMITTED_VERSION = 2;
    public static final Catalog EMPTY = new Catalog(0, List.of(), List.of(), 0, List.of(), List.of());

    /** A gatewayId has 9 bits for the index. */
    private static final int MAX_GATEWAY_COUNT = 512;

    /** A stored document may lack the later components. */
    public Catalog {
        pairs = IndexedPairs.indexPairs(pairs);
        tradingStatusesByPairId = Objects.requireNonNullElse(tradingStatusesByPairId, Map.of());
        memberChanges = Objects.requireNonNullElse(memberChanges, MemberChanges.EMPTY);
        clusterId = Objects.requireNonNullElse(clusterId, ClusterIdentity.NONE);
        skippedVersions = Objects.requireNonNullElse(skippedVersions, SkippedVersions.EMPTY);
        statusRevisionsByPairId = Objects.requireNonNullElse(statusRevisionsByPairId, Map.of());
        disableVersions =
                Objects.requireNonNullElse(disableVersions, Collections.nCopies(disabledAccountIds.size(), version));
        revokedSessionIds = SortedIds.sortIds(revokedSessionIds);
        if (!(disabledAccountIds instanceof SortedIds)) {
            SortedIds sortedIds = SortedIds.sortIds(disabledAccountIds);
            disableVersions = DisabledAccount.sortVersions(disabledAccountIds, disableVersions, sortedIds);
            disabledAccountIds = sortedIds;
        }
        featureLevel = Math.max(featureLevel, Feature.OLDEST_READABLE_LEVEL);
        zones = Objects.requireNonNullElse(zones, Zones.NONE);
    }

    /** Creates the catalog of a cluster that has created no key. */
    public Catalog(
            long version,
            List<Member> members,
            List<PairDefinition> pairs,
            int feedCopyCount,
            List<Integer> revokedSessionIds,
            List<Integer> disabledAccountIds) {
        this(
                version,
                members,
                pairs,
                feedCopyCount,
                Map.of(),
                revokedSessionIds,
                disabledAccountIds,
                KeyState.EMPTY,
                MemberChanges.EMPTY,
                Map.of(),
                ClusterIdentity.NONE,
                SkippedVersions.EMPTY,
                Map.of(),
                Collections.nCopies(disabledAccountIds.size(), version),
                0,
                Feature.OLDEST_READABLE_LEVEL,
                0,
                Zones.NONE);
    }

    public static int getMaxMemberCount(Role role) {
        return role == Role.GATEWAY ? MAX_GATEWAY_COUNT : MAX_MEMBER_COUNT;
    }

    public boolean isEnabled(Feature feature) {
        return featureLevel >= feature.getLevel();
    }

    /** Has no effect if minLevel is not above the current level. */
    public Catalog withMinFeatureLevel(int minLevel) {
        return copyWith(draft -> draft.featureLevel = Math.max(featureLevel, minLevel));
    }

    public boolean hasClusterId() {
        return !clusterId.equals(ClusterIdentity.NONE);
    }

    /** Returns whether this catalog replaces other.  */
    public boolean supersedes(Catalog other) {
        return version > other.version;
    }

    /** Returns whether this catalog has every change of other. */
    public boolean descendsFrom(Catalog other) {
        return includesVersion(other.version);
    }

    /** Returns whether otherVersion precedes this catalog in its log, or a copy with it was imported. */
    public boolean includesVersion(long otherVersion) {
        return version >= otherVersion && !skippedVersions.containsVersion(otherVersion);
    }

    /** Returns whether replacing other by this catalog would lose a change. */
    public boolean lacksChangesOf(Catalog other) {
        return !descendsFrom(other);
    }

    public Catalog withSkippedVersions(SkippedVersions newSkippedVersions) {
        return copyWith(draft -> draft.skippedVersions = newSkippedVersions);
    }

    public Catalog withCreationMillis(long epochMillis) {
        return copyWith(draft -> draft.creationMillis = epochMillis);
    }

    public Catalog withClusterId(String newClusterId) {
        return copyWith(draft -> draft.clusterId = newClusterId);
    }

    public boolean isCommitted() {
        return version >= MIN_COMMITTED_VERSION;
    }

    public Catalog withVersion(long newVersion) {
        return copyWith(draft -> draft.version = newVersion);
    }

    /** Sorts newMembers by role and index. */
    public Catalog withMembers(List<Member> newMembers) {
        List<Member> sorted = newMembers.stream()
                .sorted(Comparator.comparing(Member::role).thenComparing(Member::index))
                .toList();
        return copyWith(draft -> draft.members = sorted);
    }

    /** Adds the members that file proposes. It cannot undo a command, or move a journal replica that stores a log. */
    public Catalog withMembersOf(Catalog file) {
        return members.containsAll(file.members) ? this : MemberNumbering.addFileMembers(file, this);
    }

    /** Applies an operator's command. To move a member, remove it and add its name with the new address. */
    public Catalog changeMembers(List<Member> removed, List<Member> added) {
        Stream<Member> remaining = members.stream().filter(member -> !removed.contains(member));
        return withMemberChanges(memberChanges.recordChange(removed, added))
                .withZones(zones.withoutAddedMembers(removed))
                .withMembers(Stream.concat(remaining, added.stream()).toList());
    }

    Catalog withMemberChanges(MemberChanges changes) {
        return copyWith(draft -> draft.memberChanges = changes);
    }

    public Catalog withZones(Zones newZones) {
        return copyWith(draft -> draft.zones = newZones);
    }

    public Catalog withPairs(List<PairDefinition> newPairs) {
        return copyWith(draft -> draft.pairs = newPairs);
    }

    public Catalog withFeeds(int copyCount, Map<Integer, List<Integer>> assignments) {
        return copyWith(draft -> {
            draft.feedCopyCount = copyCount;
            draft.feedIndexesByPairId = assignments;
        });
    }

    public Catalog withRevokedSessions(List<Integer> sessionIds) {
        return copyWith(draft -> draft.revokedSessionIds = sessionIds);
    }

    public Catalog addRevokedSessions(List<Integer> sessionIds) {
        return sessionIds.isEmpty()
                ? this
                : withRevokedSessions(SortedIds.sortIds(Stream.concat(revokedSessionIds.stream(), sessionIds.stream())
                        .mapToInt(Integer::intValue)));
    }

    /** Gives each of accountIds this catalog's version as that of its command. */
    public Catalog withDisabledAccounts(List<Integer> accountIds) {
        return withAccountDisables(
                DisabledAccount.zipLists(accountIds, Collections.nCopies(accountIds.size(), version)));
    }

    public Catalog withAccountDisables(List<DisabledAccount> accounts) {
        return copyWith(draft -> {
            draft.disabledAccountIds = accounts.stream()
                    .map(DisabledAccount::accountId)
                    .collect(Collectors.toCollection(IntArrayList::new));
            draft.disableVersions = accounts.stream()
                    .map(DisabledAccount::version)
                    .collect(Collectors.toCollection(LongArrayList::new));
        });
    }

    public List<DisabledAccount> listDisabledAccounts() {
        return DisabledAccount.zipLists(disabledAccountIds, disableVersions);
    }

    public int computeNextPairId() {
        return pairs.stream().mapToInt(pair -> pair.pairId() + 1).reduce(minNewPairId, Math::max);
    }

    /** New pairs continue in the next block of MAX_PAIR_COUNT identifiers, which no descendant of this catalog can have reached. */
    public Catalog skipLostPairIds() {
        int blockIndex = (computeNextPairId() - 1) / MAX_PAIR_COUNT + 1;
        return copyWith(draft -> draft.minNewPairId = blockIndex * MAX_PAIR_COUNT + 1);
    }

    public Catalog withKeys(KeyState newKeys) {
        return copyWith(draft -> draft.keys = newKeys);
    }

    public Catalog withTradingStatuses(Map<Integer, TradingStatus> statuses, Map<Integer, Long> revisions) {
        return copyWith(draft -> {
            draft.tradingStatusesByPairId = statuses;
            draft.statusRevisionsByPairId = revisions;
        });
    }

    /** Returns whether a pairId has different symbols in this catalog and in other, which only a restore causes. */
    public boolean hasPairIdConflict(Catalog other) {
        Map<Integer, String> symbolsByPairId =
                pairs.stream().collect(Collectors.toMap(PairDefinition::pairId, PairDefinition::symbol));
        return other.pairs.stream()
                .anyMatch(pair -> !pair.symbol().equals(symbolsByPairId.getOrDefault(pair.pairId(), pair.symbol())));
    }

    /** Returns whether a login under previous may have a key of lost entries, or use a pairId that now has another symbol. */
    public boolean invalidatesLogins(Catalog previous) {
        return (!pairs.equals(previous.pairs) && hasPairIdConflict(previous))
                || (previous.isCommitted() && keys.legacyKeysListed() && !previous.keys.legacyKeysListed());
    }

    public long getStatusRevision(int pairId) {
        return statusRevisionsByPairId.getOrDefault(pairId, 0L);
    }

    public TradingStatus getTradingStatus(int pairId) {
        return tradingStatusesByPairId.getOrDefault(pairId, TradingStatus.OPEN);
    }

    /** Returns the members of a role, in index order. */
    public List<Member> getMembers(Role role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }

    public @Nullable Member findMember(Role role, int index) {
        for (Member member : members) {
            if (member.role() == role && member.index() == index) {
                return member;
            }
        }
        return null;
    }

    public @Nullable PairDefinition findPair(int pairId) {
        return IndexedPairs.indexPairs(pairs).findPair(pairId);
    }

    public List<PairDefinition> getTradingPairs() {
        return IndexedPairs.indexPairs(pairs).getTradingPairs();
    }

    public int getJournalGroupCount() {
        return getMembers(Role.JOURNAL).size() / JOURNAL_GROUP_SIZE;
    }

    /** Returns whether a pair or the session registry has its log in the journal group. */
    public boolean hasLogs(int group) {
        return pairs.stream().anyMatch(pair -> pair.journalGroup() == group);
    }

    public List<Member> getJournalGroup(int group) {
        return getMembers(Role.JOURNAL).subList(group * JOURNAL_GROUP_SIZE, (group + 1) * JOURNAL_GROUP_SIZE);
    }

    /** Returns the feed nodes that store a pair, the preferred one first. Pairs without an assignment take them in turn, from distinct zones. */
    public List<Member> getFeeds(int pairId) {
        // A relocated cluster may lack an assigned feed until the leader has assigned others.
        List<Member> assigned = feedIndexesByPairId.getOrDefault(pairId, List.of()).stream()
                .flatMap(index -> Stream.ofNullable(findMember(Role.FEED, index)))
                .toList();
        if (!assigned.isEmpty()) {
            return assigned;
        }
        List<Member> feeds = new ArrayList<>(getMembers(Role.FEED));
        Collections.rotate(feeds, -pairId);
        return zones.sortDistinctZonesFirst(feeds).subList(0, Math.min(feedCopyCount, feeds.size()));
    }

    /** Returns whether other has the same pairs, and the same result of {@link #getFeeds} for each. */
    public boolean hasSamePairsAndFeeds(Catalog other) {
        return pairs.equals(other.pairs)
                && feedIndexesByPairId.equals(other.feedIndexesByPairId)
                && hasSameLayout(other);
    }

    /** Like {@link #hasSamePairsAndFeeds}, for one pair. */
    public boolean hasSamePairAndFeeds(Catalog other, int pairId) {
        return Objects.equals(findPair(pairId), other.findPair(pairId))
                && Objects.equals(feedIndexesByPairId.get(pairId), other.feedIndexesByPairId.get(pairId))
                && hasSameLayout(other);
    }

    private boolean hasSameLayout(Catalog other) {
        return feedCopyCount == other.feedCopyCount && members.equals(other.members) && zones.equals(other.zones);
    }

    private Catalog copyWith(Consumer<CatalogDraft> change) {
        CatalogDraft draft = new CatalogDraft(this);
        change.accept(draft);
        return draft.buildCatalog();
    }
}
