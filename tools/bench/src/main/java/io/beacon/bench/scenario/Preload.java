package io.beacon.bench.scenario;

import org.jspecify.annotations.Nullable;

/** Orders that rest in each selected pair's book before the warm-up. For a pair in several preloads, the last applies. */
public final class Preload {
    public PairSelector pairs = PairSelector.ALL;
    public int orderCount;

    /** The distance from the mid price; by default the flow's passive offset. */
    public @Nullable Distribution offset;

    /** Starts an auction first, and puts each order on the other side of the mid price, so that all orders cross. */
    public boolean crossed;

    void validateValues(String key) {
        Checks.requireRange(key + "order_count", orderCount, 1, 100_000_000);
        if (offset != null) {
            offset.validateValues(key + "offset.");
        }
    }
}
