package io.beacon.coordinator.election;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.RunClock;
import java.util.Map;

/**
 * Decides whether a leader's state is known to be current. The store's client ends a term after two thirds of the session timeout
 * without contact, which precedes the next election unless this process was paused for the last third. After such a pause, only a
 * write that the store accepts shows that there is no successor.
 */
public final class LeadershipCheck {
    private static final String KEY = "leadership-check";

    private final RunClock clock;
    private final long maxPauseMillis;
    private final StoredRecord record;
    private long lastRunNanos;
    private int pendingWriteCount;

    public LeadershipCheck(CoordinatorContext context, CoordinatorStore store) {
        clock = context.elapsedClock;
        maxPauseMillis = context.settings.zookeeperSessionTimeoutMillis() / 3;
        record = new StoredRecord(store, KEY, Map::of);
        lastRunNanos = clock.getNanos();
    }

    /** Call in each round. */
    public void detectPause() {
        if (clock.hasElapsed(lastRunNanos, maxPauseMillis)) {
            pendingWriteCount++;
            record.writeDocument(() -> pendingWriteCount--);
        }
        lastRunNanos = clock.getNanos();
    }

    public boolean isConfirmed() {
        detectPause();
        return pendingWriteCount == 0;
    }
}
