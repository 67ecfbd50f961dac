package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import java.util.HashMap;
import java.util.Map;

/** What the policy remembers of one pair's migrations, so that it neither repeats a failure nor oscillates. */
final class PairHistory {
    private static final int MAX_DOUBLING_COUNT = 6;
    /** A pair that leaves within this many cool-down periods of its return has returned too early. */
    private static final int RECURRENCE_FACTOR = 4;

    private static final int OVERLOAD_COOL_DOWN_DIVISOR = 10;
    /** Covers a wait for other migrations and one retry. Afterwards, noise in the loads must not start a move. */
    private static final long NEW_SURGE_NANOS = MILLISECONDS.toNanos(700);

    private final PolicySettings settings;
    private final Map<Integer, Long> exclusionEndNanos = new HashMap<>();
    private long retryNanos = Long.MIN_VALUE;
    private int abortCount;
    private int earlyReturnCount;
    private long movedNanos = Long.MIN_VALUE;
    private boolean returned;
    private boolean hot;
    private long surgeNanos;
    private int surgeMoveCount;

    PairHistory(PolicySettings settings) {
        this.settings = settings;
    }

    void recordState(SurgeDetector.State state, long nowNanos) {
        if (state.isHot() && !hot) {
            surgeNanos = nowNanos;
            surgeMoveCount = 0;
        }
        hot = state.isHot();
    }

    /** Returns whether the pair has just become hot, and has not moved since. */
    boolean isNewSurge(long nowNanos) {
        return hot && movedNanos < surgeNanos && nowNanos - surgeNanos < NEW_SURGE_NANOS;
    }

    void recordCompletion(Trigger trigger, long nowNanos) {
        if (returned && (trigger == Trigger.SURGE || trigger == Trigger.OVERLOAD)) {
            boolean early = nowNanos - movedNanos < RECURRENCE_FACTOR * getCoolDownNanos();
            earlyReturnCount = early ? Math.min(earlyReturnCount + 1, MAX_DOUBLING_COUNT) : 0;
        }
        returned = trigger == Trigger.RETURN;
        movedNanos = nowNanos;
        surgeMoveCount = Math.min(surgeMoveCount + 1, MAX_DOUBLING_COUNT);
        abortCount = 0;
    }

    void recordAbort(int targetPartitionId, long nowNanos) {
        exclusionEndNanos.put(targetPartitionId, nowNanos + MILLISECONDS.toNanos(settings.targetExclusionMillis()));
        holdUntil(nowNanos + (MILLISECONDS.toNanos(settings.retryDelayMillis()) << abortCount));
        abortCount = Math.min(abortCount + 1, MAX_DOUBLING_COUNT);
    }

    void holdUntil(long endNanos) {
        retryNanos = Math.max(retryNanos, endNanos);
    }

    boolean isHeld(long nowNanos) {
        return nowNanos < retryNanos;
    }

    boolean isExcluded(int partitionId, long nowNanos) {
        return nowNanos < exclusionEndNanos.getOrDefault(partitionId, Long.MIN_VALUE);
    }

    /** Returns whether the pair has stayed on its partition for its cool-down period. */
    boolean isSettled(long nowNanos) {
        return movedNanos <= nowNanos - getCoolDownNanos();
    }

    /**
     * An overload justifies another move sooner: one decided during a ramp can turn out to be wrong. The delay doubles
     * with each move of a surge, because pairs would otherwise keep exchanging places when every partition is too slow.
     */
    boolean canLeaveOverload(long nowNanos) {
        return movedNanos
                <= nowNanos - ((getCoolDownNanos() / OVERLOAD_COOL_DOWN_DIVISOR) << Math.max(0, surgeMoveCount - 1));
    }

    long getCoolDownNanos() {
        return MILLISECONDS.toNanos(settings.coolDownMillis()) << earlyReturnCount;
    }
}
