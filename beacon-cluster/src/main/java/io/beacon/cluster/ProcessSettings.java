package io.beacon.cluster;

import java.util.List;
import java.util.stream.Stream;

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
    private static final double CORES_PER_NODE = 2;
    private static final double MAX_BATCH_FACTOR = 5;

    public ProcessSettings {
        if (heapMebibytes < 0 || directMemoryMebibytes < 0 || spinMicros < 0 || batchMicros < 0) {
            throw new IllegalArgumentException(
                    "expected no negative value: heap_mebibytes=" + heapMebibytes + ", direct_memory_mebibytes="
                            + directMemoryMebibytes + ", spin_micros=" + spinMicros + ", batch_micros=" + batchMicros);
        }
    }

    /** batchFactor is 1, or the result of {@link #computeBatchFactor}. */
    public static ProcessSettings createDefault(Role role, double batchFactor) {
        int batchMicros =
                switch (role) {
                    case GATEWAY, PARTITION, JOURNAL -> 200;
                    case FEED -> 500;
                    case COORDINATOR, ZOOKEEPER -> 0;
                };
        return new ProcessSettings(0, 0, 0, (int) (batchMicros * batchFactor), List.of());
    }

    /**
     * Returns the factor for the default batch intervals on a machine that runs localMembers. Once their event loops
     * compete for cores, a round waits longer for a core than a longer interval would delay it. See journal/scheduling.md.
     */
    public static double computeBatchFactor(Stream<Member> localMembers, int coreCount) {
        long nodeCount =
                localMembers.filter(member -> member.role().carriesOrders()).count();
        return Math.max(1, Math.min(CORES_PER_NODE * nodeCount / coreCount, MAX_BATCH_FACTOR));
    }
}
