package io.beacon.snapshot;

import java.util.ArrayList;
import java.util.List;

/**
 * Thins a pair's checkpoints. No gap grows beyond MAX_GAP_FACTOR times its distance from the newest, so their number grows with the
 * logarithm of the length of the log.
 */
final class CheckpointRetention {
    private static final int MAX_GAP_FACTOR = 3;

    private CheckpointRetention() {}

    /** Removes and returns those that are not needed, and never one of the newest retainedCount. checkpoints is in ascending order. */
    static List<CheckpointId> removeUnneeded(List<CheckpointId> checkpoints, int retainedCount) {
        List<CheckpointId> removed = new ArrayList<>();
        for (int index = checkpoints.size() - retainedCount - 1; index >= 0; index--) {
            long previousSequence = index == 0 ? 0 : checkpoints.get(index - 1).appliedSequence();
            if (isGapPermitted(checkpoints, previousSequence, index + 1)) {
                removed.add(checkpoints.remove(index));
            }
        }
        return removed;
    }

    /** Returns whether a checkpoint before all of checkpoints would be retained. The list is in ascending order, and not empty. */
    static boolean needsOlderCheckpoint(List<CheckpointId> checkpoints) {
        return !isGapPermitted(checkpoints, 0, 0);
    }

    private static boolean isGapPermitted(List<CheckpointId> checkpoints, long startSequence, int endIndex) {
        long endSequence = checkpoints.get(endIndex).appliedSequence();
        long newestSequence = checkpoints.get(checkpoints.size() - 1).appliedSequence();
        return endSequence - startSequence <= MAX_GAP_FACTOR * (newestSequence - endSequence);
    }
}
