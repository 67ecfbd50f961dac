package io.beacon.cluster;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/** An immutable list of distinct, ascending identifiers, with 4 bytes for each and a binary search. Catalogs share it. Thread safe. */
final class SortedIds extends AbstractList<Integer> implements RandomAccess {
    private final int[] ids;

    private SortedIds(int[] ids) {
        this.ids = ids;
    }

    /** Returns ids itself if it is already an instance of this class. */
    static SortedIds sortIds(List<Integer> ids) {
        return ids instanceof SortedIds sorted ? sorted : sortIds(ids.stream().mapToInt(Integer::intValue));
    }

    static SortedIds sortIds(IntStream ids) {
        int[] sorted = ids.toArray();
        Arrays.sort(sorted);
        // IntStream.distinct would box every element.
        return new SortedIds(IntStream.range(0, sorted.length)
                .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                .map(index -> sorted[index])
                .toArray());
    }

    /** Returns a negative value if id is absent. */
    int findIndex(int id) {
        return Arrays.binarySearch(ids, id);
    }

    @Override
    public boolean contains(Object element) {
        return element instanceof Integer id && findIndex(id) >= 0;
    }

    @Override
    public Integer get(int index) {
        return ids[index];
    }

    @Override
    public int size() {
        return ids.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SortedIds sorted ? Arrays.equals(ids, sorted.ids) : super.equals(other);
    }

    /** Equals the hash code of any other list of these elements. */
    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }
}
