package io.beacon.runtime.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Covers the default clock, which ConnectionBurstTest replaces. */
class TimeSlicedQueueTest {
    private static final int SLICE_MICROS = 100;

    /** With this otherWorkFactor, a stall of the thread does not lengthen the slice. */
    @Test
    void shouldEndASliceByTheBusyTimeOfTheLoop() {
        TimeSlicedQueue queue = new TimeSlicedQueue(new EventLoop("unused"), SLICE_MICROS, Integer.MAX_VALUE);
        queue.addTask(TimeSlicedQueueTest::spinForOneSlice);
        queue.addTask(() -> {});

        assertThat(queue.runTasks()).isTrue();
        assertThat(queue.hasTasks()).isTrue();
        assertThat(queue.runTasks()).isTrue();
        assertThat(queue.hasTasks()).isFalse();
    }

    private static void spinForOneSlice() {
        long endNanos = System.nanoTime() + MICROSECONDS.toNanos(SLICE_MICROS);
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
