package io.beacon.cluster;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node knows about its cluster. Version 0 comes from the cluster file; the coordinator distributes later
 * versions, which add pairs, partitions and revocations.
 *
 * @param pairs every log, including the session registry
 * @param feedCopyCount how many feed nodes store each pair
 * @param sessionIdLimit exceeds the session identifier of every key that a coordinator has created
 */
public record Catalog(
        long version,
        List<Member> members,
        List<PairDefinition> pairs,
        int feedCopyCount,
        List<Integer> revokedSessionIds,
        List<Integer> disabledAccountIds,
        int sessionIdLimit) {
    public static final int JOURNAL_GROUP_SIZE = 3;

    /** Creates the catalog of a cluster that has created no key. */
    public Catalog(
            long version,
            List<Member> members,
            List<PairDefinition> pairs,
            int feedCopyCount,
            List<Integer> revokedSessionIds,
            List<Integer> disabledAccountIds) {
        this(version, members, pairs, feedCopyCount, revokedSessionIds, disabledAccountIds, 0);
    }

    public Catalog withLayout(List<Member> newMembers, List<PairDefinition> newPairs, int newFeedCopyCount) {
        return new Catalog(
                version, newMembers, newPairs, newFeedCopyCount, revokedSessionIds, disabledAccountIds, sessionIdLimit);
    }

    public Catalog withSessionIdLimit(int limit) {
        return new Catalog(version, members, pairs, feedCopyCount, revokedSessionIds, disabledAccountIds, limit);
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
        for (PairDefinition pair : pairs) {
            if (pair.pairId() == pairId) {
                return pair;
            }
        }
        return null;
    }

    public List<PairDefinition> getTradingPairs() {
        return pairs.stream().filter(PairDefinition::isTradingPair).toList();
    }

    public int getJournalGroupCount() {
        return getMembers(Role.JOURNAL).size() / JOURNAL_GROUP_SIZE;
    }

    public List<Member> getJournalGroup(int group) {
        return getMembers(Role.JOURNAL).subList(group * JOURNAL_GROUP_SIZE, (group + 1) * JOURNAL_GROUP_SIZE);
    }

    /** Returns the feed nodes that store a pair, the preferred one first. */
    public List<Member> getFeeds(int pairId) {
        List<Member> feeds = getMembers(Role.FEED);
        List<Member> selected = new ArrayList<>();
        for (int copy = 0; copy < Math.min(feedCopyCount, feeds.size()); copy++) {
            selected.add(feeds.get((pairId + copy) % feeds.size()));
        }
        return selected;
    }
}
