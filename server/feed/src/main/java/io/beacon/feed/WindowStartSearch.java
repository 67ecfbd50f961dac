package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.ReplayResources;
import org.jspecify.annotations.Nullable;

/** Finds, by a binary search of a pair's checkpoints, a late outcome up to which every timestamp precedes startNanos. */
final class WindowStartSearch {
    final long startNanos;
    private final PairDefinition pair;
    private final ReplayResources replays;
    private final int precisionCount;
    private long cursor;
    private long lowSequence;
    private long highSequence;
    private @Nullable CheckpointReplay load;
    private boolean loaded;

    /** The search of (cursor, lastSequence] ends when at most precisionCount outcomes remain. */
    WindowStartSearch(
            PairDefinition pair,
            ReplayResources replays,
            long startNanos,
            long cursor,
            long lastSequence,
            int precisionCount) {
        this.pair = pair;
        this.replays = replays;
        this.startNanos = startNanos;
        this.cursor = cursor;
        this.precisionCount = precisionCount;
        lowSequence = cursor;
        highSequence = lastSequence;
    }

    /** Returns the result, which is the initial cursor if no later checkpoint is old enough. */
    long getCursor() {
        return cursor;
    }

    /** Returns true once the search has ended. */
    boolean continueSearch() {
        if (load != null && !loaded && load.getFailure() == null) {
            return false;
        }
        close();
        if (highSequence - lowSequence <= precisionCount) {
            return true;
        }
        if (replays.canStartReplay(pair.pairId())) {
            long sequence = (lowSequence + highSequence) >>> 1;
            loaded = false;
            load = replays.startInlineReplay(pair, sequence, replayer -> onCheckpoint(sequence, replayer.getState()));
        }
        return false;
    }

    void close() {
        if (load != null) {
            load.close();
            load = null;
        }
    }

    private void onCheckpoint(long maxSequence, PairState state) {
        loaded = true;
        if (state.getLastEntryMark().timestampNanos()
                        + state.getTimestampBounds().getMaxDecreaseNanos()
                < startNanos) {
            cursor = Math.max(cursor, state.getOutcomeSequence());
            lowSequence = maxSequence;
        } else {
            highSequence = state.getOutcomeSequence() - 1;
        }
    }
}
