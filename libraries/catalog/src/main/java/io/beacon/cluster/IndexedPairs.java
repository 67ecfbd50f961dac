package io.beacon.cluster;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A catalog's immutable list of pairs, with constant-time lookup by pairId. Catalogs with the same pairs share it. Thread safe. */
final class IndexedPairs extends AbstractList<PairDefinition> implements RandomAccess {
    private final List<PairDefinition> pairs;
    private final List<PairDefinition> tradingPairs;
    private final Int2ObjectHashMap<PairDefinition> pairsById = new Int2ObjectHashMap<>();
    private final boolean sortedById;

    private IndexedPairs(List<PairDefinition> pairs) {
        this.pairs = List.copyOf(pairs);
        tradingPairs = pairs.stream().filter(PairDefinition::isTradingPair).toList();
        pairs.forEach(pair -> pairsById.putIfAbsent(pair.pairId(), pair));
        sortedById = IntStream.range(1, this.pairs.size())
                .allMatch(index -> this.pairs.get(index - 1).pairId()
                        < this.pairs.get(index).pairId());
    }

    /** Returns pairs itself if it is already indexed. */
    static IndexedPairs indexPairs(List<PairDefinition> pairs) {
        return pairs instanceof IndexedPairs indexed ? indexed : new IndexedPairs(pairs);
    }

    /** Adds or replaces changedPairs, and sorts by pairId. Returns this list if neither has an effect. */
    List<PairDefinition> mergePairs(List<PairDefinition> changedPairs) {
        if (changedPairs.isEmpty() && sortedById) {
            return this;
        }
        Map<Integer, PairDefinition> merged = new TreeMap<>();
        Stream.concat(pairs.stream(), changedPairs.stream()).forEach(pair -> merged.put(pair.pairId(), pair));
        return List.copyOf(merged.values());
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
