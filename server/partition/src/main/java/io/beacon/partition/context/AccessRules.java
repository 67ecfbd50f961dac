package io.beacon.partition.context;

import io.beacon.cluster.AccessLists;
import java.util.function.IntPredicate;

/** One revision of the {@link AccessLists}, as constant-time tests. Any thread may use it. */
public record AccessRules(long revision, IntPredicate isSessionRevoked, IntPredicate isAccountDisabled) {
    static AccessRules createFromLists(AccessLists lists) {
        return new AccessRules(
                lists.revision(), lists.createRevocationPredicate(), lists.createDisabledAccountPredicate());
    }
}
