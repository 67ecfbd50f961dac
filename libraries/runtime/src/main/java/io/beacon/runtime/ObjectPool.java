package io.beacon.runtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Reusable objects of one thread, created on demand. The free object with the lowest index is used next. A light load
 * therefore reuses a few cached objects, and a backlog lies in allocation order, which the processor prefetches. A free
 * list would shuffle it, and each step through a long queue would miss the cache. See journal/overload.md.
 */
public final class ObjectPool<T> {
    private final List<T> objects = new ArrayList<>();
    private final BitSet usedIndexes = new BitSet();
    private final IntFunction<T> createObject;
    /** No lower index is free. */
    private int searchStartIndex;

    private int usedCount;

    /** createObject receives the index under which the object is released. */
    public ObjectPool(int initialCount, IntFunction<T> createObject) {
        this.createObject = createObject;
        while (objects.size() < initialCount) {
            objects.add(createObject.apply(objects.size()));
        }
    }

    public T acquireObject() {
        int index = usedIndexes.nextClearBit(searchStartIndex);
        if (index == objects.size()) {
            objects.add(createObject.apply(index));
        }
        usedIndexes.set(index);
        searchStartIndex = index + 1;
        usedCount++;
        return objects.get(index);
    }

    public void releaseObject(int index) {
        if (!usedIndexes.get(index)) {
            throw new IllegalStateException("object is not in use: index=" + index);
        }
        usedIndexes.clear(index);
        searchStartIndex = Math.min(searchStartIndex, index);
        usedCount--;
    }

    public T getObject(int index) {
        return objects.get(index);
    }

    public int getUsedCount() {
        return usedCount;
    }

    public List<T> listUsedObjects() {
        return usedIndexes.stream().mapToObj(objects::get).toList();
    }
}
