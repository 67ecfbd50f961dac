package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The token bucket that automatic migrations and takeovers from running partitions share. A move adds load, which can look
 * like a reason for another move, so their number is bounded whatever the measurements say.
 */
public final class MoveBudget {
    /** Each priority leaves a third of the capacity to each higher one. */
    public enum Priority {
        /** A hot pair's migration, or the evacuation of a slow partition. */
        SURGE(0),
        /** A migration from an overloaded partition, or a takeover from one that still runs. */
        RELIEF(1),
        /** A migration for which no command is waiting. */
        REBALANCE(2);

        private final int reservedShareCount;

        Priority(int reservedShareCount) {
            this.reservedShareCount = reservedShareCount;
        }
    }

    private static final int SHARE_COUNT = Priority.values().length;
    private static final int MIN_MOVES_PER_SHARE = 5;
    private static final long REFILL_NANOS = SECONDS.toNanos(120);

    private final LongSupplier clockNanos;
    private final IntSupplier partitionCount;
    private double spentCount;
    private long refilledNanos;

    public MoveBudget(LongSupplier clockNanos, IntSupplier partitionCount) {
        this.clockNanos = clockNanos;
        this.partitionCount = partitionCount;
        refilledNanos = clockNanos.getAsLong();
    }

    /** Returns how many moves of this priority may start now. */
    public int countAvailableMoves(Priority priority) {
        int movesPerShare = Math.max(MIN_MOVES_PER_SHARE, partitionCount.getAsInt());
        long nowNanos = clockNanos.getAsLong();
        double refilledFraction = (double) (nowNanos - refilledNanos) / REFILL_NANOS;
        spentCount = Math.max(0, spentCount - refilledFraction * SHARE_COUNT * movesPerShare);
        refilledNanos = nowNanos;
        return (int) Math.max(0, (SHARE_COUNT - priority.reservedShareCount) * movesPerShare - spentCount);
    }

    public boolean tryAcquireMove(Priority priority) {
        if (countAvailableMoves(priority) == 0) {
            return false;
        }
        spentCount++;
        return true;
    }

    /** Returns the token of a move that has proved to be necessary. */
    public void refundMove() {
        spentCount = Math.max(0, spentCount - 1);
    }
}
