package io.beacon.partition;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.Snapshot;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The running checkpoint stores of pairs that have left this partition. Each outlives the {@link CheckpointSchedule} that
 * planned it.
 */
final class FinalCheckpoints {
    private final CheckpointClient client;
    private final Int2ObjectHashMap<Environment.Cancellable> storesByPairId = new Int2ObjectHashMap<>();

    FinalCheckpoints(CheckpointClient client) {
        this.client = client;
    }

    boolean isStoring(int pairId) {
        return storesByPairId.containsKey(pairId);
    }

    void startStore(PairDefinition pair, Snapshot snapshot) {
        int pairId = pair.pairId();
        storesByPairId.put(pairId, client.storeCheckpoint(pair, snapshot, stored -> storesByPairId.remove(pairId)));
    }

    /** A pair that stayed here as a standby may return, and migrate again, before its final store has ended. */
    void cancelStore(int pairId) {
        Environment.Cancellable store = storesByPairId.remove(pairId);
        if (store != null) {
            store.cancel();
        }
    }

    void cancelAllStores() {
        storesByPairId.values().forEach(Environment.Cancellable::cancel);
        storesByPairId.clear();
    }
}
