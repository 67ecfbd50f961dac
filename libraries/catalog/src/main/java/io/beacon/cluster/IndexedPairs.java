package io.beacon.cluster;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A catalog's immutable list of pairs, with constant-time lookup by pairId. Catalogs with the same pairs share it. Thread safe. */
final class IndexedPairs extends AbstractList<PairDefinition> implements RandomAccess {
    private final List<PairDefinition> pairs;
    private final List<PairDefinition> tradingPairs;
    private final Int2ObjectHashMap<PairDefinition> pairsById = new Int2ObjectHashMap<>();

    private IndexedPairs(List<PairDefinition> pairs) {
        this.pairs = List.copyOf(pairs);
        tradingPairs = pairs.stream().filter(PairDefinition::isTradingPair).toList();
        pairs.forEach(pair -> pairsById.putIfAbsent(pair.pairId(), pair));
    }

    /** Returns pairs itself if it is already indexed. */
    static IndexedPairs indexPairs(List<PairDefinition> pairs) {
        return pairs instanceof IndexedPairs indexed ? indexed : new IndexedPairs(pairs);
    }

    @Nullable
    PairDefinition findPair(int pairId) {
        return pairsById.get(pairId);
    }

    List<PairDefinition> getTradingPairs() {
        return tradingPairs;
    }

    @Override
    public PairDefinition get(int index) {
        return pairs.get(index);
    }

    @Override
    public int size() {
        return pairs.size();
    }
}
