package io.beacon.coordinator.view;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The pairs whose ownership may need an action. A round of takeovers visits only these. */
public final class PendingPairs {
    private static final Comparator<PairView> BUSIEST_FIRST =
            Comparator.comparingLong((PairView pair) -> -pair.surge.getDemand()).thenComparingInt(PairView::getId);

    private Set<PairView> pairs = new LinkedHashSet<>();

    public void addPair(PairView pair) {
        pairs.add(pair);
    }

    void removePair(PairView pair) {
        pairs.remove(pair);
    }

    /** Empties the set. The caller adds each pair again that still needs an action. */
    public List<PairView> takeBusiestFirst() {
        List<PairView> sortedPairs = pairs.stream().sorted(BUSIEST_FIRST).toList();
        pairs = new LinkedHashSet<>(); // clear() would visit every bucket that the set has ever needed.
        return sortedPairs;
    }
}
