package io.beacon.node.affinity;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import java.nio.file.Path;
import com.sun.jna.Platform;
import java.util.BitSet;

/**
 * Runs this process's {@link AffinityController} on a thread of its own. While it runs, Runtime.availableProcessors counts
 * only the calling thread's CPUs. Thread safe.
 */
public final class CpuAffinity {
    private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);
    private static final String VARIABLE_NAME = "BEACON_CPU_AFFINITY";
    private static final long INTERVAL_MILLIS = 250;

    /** Guarded by the class, as is all state of the instance. */
    private static @Nullable CpuAffinity running;

    private final LinuxScheduler scheduler = new LinuxScheduler();
    private final CpuLocks locks;
    private final AffinityController controller;
    private final ScheduledExecutorService timer;
    private long updateNanos = System.nanoTime();

    @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures.
    private CpuAffinity() throws IOException {
        locks = new CpuLocks(Path.of("/dev/shm", "beacon-cpus-" + System.getProperty("user.name")));
        controller = new AffinityController(scheduler, locks);
        timer = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cpu-affinity", true));
        timer.scheduleWithFixedDelay(this::updateAffinities, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Has no effect outside Linux, on a small machine, or under a CPU quota, where other containers use the same CPUs. */
    public static synchronized void startPinning() {
        if (running != null || !isEnabled(System.getenv(VARIABLE_NAME)) || !Platform.isLinux()) {
            return;
        }
        int cpuCount = Runtime.getRuntime().availableProcessors();
        try {
            if (AffinityController.hasCpusToReserve(cpuCount) && new LinuxScheduler().readAllowedCpus().cardinality() == cpuCount) {
                running = new CpuAffinity();
            }
        } catch (IOException | LinkageError e) {
            LOG.warn("cannot pin threads to CPUs, so tail latency may be higher: cause={}", e.toString());
        }
    }

    /** Returns every thread to all the CPUs of the process. */
    public static synchronized void stopPinning() throws IOException {
        CpuAffinity stopped = running;
        running = null;
        if (stopped != null) {
            stopped.timer.shutdown();
            try (stopped.locks) {
                stopped.controller.restoreAffinities();
            }
        }
    }

    /** Starts a process with all the CPUs of this one. It would otherwise inherit only those of the calling thread. */
    public static synchronized Process startProcess(ProcessBuilder builder) throws IOException {
        if (running == null) {
            return builder.start();
        }
        LinuxScheduler scheduler = running.scheduler;
        BitSet threadCpus = scheduler.readAffinity(LinuxScheduler.CURRENT_THREAD_ID);
        scheduler.setAffinity(LinuxScheduler.CURRENT_THREAD_ID, scheduler.readAllowedCpus());
        try {
            return builder.start();
        } finally {
            scheduler.setAffinity(LinuxScheduler.CURRENT_THREAD_ID, threadCpus);
        }
    }

    static boolean isEnabled(@Nullable String value) {
        return switch (value == null ? "" : value.strip().toLowerCase(Locale.ROOT)) {
            case "", "on", "true", "yes", "1" -> true;
            case "off", "false", "no", "0" -> false;
            default -> throw new IllegalArgumentException("expected on or off: " + VARIABLE_NAME + "=" + value);
        };
    }

    private void updateAffinities() {
        synchronized (CpuAffinity.class) {
            long previousNanos = updateNanos;
            updateNanos = System.nanoTime();
            try {
                if (!timer.isShutdown()) {
                    controller.updateAffinities(updateNanos - previousNanos);
                }
            } catch (IOException | RuntimeException e) {
                // For example, the process has no free file descriptor. The next interval tries again.
                LOG.debug("cannot update the CPU affinities: cause={}", e.toString());
            }
        }
    }
}
