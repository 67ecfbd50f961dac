package io.beacon.launcher;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The resources of a machine, or the limits of a container. */
public record Machine(int coreCount, long memoryMebibytes, boolean transparentHugePages, int javaVersion) {
    private static final Path HUGE_PAGE_MODE_FILE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

    public static Machine detectMachine() {
        long memoryBytes = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                .getTotalMemorySize();
        return new Machine(
                Runtime.getRuntime().availableProcessors(),
                memoryBytes >> 20,
                detectHugePages(),
                Runtime.version().feature());
    }

    private static boolean detectHugePages() {
        try {
            return !Files.readString(HUGE_PAGE_MODE_FILE).contains("[never]");
        } catch (IOException e) {
            return false;
        }
    }
}
