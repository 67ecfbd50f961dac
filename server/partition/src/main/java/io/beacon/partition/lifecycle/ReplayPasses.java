package io.beacon.partition.lifecycle;

/**
 * Decides when a takeover fences. An impaired owner serves until then, while commands wait for whatever the successor replays
 * afterwards. Each pass therefore replays the entries that were committed at its start, for as long as the passes get shorter.
 */
final class ReplayPasses {
    /** The passes together then have at most four times the entries of the first. */
    private static final double MAX_PASS_RATIO = 0.75;

    private long passEndSequence;
    private long passEntryCount = Long.MAX_VALUE;

    /** Returns true once at most maxBacklogCount entries remain, or a pass has gained too little on the owner. */
    boolean checkCompletion(long appliedSequence, long committedSequence, int maxBacklogCount) {
        long backlogCount = committedSequence - appliedSequence;
        if (backlogCount <= maxBacklogCount) {
            return true;
        }
        if (appliedSequence >= passEndSequence) {
            if (backlogCount > MAX_PASS_RATIO * passEntryCount) {
                return true;
            }
            passEndSequence = committedSequence;
            passEntryCount = backlogCount;
        }
        return false;
    }
}
