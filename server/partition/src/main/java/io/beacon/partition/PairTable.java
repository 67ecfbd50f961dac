package io.beacon.partition;

import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pairs of a partition, and the round robin that shares the thread between them. */
final class PairTable {
    interface FailureListener {
        void onPairFailure(int pairId, String cause);
    }

    private static final Logger LOG = LoggerFactory.getLogger(PairTable.class);

    private final FailureListener failureListener;
    private final Int2ObjectHashMap<HostedPair> pairsById = new Int2ObjectHashMap<>();
    private final int sliceWorkUnits;
    private final int roundWorkUnits;
    /** Replaced, never modified, so that a pair may change its role during an iteration. */
    private HostedPair[] pairs = new HostedPair[0];

    private boolean changed;

    PairTable(PartitionSettings settings, FailureListener failureListener) {
        this.failureListener = failureListener;
        sliceWorkUnits = settings.sliceWorkUnits();
        roundWorkUnits = settings.roundWorkUnits();
    }

    HostedPair[] getPairs() {
        return pairs;
    }

    @Nullable
    HostedPair findPair(int pairId) {
        return pairsById.get(pairId);
    }

    /** Adds a pair, or replaces the one with its pairId. */
    void putPair(HostedPair pair) {
        removePair(pair.getPairId());
        pairsById.put(pair.getPairId(), pair);
        pairs = Arrays.copyOf(pairs, pairs.length + 1);
        pairs[pairs.length - 1] = pair;
    }

    void removePair(int pairId) {
        HostedPair removed = pairsById.remove(pairId);
        HostedPair[] remaining = new HostedPair[pairsById.size()];
        int count = 0;
        for (HostedPair pair : pairs) {
            if (pair != removed) {
                remaining[count++] = pair;
            }
        }
        pairs = remaining;
        changed = true;
    }

    /** Drops a copy that cannot continue here. The other pairs are unaffected. */
    void failPair(HostedPair pair, String cause) {
        LOG.error("dropped a pair: pairId={}, role={}, cause={}", pair.getPairId(), pair.getRole(), cause);
        pair.release();
        failureListener.onPairFailure(pair.getPairId(), cause);
    }

    void markChanged() {
        changed = true;
    }

    /** Returns whether a role has changed since the last call. */
    boolean takeChanged() {
        boolean result = changed;
        changed = false;
        return result;
    }

    void flushFeeds() {
        for (HostedPair pair : pairs) {
            if (pair instanceof OwnedPair owned) {
                owned.publisher.flushFeeds();
            }
        }
    }

    /** Sequences, matches and publishes. Each pair with committed entries gets equal slices until the round ends. */
    boolean runRound() {
        for (HostedPair pair : pairs) {
            if (pair instanceof OwnedPair owned) {
                owned.sequenceCommands();
            }
        }
        int remainingUnits = roundWorkUnits;
        boolean hasWork;
        do {
            hasWork = false;
            for (HostedPair pair : pairs) {
                PairReplica replica = pair.getReplica();
                if (replica != null && replica.hasUnappliedEntries() && tryApplySlice(pair, replica)) {
                    if (replica.hasUnappliedEntries()) {
                        hasWork = true;
                        remainingUnits -= sliceWorkUnits;
                    }
                }
            }
        } while (hasWork && remainingUnits > 0);
        for (HostedPair pair : pairs) {
            hasWork |= pair.finishRound();
        }
        return hasWork;
    }

    private boolean tryApplySlice(HostedPair pair, PairReplica replica) {
        try {
            replica.applySlice(sliceWorkUnits);
            return true;
        } catch (RuntimeException e) {
            LOG.error("cannot apply an entry: pairId={}", pair.getPairId(), e);
            failPair(pair, e.toString());
            return false;
        }
    }
}
