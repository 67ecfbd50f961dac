package io.beacon.sink;

import io.beacon.client.Report;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Collects the next batch on a feed client's thread while another thread writes the previous one. A full batch blocks the client. */
final class BatchBuffer implements AutoCloseable {
    private static final int MAX_ROW_COUNT = 100_000;

    private final boolean keepsUnfilledOrders;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition batchTaken = lock.newCondition();
    private Batch batch;
    private boolean closed;

    BatchBuffer(boolean keepsUnfilledOrders) {
        this.keepsUnfilledOrders = keepsUnfilledOrders;
        batch = new Batch();
    }

    /** Returns the listener for one pair's outcomes after storedCursor. */
    Consumer<Report> createListener(Cursor storedCursor) {
        return new PairListener(storedCursor);
    }

    Batch takeBatch() {
        lock.lock();
        try {
            Batch taken = batch;
            batch = new Batch();
            batchTaken.signalAll();
            return taken;
        } finally {
            lock.unlock();
        }
    }

    /** Unblocks the client's thread, so that the client can close. */
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            batchTaken.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private final class PairListener implements Consumer<Report> {
        private final Int2ObjectHashMap<AccountActivity> activityByAccountId = new Int2ObjectHashMap<>();
        private Cursor cursor;
        private @Nullable Report makerFill;

        PairListener(Cursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public void accept(Report outcome) {
            boolean fill = outcome.outcomeType() == OutcomeType.FILL;
            if (fill && outcome.placement() == Placement.RESTING) {
                makerFill = outcome; // The taker's fill is next, and no cursor may lie between the two.
                return;
            }
            lock.lock();
            try {
                while (!closed && batch.getRowCount() >= MAX_ROW_COUNT) {
                    batchTaken.awaitUninterruptibly();
                }
                if (fill) {
                    batch.addTrade(cursor, Objects.requireNonNull(makerFill), outcome);
                } else {
                    addOutcome(outcome);
                }
                Cursor next = cursor.advanceTo(outcome);
                batch.moveCursor(outcome.pairId(), cursor, next);
                cursor = next;
            } finally {
                lock.unlock();
            }
        }

        private void addOutcome(Report outcome) {
            if (outcome.outcomeType() == OutcomeType.CONTROL || outcome.accountId() == 0) {
                return;
            }
            if (outcome.outcomeType() == OutcomeType.CANCELLED && outcome.reason() == OutcomeReason.REQUESTED) {
                return; // It repeats the ack of a cancel, for the session that placed the order.
            }
            AccountActivity activity = activityByAccountId.get(outcome.accountId());
            if (activity == null) {
                activity = new AccountActivity();
                activityByAccountId.put(outcome.accountId(), activity);
                batch.addAccount(outcome.pairId(), outcome.accountId(), cursor);
            }
            if (!keepsUnfilledOrders
                    && Batch.isCancellation(outcome)
                    && outcome.filledQuantity() == 0
                    && activity.recordUnfilledOrder(outcome.timestampNanos())) {
                batch.removeOrder(outcome);
            } else {
                batch.addOutcome(cursor, outcome);
            }
        }
    }
}
