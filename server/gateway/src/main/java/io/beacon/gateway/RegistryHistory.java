package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.protocol.PairBitmaps;
import io.beacon.protocol.RequestSequences;
import java.util.List;

/**
 * Tells whether the registry can have lost logins and used pairs whose commands survive in another journal group.
 *
 * @param historyId is positive, and changes with each restore of group 0 and each import of a lost pair
 * @param lostRanges has at least one element for each restore
 */
record RegistryHistory(int historyId, List<KeyState.LostRange> lostRanges) {
    static RegistryHistory readCatalog(Catalog catalog) {
        long sum = catalog.pairs().stream()
                .filter(pair -> pair.pairId() < catalog.minNewPairId())
                .count();
        for (KeyState.LostRange range : catalog.keys().lostRanges()) {
            sum += range.keyGeneration() + range.sessionIds().limit();
        }
        return new RegistryHistory(
                1 + Math.floorMod(sum, Integer.MAX_VALUE), catalog.keys().lostRanges());
    }

    /** Returns the historyId of the empty set of a session that the registry does not know. */
    int getFirstHistoryId(int sessionId) {
        return countRestores(sessionId) == 0 ? historyId : PairBitmaps.NO_HISTORY_ID;
    }

    /** Returns the number of restores since the creation of the session's key. */
    int countRestores(int sessionId) {
        return (int) lostRanges.stream()
                .filter(range -> sessionId < range.sessionIds().limit())
                .limit(RequestSequences.MAX_RESTORE_COUNT)
                .count();
    }
}
