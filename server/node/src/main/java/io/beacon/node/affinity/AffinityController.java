package io.beacon.node.affinity;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.Map;
import java.util.HashMap;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.nio.channels.FileLock;
import java.util.BitSet;

/**
 * Pins each busy thread of a process to a CPU of its own while the machine has CPUs to spare, and confines the other threads
 * to the shared CPUs, which no process has reserved. See journal/cpu-affinity.md. Not thread safe.
 */
final class AffinityController {
    private record ThreadLoad(int threadId, double utilization, double waitFraction) {}

    private static final double MIN_THREAD_UTILIZATION = 0.2;

    /** Up to this utilization of the shared CPUs, any busy thread is pinned. Above it, only one that is busier than they are. */
    private static final double LOW_SHARED_UTILIZATION = 0.5;

    private static final double MAX_SHARED_UTILIZATION = 0.75;

    /** How far a pinned thread may exceed each of the three limits above. */
    private static final double HYSTERESIS = 0.1;

    /** A pinned thread that waits more competes with another program for its CPU. */
    private static final double MAX_WAIT_FRACTION = 0.25;

    /** A migration or the compiler makes several idle threads busy at once. */
    private static final int MIN_SHARED_CPU_COUNT = 4;

    private static final int SHARED_CPU_DIVISOR = 5;

    private final CpuScheduler scheduler;
    private final CpuLocks locks;
    private final Map<Integer, FileLock> locksByThreadId = new HashMap<>();
    private final Map<Integer, BitSet> masksByThreadId = new HashMap<>();
    private Map<Integer, CpuScheduler.ThreadTimes> threadTimes = Map.of();
    private Map<Integer, Long> idleNanos = Map.of();
    private BitSet allowedCpus = new BitSet();

    AffinityController(CpuScheduler scheduler, CpuLocks locks) {
        this.scheduler = scheduler;
        this.locks = locks;
    }

    static boolean hasCpusToReserve(int cpuCount) {
        return cpuCount > MIN_SHARED_CPU_COUNT;
    }

    /** elapsedNanos is the time since the previous call. */
    void updateAffinities(long elapsedNanos) throws IOException {
        BitSet currentCpus = scheduler.readAllowedCpus();
        if (!currentCpus.equals(allowedCpus)) {
            allowedCpus = currentCpus;
            releaseCpusExcept(Set.of());
            masksByThreadId.clear();
        }
        List<ThreadLoad> loads = sampleBusyThreads(elapsedNanos);
        Map<Integer, Long> previousIdleNanos = idleNanos;
        idleNanos = loads.isEmpty() ? Map.of() : scheduler.readIdleNanos();
        BitSet sharedCpus = locks.findSharedCpus(allowedCpus);
        // A CPU without two samples counts as busy.
        double sharedUtilization = 1 - sharedCpus.stream()
                .mapToLong(cpu -> Math.max(0, idleNanos.getOrDefault(cpu, 0L) - previousIdleNanos.getOrDefault(cpu, Long.MAX_VALUE)))
                .average().orElse(0) / elapsedNanos;
        boolean released = releaseCpusExcept(loads.stream()
                .filter(load -> load.waitFraction() <= MAX_WAIT_FRACTION && isWithinLimits(load, sharedUtilization, HYSTERESIS))
                .map(ThreadLoad::threadId)
                .collect(Collectors.toSet()));
        if (released) {
            sharedCpus = locks.findSharedCpus(allowedCpus);
        } else {
            reserveCpus(loads, sharedCpus, sharedUtilization);
        }
        applyMasks(sharedCpus);
    }

    /** Unpins every thread. */
    void restoreAffinities() throws IOException {
        releaseCpusExcept(Set.of());
        threadTimes = scheduler.readThreadTimes();
        applyMasks(scheduler.readAllowedCpus());
    }

    private static boolean isWithinLimits(ThreadLoad load, double sharedUtilization, double margin) {
        double limit = Math.min(MAX_SHARED_UTILIZATION, Math.max(LOW_SHARED_UTILIZATION, load.utilization()));
        return load.utilization() >= MIN_THREAD_UTILIZATION - margin && sharedUtilization <= limit + margin;
    }

    /** Returns the busiest thread first. */
    private List<ThreadLoad> sampleBusyThreads(long elapsedNanos) throws IOException {
        Map<Integer, CpuScheduler.ThreadTimes> previousTimes = threadTimes;
        threadTimes = scheduler.readThreadTimes();
        List<ThreadLoad> loads = new ArrayList<>();
        threadTimes.forEach((threadId, times) -> {
            CpuScheduler.ThreadTimes previous = previousTimes.getOrDefault(threadId, times);
            double utilization = (double) (times.runNanos() - previous.runNanos()) / elapsedNanos;
            if (utilization >= MIN_THREAD_UTILIZATION - HYSTERESIS) {
                loads.add(new ThreadLoad(threadId, utilization, (double) (times.waitNanos() - previous.waitNanos()) / elapsedNanos));
            }
        });
        loads.sort(Comparator.comparingDouble(ThreadLoad::utilization).reversed());
        return loads;
    }

    /** Returns whether any was released. */
    private boolean releaseCpusExcept(Set<Integer> keptThreadIds) throws IOException {
        for (Map.Entry<Integer, FileLock> entry : locksByThreadId.entrySet()) {
            if (!keptThreadIds.contains(entry.getKey())) {
                entry.getValue().release();
            }
        }
        return locksByThreadId.keySet().retainAll(keptThreadIds);
    }

    /** Removes the CPUs that it reserves from sharedCpus. A thread keeps its current CPU, and its cache, if it can. */
    private void reserveCpus(List<ThreadLoad> loads, BitSet sharedCpus, double sharedUtilization) throws IOException {
        int minSharedCount = Math.max(MIN_SHARED_CPU_COUNT, allowedCpus.cardinality() / SHARED_CPU_DIVISOR);
        double sharedLoad = sharedUtilization * sharedCpus.cardinality();
        for (ThreadLoad load : loads) {
            int remainingCount = sharedCpus.cardinality() - 1;
            if (locksByThreadId.containsKey(load.threadId()) || remainingCount < minSharedCount
                    || !isWithinLimits(load, (sharedLoad - load.utilization()) / remainingCount, 0)) {
                continue;
            }
            int currentCpu = scheduler.findCurrentCpu(load.threadId());
            if (currentCpu < 0) {
                continue;
            }
            int cpu = Math.max(sharedCpus.nextSetBit(currentCpu), sharedCpus.nextSetBit(0));
            FileLock lock = locks.tryReserveCpu(cpu);
            if (lock != null) {
                locksByThreadId.put(load.threadId(), lock);
                sharedCpus.clear(cpu);
                sharedLoad -= load.utilization();
            }
        }
    }

    /** A new thread has inherited the mask of its creator, so it is set too. */
    private void applyMasks(BitSet sharedCpus) {
        masksByThreadId.keySet().retainAll(threadTimes.keySet());
        for (int threadId : threadTimes.keySet()) {
            FileLock lock = locksByThreadId.get(threadId);
            // Processes with other allowed CPUs may have reserved most of these.
            BitSet mask = sharedCpus.cardinality() < MIN_SHARED_CPU_COUNT ? allowedCpus : sharedCpus;
            if (lock != null) {
                mask = new BitSet();
                mask.set((int) lock.position());
            }
            if (!mask.equals(masksByThreadId.put(threadId, mask))) {
                scheduler.setAffinity(threadId, mask);
            }
        }
    }
}
