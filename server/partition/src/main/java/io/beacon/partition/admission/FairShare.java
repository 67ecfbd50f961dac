package io.beacon.partition.admission;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Max-min fair division: what one consumer does not demand, the others share equally. */
final class FairShare {
    private double[] sortedDemands = new double[0];

    /** Returns one limit for all consumers. What all their demands leave of total is divided by growingCount and added. */
    <T> double computeLimit(double total, List<T> consumers, ToDoubleFunction<T> getDemand, int growingCount) {
        int consumerCount = consumers.size();
        if (sortedDemands.length < consumerCount) {
            sortedDemands = new double[consumerCount];
        }
        for (int index = 0; index < consumerCount; index++) {
            sortedDemands[index] = getDemand.applyAsDouble(consumers.get(index));
        }
        Arrays.sort(sortedDemands, 0, consumerCount);
        double remainder = total;
        double limit = total;
        for (int index = 0; index < consumerCount; index++) {
            limit = remainder / (consumerCount - index);
            if (sortedDemands[index] > limit) {
                break;
            }
            remainder -= sortedDemands[index];
            limit = sortedDemands[index] + remainder / growingCount;
        }
        return limit;
    }
}
