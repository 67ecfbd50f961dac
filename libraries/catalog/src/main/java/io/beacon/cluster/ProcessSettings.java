package io.beacon.cluster;

import java.util.List;

/**
 * How a role's JVM runs, from the processes section of the cluster file.
 *
 * @param heapMebibytes the heap size, or 0 for the role's default
 * @param directMemoryMebibytes the limit for direct buffers, or 0 for half of the machine's memory
 * @param spinMicros how long an event loop polls after an event before it blocks. Spinning saves a wake-up per hop but
 *     occupies a core, so it is 0 by default; set it where each event loop has a core. See journal/transport.md.
 * @param batchMicros the shortest interval between two rounds of an event loop that has no work left over
 * @param jvmOptions options that follow, and so override, the launcher's
 */
public record ProcessSettings(
        int heapMebibytes, int directMemoryMebibytes, int spinMicros, int batchMicros, List<String> jvmOptions) {
    /** With fewer cores for each other node of a role, the default batch interval grows in proportion. */
    private static final long CORES_PER_NODE = 6;

    private static final int ORDER_PATH_BATCH_MICROS = 200;
    private static final int MAX_DEFAULT_BATCH_MICROS = 2000;

    public ProcessSettings {
        if (heapMebibytes < 0 || directMemoryMebibytes < 0 || spinMicros < 0 || batchMicros < 0) {
            throw new IllegalArgumentException(
                    "expected no negative value: heap_mebibytes=" + heapMebibytes + ", direct_memory_mebibytes="
                            + directMemoryMebibytes + ", spin_micros=" + spinMicros + ", batch_micros=" + batchMicros);
        }
    }

    /**
     * Many nodes of one role on a machine each have little traffic, and their rounds compete for the cores. A round then
     * waits longer for a core than a longer batch interval delays it. See journal/scheduling.md.
     *
     * @param otherNodeCount the machine's other nodes of this role
     */
    public static ProcessSettings createDefault(Role role, long otherNodeCount, int coreCount) {
        int minBatchMicros =
                switch (role) {
                    case GATEWAY, PARTITION, JOURNAL -> ORDER_PATH_BATCH_MICROS;
                    case FEED, COORDINATOR -> 500;
                    case ZOOKEEPER -> 0;
                };
        long batchMicros = Math.max(minBatchMicros, minBatchMicros * CORES_PER_NODE * otherNodeCount / coreCount);
        if (batchMicros <= ORDER_PATH_BATCH_MICROS) {
            batchMicros = 0; // With enough cores, the order path batches only under load or CPU pressure.
        }
        return new ProcessSettings(0, 0, 0, (int) Math.min(batchMicros, MAX_DEFAULT_BATCH_MICROS), List.of());
    }
}
