package io.beacon.systemtests;

import java.lang.management.ManagementFactory;

/** Keeps one thread runnable. Its CPU time follows real time on an idle machine, and is slower on a contended one. */
final class CpuAvailabilityProbe implements AutoCloseable {
    private final long startNanos = System.nanoTime();
    private final Thread thread = new Thread(this::spinUntilClosed, "cpu-availability-probe");
    private volatile boolean closed;

    CpuAvailabilityProbe() {
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns the thread's CPU time divided by the elapsed time. Call before {@link #close}. */
    double computeCpuFraction() {
        long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
        if (cpuNanos <= 0) {
            throw new IllegalStateException("the JVM reports no CPU time for the thread: cpuNanos=" + cpuNanos);
        }
        return (double) cpuNanos / (System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void spinUntilClosed() {
        while (!closed) {
            Thread.onSpinWait();
        }
    }
}
