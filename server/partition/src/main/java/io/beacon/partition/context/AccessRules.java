package io.beacon.partition.context;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One revision of the {@link AccessLists}, as predicates. Any thread may use it.
 *
 * @param isRevocationProvisional selects the revoked sessions whose keys are only missing from a restored registry while
 *     loginsSuspended is true. They are valid again if the newer disks are put back.
 * @param lostRanges has an element for each restore
 */
public record AccessRules(
        long revision,
        IntPredicate isSessionRevoked,
        IntPredicate isAccountDisabled,
        boolean loginsSuspended,
        IntPredicate isRevocationProvisional,
        List<KeyState.LostRange> lostRanges) {
    static AccessRules createFromCatalog(Catalog catalog) {
        AccessLists lists = AccessLists.copyFromCatalog(catalog);
        IntPredicate isRevoked = lists::isRevoked;
        AccessLists permanentLists = lists.withRevokedRanges(catalog.keys().revokedRanges());
        return new AccessRules(
                lists.revision(),
                isRevoked,
                lists::isDisabled,
                lists.loginsSuspended(),
                lists.loginsSuspended()
                        ? isRevoked.and(sessionId -> !permanentLists.isRevoked(sessionId))
                        : sessionId -> false,
                catalog.keys().lostRanges());
    }
}
