package io.beacon.cluster;

import java.util.AbstractList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** An account that may not trade, with the catalog version of the last command that disabled it. */
public record DisabledAccount(int accountId, long version) {
    /** Returns versions, which has one element for each of accountIds, in the order of sortedIds. */
    static List<Long> sortVersions(List<Integer> accountIds, List<Long> versions, SortedIds sortedIds) {
        long[] sorted = new long[sortedIds.size()];
        zipLists(accountIds, versions)
                .forEach(account -> sorted[sortedIds.findIndex(account.accountId())] = account.version());
        return new LongArrayList(sorted, sorted.length, LongArrayList.DEFAULT_NULL_VALUE);
    }

    /** Returns a view of two lists of equal size. Documents store them separately, because release 0.3.0 reads accountIds. */
    static List<DisabledAccount> zipLists(List<Integer> accountIds, List<Long> versions) {
        return new AbstractList<>() {
            @Override
            public DisabledAccount get(int index) {
                return new DisabledAccount(accountIds.get(index), versions.get(index));
            }

            @Override
            public int size() {
                return accountIds.size();
            }
        };
    }
}
