package io.beacon.coordinator;

import java.util.HashMap;
import java.util.Map;

/**
 * Delays an {@link ActingLeader}'s takeover of a pair that running partitions keep losing. A leader on the other side of a
 * network split is probably taking it, and the two would otherwise take it from each other several times per second.
 */
final class TakeoverBackoff {
    private static final class PairBackoff {
        int lossCount;
        boolean lost;
        long lostNanos;
    }

    private final CoordinatorContext context;
    private final Map<Integer, PairBackoff> backoffsByPairId = new HashMap<>();

    TakeoverBackoff(CoordinatorContext context) {
        this.context = context;
    }

    /**
     * Call in each round. Returns true while the pair's takeover must wait. The first loss has no delay, because a failed
     * handoff or the last order of a deposed leader can cause it. The delay does not grow, because the pair has no
     * owner during it if the other side has failed.
     */
    boolean checkDelay(PairCopy lastOwner) {
        PairBackoff backoff = backoffsByPairId.computeIfAbsent(lastOwner.pair.getId(), pairId -> new PairBackoff());
        boolean lost =
                context.failures.isRunning(lastOwner.partition) && context.failures.findOwner(lastOwner.pair) == null;
        if (lost && !backoff.lost) {
            backoff.lostNanos = context.clock.getNanos();
            backoff.lossCount++;
        }
        backoff.lost = lost;
        return lost
                && backoff.lossCount > 1
                && !context.clock.hasElapsed(backoff.lostNanos, context.settings.zookeeperSessionTimeoutMillis());
    }

    void clearDelays() {
        backoffsByPairId.clear();
    }
}
