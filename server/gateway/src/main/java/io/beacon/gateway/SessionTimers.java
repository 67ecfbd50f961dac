package io.beacon.gateway;

import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A timer wheel for the sessions of a shard. It counts ticks, so a pause of this process expires no timeout. Sessions that
 * connected together are due together, and thousands of visits in one round would delay commands, so a tick runs in slices.
 */
final class SessionTimers {
    private static final int BUCKET_COUNT = 64;
    private static final int MIN_SLICE_LENGTH = 128;
    private static final int MAX_SLICE_COUNT = 32;
    private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long NOT_SCHEDULED = Long.MAX_VALUE;

    final class Timer {
        private @Nullable Runnable task;
        private long dueTickCount = NOT_SCHEDULED;

        /** Bit i is set while bucket i, or the due part of it, contains this timer. */
        private long bucketMask;

        private Timer(Runnable task) {
            this.task = task;
        }

        /** Runs the task once, after at most the positive delayTickCount. An earlier request stays in effect. */
        void scheduleWithin(long delayTickCount) {
            long requestedTickCount = tickCount + Math.min(delayTickCount, BUCKET_COUNT - 1);
            if (requestedTickCount < dueTickCount) {
                dueTickCount = requestedTickCount;
                int bucketIndex = getBucketIndex(requestedTickCount);
                if ((bucketMask & (1L << bucketIndex)) == 0) {
                    bucketMask |= 1L << bucketIndex;
                    buckets.get(bucketIndex).addLast(this);
                }
            }
        }

        /** The task never runs again. */
        void close() {
            task = null;
        }
    }

    private final Environment environment;
    private final List<ArrayDeque<Timer>> buckets =
            Stream.generate(ArrayDeque<Timer>::new).limit(BUCKET_COUNT).toList();
    private final Runnable sliceTask = this::onSliceTimer;
    private long tickCount;
    private int sliceLength;
    private boolean sliceScheduled;

    SessionTimers(Environment environment) {
        this.environment = environment;
    }

    Timer createTimer(Runnable task) {
        return new Timer(task);
    }

    long getTickCount() {
        return tickCount;
    }

    /** First completes the previous tick, if long rounds have delayed it. */
    void startTick() {
        runTimers(Integer.MAX_VALUE);
        tickCount++;
        sliceLength = Math.max(MIN_SLICE_LENGTH, getDueTimers().size() / MAX_SLICE_COUNT);
        runSlice();
    }

    private void onSliceTimer() {
        sliceScheduled = false;
        runSlice();
    }

    private void runSlice() {
        runTimers(sliceLength);
        if (!getDueTimers().isEmpty() && !sliceScheduled) {
            sliceScheduled = true;
            environment.schedule(SLICE_INTERVAL_NANOS, sliceTask);
        }
    }

    private void runTimers(int maxTimerCount) {
        ArrayDeque<Timer> timers = getDueTimers();
        for (int count = 0; count < maxTimerCount && !timers.isEmpty(); count++) {
            Timer timer = timers.removeFirst();
            timer.bucketMask &= ~(1L << getBucketIndex(tickCount));
            if (timer.dueTickCount == tickCount && timer.task != null) {
                timer.dueTickCount = NOT_SCHEDULED;
                timer.task.run();
            }
        }
    }

    private ArrayDeque<Timer> getDueTimers() {
        return buckets.get(getBucketIndex(tickCount));
    }

    private static int getBucketIndex(long tickCount) {
        return (int) (tickCount % BUCKET_COUNT);
    }
}
