package io.beacon.cluster;

import java.util.AbstractList;
import java.util.List;

/**
 * An account that may not trade, with the catalog version of the last command that disabled it. The components are boxed, so that
 * successive catalogs share them.
 */
public record DisabledAccount(Integer accountId, Long version) {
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
