package io.beacon.fix;

import io.beacon.cluster.Catalog;
import java.util.function.Supplier;

/**
 * Detects that the catalog has regained a pair from a late node's copy, after the restatement of a rolled-back session. The lost
 * entries of the session's log may have placed orders there, so the restatement must be repeated.
 */
final class ImportedPairs {
    private final FixSession session;
    private final Supplier<Catalog> catalogSource;
    private long countedVersion = -1;
    private int pairCount;
    private int loginPairCount;

    ImportedPairs(FixSession session, Supplier<Catalog> catalogSource) {
        this.session = session;
        this.catalogSource = catalogSource;
    }

    /** Makes the restatement due if the last one lacked a pair. */
    void startLogin() {
        loginPairCount = countPairs();
        if (loginPairCount > session.getHistory().restatedPairCount()) {
            session.setHistory(session.getHistory().withRestatementDue());
        }
    }

    /** Returns whether the catalog has a pair that neither the current login nor an earlier one has examined. */
    boolean hasUnexaminedPair() {
        return countPairs() > Math.max(loginPairCount, session.getHistory().restatedPairCount());
    }

    /** Call it in the transaction that has the login, and the end of its restatement. */
    void recordRestatement() {
        session.setHistory(session.getHistory().withRestatementSent(loginPairCount));
    }

    /** Returns the number of pairs that are older than the last restore, or 0 if the session's log was never rolled back. */
    int countPairs() {
        if (!session.getHistory().rolledBack()) {
            return 0;
        }
        Catalog catalog = catalogSource.get();
        if (catalog.version() != countedVersion) {
            countedVersion = catalog.version();
            pairCount = (int) catalog.pairs().stream()
                    .filter(pair -> pair.pairId() < catalog.minNewPairId())
                    .limit(LogHistory.UNKNOWN_PAIR_COUNT - 1)
                    .count();
        }
        return pairCount;
    }
}
