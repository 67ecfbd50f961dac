package io.beacon.launcher;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProcessSettings;
import io.beacon.cluster.Role;
import io.beacon.node.HeapBudgets;
import io.beacon.node.Machine;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Chooses the JVM options of a node process. journal/jvm-options.md has the measurements. */
public final class JvmOptions {
    /**
     * Makes glibc 2.35 and later back large allocations, and so direct buffers, with huge pages. The beacon script sets
     * the same value.
     */
    static final String GLIBC_TUNABLES = "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=1048576";

    private static final Pattern COLLECTOR_OPTION =
            Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");
    private static final Pattern HEAP_OPTION = Pattern.compile("^-Xmx|^-XX:MaxHeapSize=");

    /** Live heaps are small and many processes share the cores, so the collector runs rarely and on few threads. */
    private static final List<String> CONCURRENT_COLLECTOR_OPTIONS =
            List.of("-XX:+UseZGC", "-XX:-ZProactive", "-XX:ConcGCThreads=2", "-XX:ParallelGCThreads=1");

    /**
     * The kernel frees a dead process's memory before it closes its sockets, which is how a gateway's clients notice a
     * crash. With ZGC's small pages that takes half a second. See journal/gateway-failover.md.
     */
    private static final List<String> HUGE_PAGE_COLLECTOR_OPTIONS = List.of(
            "-XX:+UseShenandoahGC",
            "-XX:+UseTransparentHugePages",
            "-XX:+UnlockExperimentalVMOptions",
            // The control thread otherwise wakes every millisecond.
            "-XX:ShenandoahControlIntervalMin=10",
            "-XX:ConcGCThreads=2",
            "-XX:ParallelGCThreads=2");

    /**
     * A spare is idle from its warm-up until a surge. These options queue the order path for the optimizing compiler during the
     * warm-up, however long that queue is, and keep it queued afterwards. See journal/warm-code.md.
     */
    private static final List<String> SPARE_COMPILER_OPTIONS = List.of(
            "-XX:TieredCompileTaskTimeout=600000",
            "-XX:Tier4LoadFeedback=10000",
            "-XX:Tier3DelayOn=10000",
            "-XX:Tier3DelayOff=10000",
            "-XX:Tier4InvocationThreshold=2500",
            "-XX:Tier4CompileThreshold=10000");

    private static final int FIRST_VERSION_WITH_UNSAFE_WARNING = 24;
    private static final int MAX_PRE_TOUCHED_PERCENT = 33;
    private static final int MIN_LARGE_MACHINE_CORE_COUNT = 4;

    private JvmOptions() {}

    public static List<String> createOptions(ClusterFile file, Member member, Machine machine) {
        ProcessSettings settings = file.getProcessSettings(member.role());
        long heapMebibytes = getHeapMebibytes(file, member, machine);
        long maxHeapMebibytes = hasGrowingHeap(file, member)
                ? Math.max(heapMebibytes, HeapBudgets.computePartitionHeapMebibytes(Catalog.MAX_PAIR_COUNT))
                : heapMebibytes;
        long directMebibytes =
                settings.directMemoryMebibytes() > 0 ? settings.directMemoryMebibytes() : machine.memoryMebibytes() / 2;
        List<String> options = new ArrayList<>(List.of(
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + maxHeapMebibytes + "m",
                "-XX:MaxDirectMemorySize=" + directMebibytes + "m",
                // With the default of 21 MiB, loading classes triggers a full collection.
                "-XX:MetaspaceSize=128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-OmitStackTraceInFastThrow",
                // The counters are otherwise a mapped file, and a write to it can wait for the disk in a safepoint.
                "-XX:+PerfDisableSharedMem",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:GuaranteedSafepointInterval=0",
                // Netty otherwise records a stack trace for every 128th buffer of a TLS connection.
                "-Dio.netty.leakDetection.level=disabled",
                "-Xlog:async",
                "-Xlog:gc:stdout:utctime",
                "--enable-native-access=ALL-UNNAMED"));
        if (hasGrowingHeap(file, member)) {
            // The collector would otherwise fill the maximum with garbage. The partition raises it for added pairs.
            options.add("-XX:SoftMaxHeapSize=" + heapMebibytes + "m");
        }
        if (machine.javaVersion() >= FIRST_VERSION_WITH_UNSAFE_WARNING) {
            options.add("--sun-misc-unsafe-memory-access=allow");
        }
        if (settings.jvmOptions().stream().noneMatch(COLLECTOR_OPTION.asMatchPredicate())) {
            options.addAll(chooseCollectorOptions(member.role()));
        }
        options.addAll(
                member.role().carriesOrders()
                        ? createLatencyOptions(file, member, machine)
                        : List.of("-XX:TieredStopAtLevel=1"));
        options.addAll(settings.jvmOptions());
        return options;
    }

