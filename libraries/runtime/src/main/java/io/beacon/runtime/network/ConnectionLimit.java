package io.beacon.runtime.network;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.slf4j.LoggerFactory;

/** Counts the connections in all {@link ConnectionBudget}s of a process. Thread safe. */
public final class ConnectionLimit {
    /** Four times the heap memory of an idle WebSocket connection, which is the largest kind. */
    private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;

    public static final ConnectionLimit PROCESS_LIMIT = new ConnectionLimit(computeMaxCount());

    private static final int MIN_PENDING_COUNT = 256;

    private final long maxCount;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final AtomicInteger openCount = new AtomicInteger();
    private final AtomicInteger admittedCount = new AtomicInteger();

    ConnectionLimit(long maxCount) {
        this.maxCount = maxCount;
    }

    public int getAdmittedCount() {
        return admittedCount.get();
    }

    public long getMaxCount() {
        return maxCount;
    }

    /**
     * Enlarges the process's file descriptor table for maxCount connections. Linux otherwise doubles it during a burst of accepts, which
     * blocks every new descriptor for tens of milliseconds. Call it before accepting connections.
     */
    public void growDescriptorTable() {
        List<FileInputStream> files = new ArrayList<>();
        try {
            while (files.size() < maxCount) {
                files.add(new FileInputStream("/dev/null"));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ConnectionLimit.class)
                    .debug("descriptor table stays smaller: descriptorCount={}, cause={}", files.size(), e.toString());
        } finally {
            CloseHelper.quietCloseAll(files);
        }
    }

    boolean isExceeded() {
        return openCount.get() > maxCount;
    }

    /** Counts a socket that no thread has taken over yet. Returns false if those would use up the file descriptors. */
    boolean tryAddPendingConnection() {
        boolean added =
                (long) openCount.get() + pendingCount.get() < maxCount + Math.max(MIN_PENDING_COUNT, maxCount / 16);
        pendingCount.addAndGet(added ? 1 : 0);
        return added;
    }

    void removePendingConnection() {
        pendingCount.decrementAndGet();
    }

    void addConnection() {
        openCount.incrementAndGet();
    }

    boolean tryAdmitConnection() {
        return admittedCount.getAndUpdate(count -> count < maxCount ? count + 1 : count) < maxCount;
    }

    void removeConnection(boolean admitted) {
        openCount.decrementAndGet();
        admittedCount.addAndGet(admitted ? -1 : 0);
    }

    /** Leaves a tenth of descriptorCount, and more of a low one, for pending connections, files and links between nodes. */
    static long computeDescriptorShare(long descriptorCount) {
        long minReservedCount = Math.min(2L * MIN_PENDING_COUNT, descriptorCount / 2);
        return Math.min(descriptorCount / 10 * 9, descriptorCount - minReservedCount);
    }

    private static long computeMaxCount() {
        long heapCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? Math.min(heapCount, computeDescriptorShare(system.getMaxFileDescriptorCount()))
                : heapCount;
    }
}
