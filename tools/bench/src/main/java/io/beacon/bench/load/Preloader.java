package io.beacon.bench.load;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Sends one thread's preload orders as fast as the cluster acknowledges them. */
final class Preloader {
    /** Consecutive orders from one session, which leave in one write. */
    private static final int BURST_ORDER_COUNT = 64;

    private static final class Assignment {
        final Trader trader;
        int remainingCount;

        Assignment(Trader trader) {
            this.trader = trader;
            remainingCount = trader.preloadOrderCount;
        }
    }

    private final CommandTracker tracker;
    private final RandomGenerator random;
    private final Queue<Assignment> assignments = new ArrayDeque<>();
    private int maxPendingCount;
    private long remainingCount;

    Preloader(Iterable<Trader> traders, CommandTracker tracker, RandomGenerator random) {
        this.tracker = tracker;
        this.random = random;
        for (Trader trader : traders) {
            if (trader.preloadOrderCount > 0) {
                assignments.add(new Assignment(trader));
                remainingCount += trader.preloadOrderCount;
            }
        }
    }

    /** Allows up to about pendingLimit orders without a result. */
    void start(int pendingLimit) {
        maxPendingCount = pendingLimit;
    }

    long getRemainingCount() {
        return remainingCount;
    }

    void sendOrders(long nowNanos) {
        while (!assignments.isEmpty() && tracker.getPool().getUsedCount() < maxPendingCount) {
            Assignment assignment = assignments.remove();
            int orderCount = Math.min(BURST_ORDER_COUNT, assignment.remainingCount);
            for (int index = 0; index < orderCount; index++) {
                Command command = tracker.createCommand(assignment.trader, nowNanos, nowNanos);
                if (command != null) {
                    assignment.trader.preparePreloadOrder(command, random);
                    tracker.submitCommand(command);
                }
            }
            remainingCount -= orderCount;
            assignment.remainingCount -= orderCount;
            if (assignment.remainingCount > 0) {
                assignments.add(assignment);
            }
        }
    }
}
