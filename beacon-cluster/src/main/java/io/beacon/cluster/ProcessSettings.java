package io.beacon.cluster;

import java.util.List;

/**
 * How a role's JVM runs, from the processes section of the cluster file.
 *
 * @param heapMebibytes the heap size, or 0 for the role's default
 * @param directMemoryMebibytes the limit for direct buffers, or 0 for half of the machine's memory
 * @param spinMicros how long an event loop polls after an event before it blocks. Spinning saves a wake-up per hop but
 *     occupies a core, so it is 0 by default; set it where each event loop has a core. See journal/transport.md.
 * @param jvmOptions options that follow, and so override, the launcher's
 */
public record ProcessSettings(int heapMebibytes, int directMemoryMebibytes, int spinMicros, List<String> jvmOptions) {
    public ProcessSettings {
        if (heapMebibytes < 0 || directMemoryMebibytes < 0 || spinMicros < 0) {
            throw new IllegalArgumentException("expected no negative value: heap_mebibytes=" + heapMebibytes
                    + ", direct_memory_mebibytes=" + directMemoryMebibytes + ", spin_micros=" + spinMicros);
        }
    }

    public static ProcessSettings createDefault() {
        return new ProcessSettings(0, 0, 0, List.of());
    }
}
