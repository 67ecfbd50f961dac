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
    public ProcessSettings {
        if (heapMebibytes < 0 || directMemoryMebibytes < 0 || spinMicros < 0 || batchMicros < 0) {
            throw new IllegalArgumentException(
                    "expected no negative value: heap_mebibytes=" + heapMebibytes + ", direct_memory_mebibytes="
                            + directMemoryMebibytes + ", spin_micros=" + spinMicros + ", batch_micros=" + batchMicros);
        }
    }

    public static ProcessSettings createDefault(Role role) {
        int batchMicros =
                switch (role) {
                    case GATEWAY, PARTITION -> 200;
                    case FEED -> 500;
                    case JOURNAL, COORDINATOR, ZOOKEEPER -> 0; // A journal's syncs already batch its work.
                };
        return new ProcessSettings(0, 0, 0, batchMicros, List.of());
    }
}
