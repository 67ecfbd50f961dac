package io.beacon.runtime.loop;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The load of a thread that shares a listener. The acceptor gives each connection to the thread with the lowest. */
public final class ThreadLoad {
    /** A new connection's rate is unknown. About this many active traders saturate a thread. */
    private static final double CONNECTIONS_PER_THREAD = 1000;

    /** Below this utilization only connections count, since idle ones become active later. */
    private static final double IGNORED_UTILIZATION = 0.5;

    private static final double RESERVE_UTILIZATION = 0.35;

    /** Longer than a burst of logins, which is no lasting load. */
    private static final long SMOOTHING_NANOS = TimeUnit.SECONDS.toNanos(5);

    public final AtomicInteger connectionCount = new AtomicInteger();
    private final boolean reserve;
    private volatile double utilization;
    private long lastSampleNanos;
    private long lastBusyNanos;

    public ThreadLoad(long nowNanos, boolean reserve) {
        lastSampleNanos = nowNanos;
        this.reserve = reserve;
    }

    /** Returns whether the threads that are no reserve could not take twice their load, or there is none. */
    public static boolean isReserveNeeded(Collection<ThreadLoad> loads) {
        int regularCount = 0;
        double totalUtilization = 0;
        for (ThreadLoad load : loads) {
            if (!load.reserve) {
                regularCount++;
                totalUtilization += load.utilization;
            }
        }
        return regularCount == 0 || totalUtilization / regularCount > RESERVE_UTILIZATION;
    }

    public boolean isReserve() {
        return reserve;
    }

    /** Called on the thread itself, with its total busy time. */
    public void recordBusyTime(long nowNanos, long busyNanos) {
        long intervalNanos = nowNanos - lastSampleNanos;
        double smoothed =
                (utilization * SMOOTHING_NANOS + (busyNanos - lastBusyNanos)) / (SMOOTHING_NANOS + intervalNanos);
        utilization = smoothed;
        lastSampleNanos = nowNanos;
        lastBusyNanos = busyNanos;
    }

    public double computeLoad() {
        return connectionCount.get() / CONNECTIONS_PER_THREAD + Math.max(0, utilization - IGNORED_UTILIZATION);
    }
}
