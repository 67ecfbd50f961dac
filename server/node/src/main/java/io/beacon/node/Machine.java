package io.beacon.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources of a machine, or the limits of a container. */
public record Machine(int coreCount, long memoryMebibytes, int javaVersion) {
    public static Machine detectMachine() {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new Machine(
                Runtime.getRuntime().availableProcessors(),
                memoryBytes >> 20,
                Runtime.version().feature());
    }
}
