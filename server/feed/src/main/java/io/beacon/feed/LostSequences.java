package io.beacon.feed;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** For each pair, the highest outcome sequence that this process has held from entries that the journal has lost. Thread safe. */
public final class LostSequences {
    private final Map<Integer, Long> sequencesByPairId = new ConcurrentHashMap<>();

    public void recordLoss(int pairId, long lastSequence) {
        sequencesByPairId.merge(pairId, lastSequence, Math::max);
    }

    /** Returns whether sequence may identify both a lost outcome and a current one. */
    public boolean isAmbiguous(int pairId, long sequence) {
        return sequence <= sequencesByPairId.getOrDefault(pairId, -1L);
    }
}
