package io.beacon.fix;

import io.beacon.cluster.DecimalPair;
import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The pairs for which a rolled-back log has no cursor, during the resume that follows. The lost entries may have placed orders there, so
 * each chain is replayed from its start. The outcomes of other protocols' orders are skipped, as on any pair that the session has not used.
 */
final class UnloggedPairs {
    private final TradingState state;
    private final Map<Integer, PairCursor> chainEndsByPairId = new TreeMap<>();

    UnloggedPairs(TradingState state) {
        this.state = state;
    }

    /** Starts a login, and returns a cursor at the start of each of pairs that the state lacks. */
    List<PairCursor> selectPairs(Collection<DecimalPair> pairs) {
        chainEndsByPairId.clear();
        pairs.forEach(pair ->
                chainEndsByPairId.put(pair.getPairId(), new PairCursor(pair.getPairId(), 0, Cursors.NO_TIMESTAMP)));
        state.listResumeCursors().forEach(cursor -> chainEndsByPairId.remove(cursor.pairId()));
        return List.copyOf(chainEndsByPairId.values());
    }

    void recordChainEnd(PairCursor chainEnd) {
        chainEndsByPairId.replace(chainEnd.pairId(), chainEnd);
    }

    /** Requires that the state includes the pair's earlier outcomes. */
    boolean skipsOutcome(int pairId, OutcomeDecoder outcome) {
        return chainEndsByPairId.containsKey(pairId) && !state.changesOwnOrder(pairId, outcome);
    }

    /** Ends the resume, and returns the ends of the chains that are not empty. */
    List<PairCursor> takeChainEnds() {
        List<PairCursor> chainEnds = chainEndsByPairId.values().stream()
                .filter(chainEnd -> chainEnd.sequence() > 0)
                .toList();
        chainEndsByPairId.clear();
        return chainEnds;
    }

    long getHeapBytes() {
        return (long) SessionCache.MAP_ENTRY_BYTES * chainEndsByPairId.size();
    }
}
