package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.protocol.PairBitmaps;

/**
 * Tells whether the registry can have lost a SESSION_USE whose commands survive in another journal group.
 *
 * @param historyId is positive, and changes with each restore of group 0 and each import of a lost pair
 * @param firstNewSessionId is the lowest sessionId of a key that was created after the last restore
 */
record RegistryHistory(int historyId, int firstNewSessionId) {
    static RegistryHistory readCatalog(Catalog catalog) {
        long sum = catalog.pairs().stream()
                .filter(pair -> pair.pairId() < catalog.minNewPairId())
                .count();
        int firstNewSessionId = 0;
        for (KeyState.LostRange range : catalog.keys().lostRanges()) {
            sum += range.keyGeneration() + range.sessionIds().limit();
            firstNewSessionId = Math.max(firstNewSessionId, range.sessionIds().limit());
        }
        return new RegistryHistory(1 + Math.floorMod(sum, Integer.MAX_VALUE), firstNewSessionId);
    }

    /** Returns the historyId of the empty set of a session that the registry does not know. */
    int getFirstHistoryId(int sessionId) {
        return sessionId >= firstNewSessionId ? historyId : PairBitmaps.NO_HISTORY_ID;
    }
}
