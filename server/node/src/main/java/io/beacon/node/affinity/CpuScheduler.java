package io.beacon.node.affinity;

import java.io.IOException;
import java.util.Map;
import java.util.BitSet;

/** The operating system's scheduler, as one process sees it. All times are totals. */
interface CpuScheduler {
    /** waitNanos is the time on a run queue. */
    record ThreadTimes(long runNanos, long waitNanos) {}

    /** Returns the CPUs that the operator has given the process. */
    BitSet readAllowedCpus();

    /** Returns the times of this process's threads, by thread identifier. */
    Map<Integer, ThreadTimes> readThreadTimes() throws IOException;

    /** Returns the idle time of each CPU, by its number. */
    Map<Integer, Long> readIdleNanos() throws IOException;

    /** Returns the CPU that the thread last ran on, or -1 if it has ended or has a lowered priority. */
    int findCurrentCpu(int threadId);

    /** Has no effect on a thread that has ended. */
    void setAffinity(int threadId, BitSet cpus);
}
