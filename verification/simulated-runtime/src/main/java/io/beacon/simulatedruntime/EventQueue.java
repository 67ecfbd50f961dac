package io.beacon.simulatedruntime;

import java.util.PriorityQueue;

/** Simulated time and the actions that are due in it. Actions with equal times run in insertion order. */
final class EventQueue {
    /** Not zero, so that code that mistakes a monotonic timestamp for a duration fails. */
    static final long START_NANOS = 1_000_000_000_000L;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos = START_NANOS;
    private long nextSequence;

    long getNowNanos() {
        return nowNanos;
    }

    long getScheduledCount() {
        return nextSequence;
    }

    /** Returns the time delayNanos from now, saturated at Long.MAX_VALUE. */
    long getDeadlineNanos(long delayNanos) {
        return nowNanos + Math.min(Math.max(delayNanos, 0), Long.MAX_VALUE - nowNanos);
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(getDeadlineNanos(delayNanos), nextSequence++, action));
    }

    /** Runs the next action if it is due by deadlineNanos. Otherwise advances to the deadline and returns false. */
    boolean runNext(long deadlineNanos) {
        Event event = events.peek();
        if (event == null || event.timeNanos() > deadlineNanos) {
            nowNanos = deadlineNanos;
            return false;
        }
        events.poll();
        nowNanos = event.timeNanos();
        event.action().run();
        return true;
    }
}
