package io.beacon.journal.recovery;

import java.util.function.IntToLongFunction;

/**
 * The highest known disk generation of each replica of a group. A replica raises its own whenever the group may continue
 * without committed entries, so a disk with a lower one may hold entries whose sequences have been reused.
 */
public record DiskGenerations(long first, long second, long third) {
    public interface Encoder {
        void putGenerations(long first, long second, long third);
    }

    public static final DiskGenerations INITIAL = new DiskGenerations(0, 0, 0);

    public static DiskGenerations createFrom(IntToLongFunction generationByReplicaIndex) {
        return new DiskGenerations(
                generationByReplicaIndex.applyAsLong(0),
                generationByReplicaIndex.applyAsLong(1),
                generationByReplicaIndex.applyAsLong(2));
    }

    public void encodeTo(Encoder encoder) {
        encoder.putGenerations(first, second, third);
    }

    long getGeneration(int replicaIndex) {
        return replicaIndex == 0 ? first : replicaIndex == 1 ? second : third;
    }

    public long getMaxGeneration() {
        return Math.max(first, Math.max(second, third));
    }

    DiskGenerations withGeneration(int replicaIndex, long generation) {
        return createFrom(index -> index == replicaIndex ? generation : getGeneration(index));
    }

    DiskGenerations mergeGenerations(DiskGenerations other) {
        return createFrom(index -> Math.max(getGeneration(index), other.getGeneration(index)));
    }
}
