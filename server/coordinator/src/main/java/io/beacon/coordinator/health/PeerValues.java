package io.beacon.coordinator.health;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** One measurement of each member of a role, with which each of them is compared. */
final class PeerValues {
    private final double[] sortedValues;

    <T> PeerValues(Collection<T> members, ToDoubleFunction<T> getValue) {
        sortedValues = new double[members.size()];
        int index = 0;
        for (T member : members) {
            sortedValues[index++] = getValue.applyAsDouble(member);
        }
        Arrays.sort(sortedValues);
    }

    /** Returns the upper median of the values other than ownValue, which most of the other members do not exceed, or 0 without any. */
    double getMedianOfOthers(double ownValue) {
        if (sortedValues.length < 2) {
            return 0;
        }
        int index = (sortedValues.length - 1) / 2;
        return sortedValues[ownValue <= sortedValues[index] ? index + 1 : index];
    }
}
