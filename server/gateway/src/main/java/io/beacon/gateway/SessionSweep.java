package io.beacon.gateway;

import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Passes each tick to every open session, and sums their buffered bytes. A visit costs several cache misses, so thousands
 * in one round would delay the shard's commands by milliseconds. A sweep therefore runs in slices.
 */
final class SessionSweep {
    private static final int MIN_SLICE_LENGTH = 128;
    private static final int MAX_SLICE_COUNT = 32;
    private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Environment environment;
    private final LongConsumer onComplete;
    private final ArrayDeque<Session> sessions = new ArrayDeque<>();
    private final Runnable sliceTask = this::onSliceTimer;
    private int remainingCount;
    private long bufferedBytes;
    private boolean timerScheduled;

    /** onComplete receives the sum of each sweep. */
    SessionSweep(Environment environment, LongConsumer onComplete) {
        this.environment = environment;
        this.onComplete = onComplete;
    }

    /** The first sweep after the session has closed removes it. */
    void addSession(Session session) {
        sessions.addLast(session);
    }

    /** First completes the previous sweep, if long rounds have delayed it. */
    void startSweep() {
        visitSessions(remainingCount);
        remainingCount = sessions.size();
        runSlice();
    }

    private void onSliceTimer() {
        timerScheduled = false;
        runSlice();
    }

    private void runSlice() {
        visitSessions(Math.min(remainingCount, Math.max(MIN_SLICE_LENGTH, sessions.size() / MAX_SLICE_COUNT)));
        if (remainingCount > 0 && !timerScheduled) {
            timerScheduled = true;
            environment.schedule(SLICE_INTERVAL_NANOS, sliceTask);
        }
    }

    private void visitSessions(int sessionCount) {
        for (int index = 0; index < sessionCount; index++) {
            Session session = sessions.removeFirst();
            if (!session.isClosed()) {
                session.onTick();
                bufferedBytes += session.getBufferedBytes();
                sessions.addLast(session);
            }
        }
        remainingCount -= sessionCount;
        if (sessionCount > 0 && remainingCount == 0) {
            onComplete.accept(bufferedBytes);
            bufferedBytes = 0;
        }
    }
}
