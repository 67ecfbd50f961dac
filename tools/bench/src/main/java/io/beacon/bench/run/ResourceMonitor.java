package io.beacon.bench.run;

import io.beacon.bench.report.Report;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the memory, CPU and threads of the nodes that run on this machine. It needs Linux's /proc. */
final class ResourceMonitor {
    /** The total resident size would count a ZGC heap three times, and each heap has a fixed size. */
    private static final Pattern ANONYMOUS_KIBIBYTES = Pattern.compile("RssAnon:\\s+(\\d+)");

    private static final Pattern THREAD_COUNT = Pattern.compile("Threads:\\s+(\\d+)");

    private final LocalCluster processes;
    private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
    private final List<Report.ResourceSample> samples = new ArrayList<>();
    private double previousSeconds;

    ResourceMonitor(LocalCluster processes) {
        this.processes = processes;
    }

    /** The first call only starts the measurement of CPU time. */
    void recordSample(double seconds) {
        boolean first = cpuNanosByPid.isEmpty();
        Map<String, Report.RoleResources> resourcesByRole = new LinkedHashMap<>();
        for (Role role : Role.values()) {
            for (Member member : processes.getFile().getCatalog().getMembers(role)) {
                long pid = processes.getProcessId(member);
                try {
                    resourcesByRole.merge(
                            role.getLabel(),
                            readProcess(pid, seconds - previousSeconds),
                            Report.RoleResources::addResources);
                } catch (IOException notRunningHere) {
                    cpuNanosByPid.remove(pid);
                }
            }
        }
        if (!first) {
            samples.add(new Report.ResourceSample(seconds, resourcesByRole));
        }
        previousSeconds = seconds;
    }

    List<Report.ResourceSample> listSamples() {
        return List.copyOf(samples);
    }

    private Report.RoleResources readProcess(long pid, double intervalSeconds) throws IOException {
        String status = Files.readString(Path.of("/proc", Long.toString(pid), "status"));
        long cpuNanos = ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO)
                .toNanos();
        long previousCpuNanos = cpuNanosByPid.getOrDefault(pid, 0L);
        cpuNanosByPid.put(pid, cpuNanos);
        return new Report.RoleResources(
                1,
                findNumber(ANONYMOUS_KIBIBYTES, status) / 1024,
                (cpuNanos - previousCpuNanos) / 1e9 / intervalSeconds,
                findNumber(THREAD_COUNT, status));
    }

    private static long findNumber(Pattern pattern, String status) {
        Matcher matcher = pattern.matcher(status);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
