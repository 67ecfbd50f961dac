package io.beacon.bench.load;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** Draws items in proportion to their weights, by binary search of the cumulative weights. */
final class WeightedChoice<T> {
    private final List<T> items;
    private final double[] cumulativeWeights;

    WeightedChoice(List<T> items, ToDoubleFunction<T> weigher) {
        this.items = List.copyOf(items);
        cumulativeWeights = new double[items.size()];
        double total = 0;
        for (int index = 0; index < items.size(); index++) {
            total += weigher.applyAsDouble(items.get(index));
            cumulativeWeights[index] = total;
        }
    }

    double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }

    T drawItem(RandomGenerator random) {
        double point = random.nextDouble() * getTotalWeight();
        int low = 0;
        int high = cumulativeWeights.length - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (point < cumulativeWeights[middle]) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return items.get(low);
    }
}
