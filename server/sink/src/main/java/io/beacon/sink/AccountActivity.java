package io.beacon.sink;

import java.util.concurrent.TimeUnit;

/** Tells a trader's occasional cancel from a requote, for one account on one pair. */
final class AccountActivity {
    private static final int MAX_KEPT_ORDER_COUNT = 10;
    private static final long PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private int endedOrderCount;
    private long lastEndNanos;

    /** Records that an order has ended without a fill. Returns whether too many have, without a pause. */
    boolean recordUnfilledOrder(long timestampNanos) {
        if (timestampNanos - lastEndNanos >= PAUSE_NANOS) {
            endedOrderCount = 0;
        }
        lastEndNanos = timestampNanos;
        endedOrderCount = Math.min(endedOrderCount, MAX_KEPT_ORDER_COUNT) + 1;
        return endedOrderCount > MAX_KEPT_ORDER_COUNT;
    }
}
