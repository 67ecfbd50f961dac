package io.beacon.coordinator.view;

import java.util.Set;

/**
 * A fact that the leader issues in numbered revisions, and that a pair's owner journals unless its log has that revision or a
 * higher one. A catalog whose log has lost entries can be behind the pair, so a higher revision there confirms nothing.
 */
public enum PairRevision {
    SETTINGS,
    TRADING_STATUS,
    ACCESS;

    /** Every copy applies only committed entries, so any copy's report shows a revision of the pair's log. */
    public long getHighestReported(PairView pair) {
        return pair.copies.stream().mapToLong(this::getReported).max().orElse(0);
    }

    /** Returns whether the pair would ignore newestRevision, so that the leader must issue one above the pair's. */
    public boolean isAhead(PairView pair, long newestRevision) {
        return getHighestReported(pair) > newestRevision;
    }

    /** issuedRevisions are those that contain a change: its own, and later ones of the same leader. */
    public boolean isApplied(PairView pair, Set<Long> issuedRevisions) {
        return issuedRevisions.contains(getHighestReported(pair));
    }

    private long getReported(PairCopy copy) {
        return switch (this) {
            case SETTINGS -> copy.rulesRevision;
            case TRADING_STATUS -> copy.statusRevision;
            case ACCESS -> copy.accessRevision;
        };
    }
}
