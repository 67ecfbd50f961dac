package io.beacon.partition.checkpoint;

import io.beacon.partition.matcher.PairReplica;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The running checkpoint stores of pairs that have left this partition. Each outlives the {@link CheckpointSchedule} that
 * planned it.
 */
public final class FinalCheckpoints {
    private final CheckpointClient client;
    private final Int2ObjectHashMap<Environment.Cancellable> storesByPairId = new Int2ObjectHashMap<>();

    public FinalCheckpoints(CheckpointClient client) {
        this.client = client;
    }

    boolean canStartStore(int pairId) {
        return !storesByPairId.containsKey(pairId) && storesByPairId.size() < CheckpointPermits.MAX_STORE_COUNT;
    }

    void startStore(PairReplica replica) {
        int pairId = replica.getPairId();
        replica.requestSnapshot(snapshot -> {
            if (!canStartStore(pairId)) {
                replica.closeSnapshot(snapshot);
                return;
            }
            storesByPairId.put(
                    pairId,
                    client.storeCheckpoint(
                            replica.getDefinition(),
                            snapshot,
                            replica::closeSnapshot,
                            stored -> storesByPairId.remove(pairId)));
        });
    }

    /** A pair that stayed here as a standby may return, and migrate again, before its final store has ended. */
    public void cancelStore(int pairId) {
        Environment.Cancellable store = storesByPairId.remove(pairId);
        if (store != null) {
            store.cancel();
        }
    }

    public void cancelAllStores() {
        storesByPairId.values().forEach(Environment.Cancellable::cancel);
        storesByPairId.clear();
    }
}