    /**
     * Gives nice value 5 to the compiler threads, and 15 to threads of the lowest Java priority. An event loop that submits a
     * compilation can wait until a compiler thread has had a core; see journal/zone-return.md. This needs no privilege,
     * although the JVM warns that it may. On a small machine those threads would starve. The beacon script has a copy.
     */
    public static List<String> createSchedulingOptions(Machine machine) {
        return machine.coreCount() < MIN_LARGE_MACHINE_CORE_COUNT
                ? List.of()
                : List.of(
                        "-XX:ThreadPriorityPolicy=1",
                        "-XX:CompilerThreadPriority=5",
                        "-XX:JavaPriority1_To_OSPriority=15");
    }

    private static List<String> chooseCollectorOptions(Role role) {
        if (role == Role.GATEWAY && supportsHugePageCollector()) {
            return HUGE_PAGE_COLLECTOR_OPTIONS;
        }
        return role.carriesOrders() ? CONCURRENT_COLLECTOR_OPTIONS : List.of("-XX:+UseSerialGC");
    }

    /** Oracle's JDK has no Shenandoah, and only Linux has transparent huge pages. */
    static boolean supportsHugePageCollector() {
        try {
            return hasOption("ShenandoahGCMode")
                    && !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
                            .contains("[never]");
        } catch (IOException unsupported) {
            return false;
        }
    }

    private static boolean hasOption(String name) {
        try {
            var unused = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption(name);
            return true;
        } catch (IllegalArgumentException unsupported) {
            return false;
        }
    }

    private static List<String> createLatencyOptions(ClusterFile file, Member member, Machine machine) {
        List<String> options = new ArrayList<>();
        boolean largeMachine = machine.coreCount() >= MIN_LARGE_MACHINE_CORE_COUNT;
        options.add("-XX:CICompilerCount=" + (largeMachine ? 3 : 2));
        // Compiles branches that have not run yet. A cutover otherwise discards the hot methods' compiled code.
        options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
        // Likewise for guessed types. A burst brings the first frame that spans two reads, and is therefore on the
        // heap.
        options.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:PerMethodSpecTrapLimit=0"));
        if (member.spare() && largeMachine) {
            options.addAll(SPARE_COMPILER_OPTIONS);
        }
        if (hasOption("InlineCacheBufferSize")) {
            // A full buffer causes a safepoint, and the compilations of a surge fill the default of 10 KiB.
            options.add("-XX:InlineCacheBufferSize=512k");
        }
        // Rare paths otherwise use up the inlining limit of the matcher's commands. The beacon script has a copy.
        options.addAll(
                List.of("-XX:CompileCommand=quiet", "-XX:CompileCommand=dontinline,io.beacon.matching.*::*OutOfLine"));
        options.addAll(createSchedulingOptions(machine));
        long hostHeapMebibytes = file.getCatalog().members().stream()
                .filter(other ->
                        other.host().equals(member.host()) && other.role().carriesOrders())
                .mapToLong(other -> getHeapMebibytes(file, other, machine))
                .sum();
        // Touching costs seconds of CPU per GiB, which on a small machine would delay the start of every node.
        if (largeMachine && hostHeapMebibytes * 100 <= machine.memoryMebibytes() * MAX_PRE_TOUCHED_PERCENT) {
            options.add("-XX:+AlwaysPreTouch");
        }
        return options;
    }

    /** Pairs can be added while a partition runs, and it may have to own all of them. */
    private static boolean hasGrowingHeap(ClusterFile file, Member member) {
        return member.role() == Role.PARTITION
                && file.getProcessSettings(Role.PARTITION).heapMebibytes() == 0
                && file.getProcessSettings(Role.PARTITION).jvmOptions().stream().noneMatch(HEAP_OPTION.asPredicate());
    }

    /** Books, journal entries and outcomes are off the heap. A feed's cache and a gateway's buffers are on it. */
    private static long getHeapMebibytes(ClusterFile file, Member member, Machine machine) {
        Role role = member.role();
        int configuredMebibytes = file.getProcessSettings(role).heapMebibytes();
        if (configuredMebibytes > 0) {
            return configuredMebibytes;
        }
        // Twice the budget, as for the defaults. A node refuses to start if the cap leaves too little.
        HeapBudgets budgets = new HeapBudgets(file, member, machine);
        return budgets.getDefaultHeapMebibytes()
                + Math.min(2 * budgets.computeAddedMebibytes(), machine.memoryMebibytes() / 4);
    }
}
