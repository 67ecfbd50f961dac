package io.beacon.coordinator;

import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.RunClock;
import java.util.Map;
import java.util.TreeMap;

/**
 * Repeats each requested TRADING_STATUS entry until the owner reports that status. The journal is the only durable
 * record of a status, so that a store restored from an old copy cannot reopen a halted pair.
 */
final class TradingStatusChanges {
    private static final long REPEAT_MILLIS = 500;

    private static final class Change {
        final PairView pair;
        final TradingStatus status;
        final Runnable onApplied;
        final long startNanos;
        long sentNanos = RunClock.NEVER;

        Change(PairView pair, TradingStatus status, Runnable onApplied, long startNanos) {
            this.pair = pair;
            this.status = status;
            this.onApplied = onApplied;
            this.startNanos = startNanos;
        }
    }

    private final CoordinatorContext context;
    private final Map<Integer, Change> changes = new TreeMap<>();

    TradingStatusChanges(CoordinatorContext context) {
        this.context = context;
    }

    /** Returns false if another change of the pair is pending. A change is dropped when its request times out. */
    boolean startChange(PairView pair, TradingStatus status, Runnable onApplied) {
        return changes.putIfAbsent(pair.getId(), new Change(pair, status, onApplied, context.clock.getNanos())) == null;
    }

    void advanceChanges() {
        changes.values().removeIf(this::advanceChange);
    }

    private boolean advanceChange(Change change) {
        PairCopy owner = context.failures.findOwner(change.pair);
        if (owner != null && owner.tradingStatus == change.status.value()) {
            change.onApplied.run();
            return true;
        }
        if (owner != null && context.clock.hasElapsed(change.sentNanos, REPEAT_MILLIS)) {
            change.sentNanos = context.clock.getNanos();
            context.instructions.sendTradingStatus(owner, change.status);
        }
        return context.clock.hasElapsed(change.startNanos, PendingRequests.TIMEOUT_MILLIS);
    }
}
